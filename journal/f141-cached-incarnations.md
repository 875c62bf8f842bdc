# F141: cached incarnations stopped a recovered group

Found by a model acting as an independent tester. A group was recovered from old copies, and one `GET` through a running gateway
put its members back into recovery, without a quorum.

## Cause

The members had got empty disks twice since the copies were taken. The gateway cached those incarnations, whose counters exceeded
the ones that the forced recovery derived from the copies.

## Fix

The counter of an untrusted incarnation reaches the clock in microseconds (R16). The only cost is a longer number in `inspect`
and in the logs. A trusted disk keeps its counter, or it could outrank a later replacement whose writes it lacks.

## Test

`TestF141CachedIncarnationsRetireNoRecoveredMember` in the simulator.
