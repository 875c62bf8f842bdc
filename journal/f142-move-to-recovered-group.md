# F142: a move outlasted the recovery of its destination

Found by a model acting as an independent tester. The destination of a running move lost its disks and was recovered. The move
exited with 0, and the healthy owner dropped 285 of 2,000 names.

## Cause

The move continued at its cursor, because a forced recovery changed no placement.

## Fix

`group recover` adds the owner as the highest target of each shard that is moving to the group (R19). A running copy then starts
again. If the command has already finished its copy and sets the owner, the former owner remains a target and keeps its records.
Raising the destination's own target was rejected, because it misses that second case.

## Cost

`status` shows those shards as moving until `rebalance`, or the interrupted command, has run.

## Test

`TestF142InterruptedMoveToLostDisksDropsNoRecord` in the simulator.
