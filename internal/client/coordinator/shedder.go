package coordinator

import "time"

// loadShedder decides when a group refuses the calls that it has held for maxOverloadWait. That begins only once a call
// has timed out, because a shorter backlog is a burst that the group can serve.
//
// The refusals could keep themselves going:
//  1. A fixed set of callers, all of whose calls could succeed, has one timeout during a stall.
//  2. Each caller repeats its refused call at once, so the backlog never becomes empty.
//
// Periodic trials therefore suspend the refusals. A trial fails when the backlog doubles, which shows that new callers
// keep arriving.
type loadShedder struct {
	// The overload lasts until endTime. Its next trial begins at trialTime.
	endTime, trialTime time.Duration
	// peakBytes is the longest backlog shortly before trialTime.
	peakBytes int
	// hasPassedTrial reports that the backlog has not doubled within overloadMemory, nor since.
	hasPassedTrial bool
	// isSuspended reports that the backlog has been empty for a while, so the current one may be a burst.
	isSuspended bool
}

// isShedding reports whether the calls that have waited for maxOverloadWait will be refused.
func (s *loadShedder) isShedding(now time.Duration) bool {
	return now < s.endTime && !s.hasPassedTrial && !s.isSuspended
}

// isInClosedLoop reports that the backlog has outlasted the overload without growing.
func (s *loadShedder) isInClosedLoop(now time.Duration) bool {
	return now < s.endTime && s.hasPassedTrial
}

// recordOverload records that a call has timed out behind other calls.
func (s *loadShedder) recordOverload(now time.Duration) {
	if !s.isShedding(now) {
		s.scheduleTrial(now)
	}
	s.endTime = now + overloadMemory
}

func (s *loadShedder) scheduleTrial(now time.Duration) {
	s.trialTime, s.peakBytes, s.hasPassedTrial, s.isSuspended = now+overloadMemory, 0, false, false
}

// endSuspension records that the backlog is no burst.
func (s *loadShedder) endSuspension(now time.Duration) {
	if s.isSuspended && now < s.endTime {
		s.scheduleTrial(now)
	}
}

func (s *loadShedder) prolongOverload(now time.Duration) {
	if now < s.endTime {
		s.endTime = now + overloadMemory
	}
}

// isRefusing records a backlog of heldBytes. isFull reports that the memory limit keeps it from growing.
func (s *loadShedder) isRefusing(now time.Duration, heldBytes int, isFull bool) bool {
	switch {
	case now >= s.endTime || s.isSuspended:
		return false
	case now < s.trialTime-overloadMemory/2:
	case now < s.trialTime:
		s.peakBytes = max(s.peakBytes, heldBytes)
	case isFull || heldBytes > 2*s.peakBytes:
		s.scheduleTrial(now)
	case !s.hasPassedTrial && now >= s.trialTime+overloadMemory:
		s.hasPassedTrial = true // The calls that have waited for the trial are refused once more.
	default:
		return false
	}
	return true
}
