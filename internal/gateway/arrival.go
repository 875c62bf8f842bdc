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
}

// extendTo makes a cover the input that follows it.
func (a *arrivalInterval) extendTo(next arrivalInterval) {
	a.earliestTime, a.latestTime = min(a.earliestTime, next.earliestTime), next.latestTime
}

// inputTiming tells when the input that is being parsed arrived, and whether a pause delayed it. The receiver updates
// it, and the batchBuilder applies it to the commands.
type inputTiming struct {
	readTime       time.Duration // readTime is the start of the last turn that took input, on the monotonic clock.
	inputTime      time.Duration // inputTime is the turn that took that input from the socket.
	arrival        arrivalInterval
	origin         inputOrigin
	invocationTime uint64 // invocationTime is that of the latest batch.
	delayed        delayedInput
}

// stampBatch sets the times of opened. Unless the wall clock was set back, invocationTime increases with each batch.
func (t *inputTiming) stampBatch(opened *batch, now time.Duration) {
	t.invocationTime = min(
		max(t.arrival.latestTime, t.invocationTime+1), t.arrival.latestTime+toMicroseconds(maxWriteDelay))
	opened.readTime, opened.inputTime = t.readTime, t.inputTime
	opened.inputDelay = time.Duration(readWallClock()-t.arrival.latestTime)*time.Microsecond - (now - t.readTime)
	opened.invocationTime, opened.origin = t.invocationTime, t.origin
	opened.arrival = arrivalBound{earliestTime: t.arrival.earliestTime, pauseCount: t.delayed.pauseCount}
}
