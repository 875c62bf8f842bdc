# F216: a move directly after `group recover` brings deleted names back (open)

**Found.** By a model acting as an independent tester, in a check of the last fix of [F192](f192-unrelated-recovery-restores-deleted-names.md).
No disk was lost. All 202 deleted names and 20 recreated ones had their old values again, in 2 of 2 runs. 5361f28 showed it too, and
release 0.3.0 did not, in one run each.

**Cause.** From the code and the nodes' logs: a group with a speculative target frees its void values only at the next maintenance
pass, up to a second after it has received the sweep. A move replaces that target by an ordinary one. If it does so first, the group
contests the sweep, and marks values whose tombstones the owner has freed.

**Fix.** Not attempted, because no time was left to test one. The move could wait until a quorum of its destination has freed the
sweep of that shard. With 3 s between the two commands, no name returned in one run.

**Related leads, not reproduced.** `group remove` should have the same window. `selectForcedMark` does not exempt a speculative
target once any retaining target exists.

**Test.** A script was the expected failure, until [the rebuild](rebuild.md) removed the cause.
