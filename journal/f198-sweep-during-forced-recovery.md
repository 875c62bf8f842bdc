# F198: a sweep that arrived during `group recover` made the members free every value

Found by a model acting as an independent tester of the fix of F153, which caused it. It was never released.

## Symptom

A gateway that had cached a sweep resumed between the forced join and the end of the members' recovery. The command exited with 0, and
3,000 of 3,000 names were absent.

## Cause

The members marked their records with the floor of the command, which was now below that sweep. They then freed the contested shards as
if they had been marked.

## Fix

The mark is the sweep if that is higher. If a sweep rises while a member marks its records, it frees nothing and starts again.

## Test

`TestF198SweepThatArrivesDuringRecoveryVoidsNothing` in the simulator.
