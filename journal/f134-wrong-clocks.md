# F134: wrong clocks refuse timestamped writes

**Found.** From the manual and earlier journal entries. See [wrong clocks](wrong-clocks.md).

**Cause.** Versions and thresholds never fall, and three clocks must validate a timestamp (R23).

**Fix.** Open. Each of its three parts is a refusal, and accepting the write instead breaks another promise in a history that the
reachable processes cannot tell apart.

| Part | The other history | Accepting would |
|---|---|---|
| Members D and E are down, and the clocks of A and B are 65 s behind those of C and the client. | A and B are right, and C and the client are 65 s ahead. Every clock reading and message is the same. | Let two wrong clocks store a future version, which supersedes the correct writes of that name. With larger offsets, that lasts for years. |
| Three fast clocks have let a write store a future version, and are then corrected. | The clocks were right, and have now been set back. | Replace an acknowledged later timestamp with an earlier one. |
| Three fast clocks have let a cycle raise a future threshold. | The same | Bring back a name whose later DeleteAt was acknowledged. Its tombstone is gone, so the threshold must refuse the timestamp for every name of the shard. |

**Rejected.**

- Letting the client's clock break a tie of two against two, as the mutation `two-clocks-validate` does. It trades a refusal that
  ends with the fault for lasting future versions.
- Using the last clocks of D and E, advanced by monotonic time. Members that have restarted since have no such reading, so the
  first history remains.
- Trusting monotonic time over a step of the clock. A step that corrects a clock looks like one that breaks it.

**Cost.** None. Plain writes, deletes and reads work in all three cases.

**Test.** `simulation.TestF134PutAtSucceedsWithTwoWrongClocksAndTwoMembersDown` shows the first part.
`simulation.TestTwoWrongClocksDoNotDecideValidity` requires the promise that a fix would break.
