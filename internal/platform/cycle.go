package platform

import "time"

// CyclePeriod divides the wall clock into cycles. Coordinators that wake many nodes flush at the start of each cycle,
// so that a node is woken once for all of them. A round trip through relays takes about 4 ms, so a write is queried in
// one cycle and stored in the next. Clocks that disagree add at most one period to a round
// (journal/aligned-flushes.md).
const CyclePeriod = 5 * time.Millisecond

// GetCycle returns the number of the current period of the wall clock, and the time since it began.
func GetCycle(runtime Runtime, period time.Duration) (number uint64, elapsed time.Duration) {
	wallClock := runtime.WallClock()
	return wallClock / uint64(period), time.Duration(wallClock % uint64(period))
}
