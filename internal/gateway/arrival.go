package gateway

import (
	"slices"
	"time"
)

// The times in this file are in Unix microseconds, because R2 and R24 compare them with the counters of tags.

func readWallClock() uint64 { return uint64(time.Now().UnixMicro()) }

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

// arrivalClock bounds the arrival of the commands of one connection from both sides. The kernel's timestamp is only
// the upper bound, because Linux gives coalesced segments the timestamp of the last one, which may be a FIN.
type arrivalClock struct {
	emptyTime uint64 // emptyTime is the last time at which the socket is known to have had no input.
	// The input of the latest read arrived between earliestTime and latestTime.
	earliestTime, latestTime uint64
	invocationTime           uint64 // invocationTime is the latest result of advanceInvocationTime.
}

func (c *arrivalClock) recordEmptySocket(emptyTime uint64) { c.emptyTime = max(c.emptyTime, emptyTime) }

// recordRead follows a read whose last byte has the kernel's timestamp arrivalTime.
func (c *arrivalClock) recordRead(arrivalTime uint64, isDrained bool) {
	c.emptyTime = min(c.emptyTime, arrivalTime) // The wall clock may have been set back.
	c.earliestTime, c.latestTime = c.emptyTime, arrivalTime
	if isDrained {
		c.emptyTime = arrivalTime
	}
}

// advanceInvocationTime returns the clock of R2 for a new batch. Unless the wall clock was set back, it increases with
// each batch.
func (c *arrivalClock) advanceInvocationTime() uint64 {
	c.invocationTime = min(max(c.latestTime, c.invocationTime+1), c.latestTime+uint64(maxWriteDelay.Microseconds()))
	return c.invocationTime
}

// inputTiming tells when the input of a connection arrived, and whether a pause delayed it. The receiver updates it,
// and the batchBuilder applies it to the commands.
type inputTiming struct {
	readTime time.Duration // readTime is the start of the last turn that read input, on the monotonic clock.
	arrivals arrivalClock
	delayed  delayedInput
}

// stampBatch sets the times of opened, whose commands come from the input that was read last.
func (t *inputTiming) stampBatch(opened *batch) {
	opened.readTime = t.readTime
	opened.arrival = arrivalBound{earliestTime: t.arrivals.earliestTime, pauseCount: t.delayed.pauseCount}
	opened.invocationTime = t.arrivals.advanceInvocationTime()
}

// counterSet holds the counters that the writes of one connection have stored, which R24 does not take for the later
// write of another client. The writes of a batch usually share one counter.
//
// The highest counter alone would not do: the connection's write of one name would hide a later write of another.
type counterSet struct {
	counters []uint64
	// maxEvicted is the highest counter that did not fit. The set contains every counter up to it.
	maxEvicted uint64
}

// addCounter may forget the counters up to earliestTime, which bounds the arrival of all unanswered commands.
func (s *counterSet) addCounter(counter, earliestTime uint64) {
	if counter <= earliestTime || (len(s.counters) > 0 && s.counters[len(s.counters)-1] == counter) {
		return
	}
	if len(s.counters) == cap(s.counters) {
		s.counters = slices.DeleteFunc(s.counters, func(stored uint64) bool { return stored <= earliestTime })
		if evictedCount := len(s.counters) - maxOwnCounterCount; evictedCount > 0 {
			s.maxEvicted = max(s.maxEvicted, slices.Max(s.counters[:evictedCount]))
			s.counters = slices.Delete(s.counters, 0, evictedCount)
		}
		s.counters = slices.Grow(s.counters, len(s.counters))
	}
	s.counters = append(s.counters, counter)
}

func (s *counterSet) containsCounter(counter uint64) bool {
	return counter <= s.maxEvicted || slices.Contains(s.counters, counter)
}
