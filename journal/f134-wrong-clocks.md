# F134: wrong clocks refuse timestamped writes

**Found.** From the manual and earlier journal entries. See [wrong clocks](wrong-clocks.md).

**Cause.** Versions and thresholds never fall, and three clocks must validate a timestamp (R23).

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** `simulation.TestF134PutAtSucceedsWithTwoWrongClocksAndTwoMembersDown`.
