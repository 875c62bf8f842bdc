package gateway

import "time"

// readWallClock returns the time in Unix microseconds, the unit of the counters of tags.
func readWallClock() uint64 { return uint64(time.Now().UnixMicro()) }

// pollClock bounds the arrival of the input that an edge-triggered poll reports.
type pollClock struct {
	// emptyTime precedes the arrival of the input that the latest poll has reported.
	emptyTime uint64
	// completePollTime is the start of the latest poll that has reported all pending events.
	completePollTime uint64
}

// recordPoll follows each poll. eventCount is negative if the poll failed.
func (c *pollClock) recordPoll(startTime uint64, eventCount int) {
	c.emptyTime = c.completePollTime
	if 0 <= eventCount && eventCount < maxEventCount {
		c.completePollTime = startTime
	}
}
