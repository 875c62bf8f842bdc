# F140: five complete copies lost timestamped writes

Found by a model acting as an independent tester. After a move to new volumes, 86 of 93 acknowledged values had become the empty
value of an earlier Create.

## Cause

Their shard had moved away and back. Drops are not logged, so each log held the Create, with the higher mark, and the write,
with the higher tag. The replay of an untrusted disk keeps only the higher mark (R28), and a copy is untrusted.

## Fix

A copy of a trusted directory with no other damage has every sweep that preceded its records, and is replayed like the original.
The metadata records that, for further starts before the recovery. It has no cost.

## Test

`TestF140CopyKeepsWriteOfReturnedShard` in `internal/node/replica`.
