# F153: `group recover` expired timestamps that were seconds old

Found by a model acting as an independent tester of the fix of F79, which caused it. After a move to new volumes, a timestamped
write with an age of 6 s expired.

## Cause

The command raised the fence to the present.

## Fix

The fence stays 10 s behind, the lowest minimum age of a cycle. The cost is less tolerance: the members' clocks must not be behind
those of the last cycle by more than the time since.

Older timestamps still expire. A sweep that only a coordinator knows would void their writes, and the command cannot tell current
copies from those that preceded such a sweep.

## Test

`TestF153ForcedRecoveryExpiresNoTimestampBelowTheMinimumAge` in `internal/admin`.
