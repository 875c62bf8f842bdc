# F183: `group recover` of a move's destination brought a deleted name back

A model acting as an independent tester reported it as a lead, and the simulator confirmed it. The fix of F79 caused it.

## Symptom

A move was interrupted. Two members of its destination then missed a deletion and its cycle, and the other three lost their disks.
After `group recover`, the name had its old value again, although its owner had been healthy throughout.

## Cause

A forced recovery marks void values, because the lost disks may have held their only marks. It did so in every shard whose
placement named the group.

## Fix

It raises no mark in a shard that is only moving to the group, whose owner holds every value. A group that is a target because it
has served the shard itself (F80) still marks its records.

## Test

`TestF183RecoveryOfDestinationBringsNoDeletedNameBack` in the simulator, and the mutation `destination-marks-void-values`.
