# F154: `group recover` asked for a member of a removed group

Found by a model acting as an independent tester of the fix of F80, which caused it. The remaining disks had missed a
`group remove`, so the command refused, and named no step that seemed to apply.

## Cause

To those disks, a removed group is identical to a stopped one that has taken over their shards.

## Fix

The refusal stays, and names the procedure: recover the removed group first, on five empty nodes. Its shards need that anyway.
It can be removed again afterwards.

## Test

`TestF154RefusalAfterMissedRemovalNamesWorkingProcedure` in the simulator runs that procedure.
