# F154: `group recover` asked for a member of a removed group

Found by a model acting as an independent tester of the fix of F80, which caused it. The remaining disks had missed a
`group remove`, so the command refused, and named no step that seemed to apply.

## Cause

To those disks, a removed group is identical to a stopped one that has taken over their shards.

## Fix

The refusal stays, and names the procedure: recover the removed group first, on five empty nodes. Its shards need that anyway.
It can be removed again afterwards.

## Why the refusal cannot go

D and E stop while the group G2 exists. A, B and C later lose their disks, and no node of G2 answers the command.

1. G2 was removed in between, and its nodes were erased.
2. A shard moved from this group to G2 in between, and G2 is stopped.

The command and every running node have the same state in both runs. If it proceeded in run 1, it would in run 2, and the group
would answer with old values for a shard whose owner has lost nothing (F80). Only the operator knows which run it is, and
recovering G2 on empty nodes says so. Any node that knows of the removal, also a retired one among the seeds, ends the refusal.

## Test

`TestF154RefusalAfterMissedRemovalNamesWorkingProcedure` in the simulator runs that procedure.
