# F186: `check-stop` counted members at their physical capacity

**Found.** By a model acting as an independent tester. Two members had smaller volumes, and lacked every newer name. `check-stop`
approved the stop of a third, after which reads and overwrites of those names failed, and so did `backup`.

**Cause.** The fix of F103 exempted a node that refuses only growth. But the write-back of a name that a node lacks is growth there.

**Fix.** A member that has refused a commit does not count as remaining, or toward the tolerated failures.
It reports that refusal until a minute has passed without one, and it has then held the whole tables of two peers. A node that is only near its limit refuses no commit, and counts.

**Independent check.** The first fix relied on repair to repeat the refusal within its minute. A second model showed that under steady
writes, repair only takes samples, which reach one missing name less often.

**Cost.** Such a member counts again one or two minutes after it has got space. Under load it compares its whole table up to once a minute. It stays ready, because it serves what it holds, so a
procedure that relies only on `/readyz` can still stop a third member.

**Tests.** `admin.TestF186MembersAtTheirCapacityTolerateNoStop`, `simulation.TestF186MemberReportsARefusalWhileItLacksTheRecord`.
