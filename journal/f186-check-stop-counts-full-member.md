# F186: `check-stop` counted members at their physical capacity

**Found.** By a model acting as an independent tester. Two members had smaller volumes, and lacked every newer name. `check-stop`
approved the stop of a third, after which reads and overwrites of those names failed, and so did `backup`.

**Cause.** The fix of F103 exempted a node that refuses only growth. But the write-back of a name that a node lacks is growth there.

**Fix.** A member that has refused a commit within the last minute does not count as remaining, or toward the tolerated failures.
Its repair repeats that refusal for as long as it lacks records. A node that is only near its limit refuses no commit, and counts.

**Cost.** Such a member counts again a minute after it has got space. It stays ready, because it serves what it holds, so a
procedure that relies only on `/readyz` can still stop a third member.

**Test.** `admin.TestF186MembersAtTheirCapacityTolerateNoStop`.
