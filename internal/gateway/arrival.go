package gateway

import "time"

// The times in this file are in Unix microseconds, because R2 and R24 compare them with the counters of tags.

func readWallClock() uint64 { return uint64(time.Now().UnixMicro()) }

func toMicroseconds(duration time.Duration) uint64 { return uint64(duration.Microseconds()) }

// arrivalBound is the earliest moment at which some input may have reached the gateway's machine (R24).
type arrivalBound struct {
	earliestTime uint64
	pauseCount   uint64 // pauseCount is the number of pauses of the process that cannot have delayed the input.
}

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

// arrivalInterval bounds the arrival of some input from both sides. The kernel's timestamp is only the upper bound,
// because Linux gives coalesced segments the timestamp of the last one, which may be a FIN.
type arrivalInterval struct {
	earliestTime, latestTime uint64
	// isFromBacklog is true if the client may have closed at any time since earliestTime. See socketReader.
	isFromBacklog bool
}

// extendTo makes a cover the input that follows it.
func (a *arrivalInterval) extendTo(next arrivalInterval) {
	a.earliestTime, a.latestTime = min(a.earliestTime, next.earliestTime), next.latestTime
	a.isFromBacklog = a.isFromBacklog || next.isFromBacklog
}

// computeClock returns the clock of R2, which is latestTime unless the client may have given up before that.
//
// In that case, a newer write may be in flight, where no query finds it. It began within timeout, or will not be
// acknowledged. A write that timed out before this input was sent began over timeout ago. The result is between them.
func (a *arrivalInterval) computeClock(timeout time.Duration) uint64 {
	abandonmentTime := a.earliestTime
	if !a.isFromBacklog {
		abandonmentTime += toMicroseconds(timeout)
	}
	if a.latestTime <= abandonmentTime {
		return a.latestTime
	}
	return min(a.latestTime, max(abandonmentTime, readWallClock()-toMicroseconds(timeout)))
}

// inputTiming tells when the input that is being parsed arrived, and whether a pause delayed it. The receiver updates
// it, and the batchBuilder applies it to the commands.
type inputTiming struct {
	readTime       time.Duration // readTime is the start of the last turn that took input, on the monotonic clock.
	arrival        arrivalInterval
	invocationTime uint64 // invocationTime is that of the latest batch.
	delayed        delayedInput
}

// stampBatch sets the times of opened. Unless the wall clock was set back, invocationTime increases with each batch.
func (t *inputTiming) stampBatch(opened *batch, timeout time.Duration) {
	t.invocationTime = min(
		max(t.arrival.computeClock(timeout), t.invocationTime+1), t.arrival.latestTime+toMicroseconds(maxWriteDelay))
	opened.readTime, opened.invocationTime = t.readTime, t.invocationTime
	opened.arrival = arrivalBound{earliestTime: t.arrival.earliestTime, pauseCount: t.delayed.pauseCount}
}
