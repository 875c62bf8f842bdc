package gateway

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/platform"
)

// callSet groups the operations of one connection into calls, submits them, and collects the calls that have ended.
type callSet struct {
	server   *Server
	notifier *notifier
	tracker  *delayed.Tracker
	throttle *throttle
	results  *resultMeter
	writer   *coordinator.Writer

	openCalls        []*call              // openCalls holds the calls that are not yet submitted.
	submittedCount   int                  // submittedCount counts the calls that are submitted and not yet released.
	expectedRunCount int                  // expectedRunCount is the capacity of a new call, until the next submitCalls.
	endedCalls       atomic.Pointer[call] // endedCalls is a stack that is linked by call.nextEnded.
}

// getOpenCall keeps reads and writes in separate calls, so that the successor of a read does not wait for a sync.
// Writes share a call only if they have the same age, because R24 decides for the call as a whole.
func (s *callSet) getOpenCall(first *access, deadline time.Duration) *call {
	isWrite, age := isWriteKind(first.kind), &first.batch.stamp.Age
	for _, open := range s.openCalls {
		if open.isWrite == isWrite && open.fullDeadline == deadline && (!isWrite || open.check.Age == *age) {
			return open
		}
	}
	open := newCall(callOptions{
		owner: s, isWrite: isWrite, fullDeadline: deadline, check: s.tracker.NewCheck(*age),
	}, s.expectedRunCount)
	s.openCalls = append(s.openCalls, open)
	return open
}

// submitCalls submits the open calls. One whose reads have successors first gets only a quarter of the timeout, and the
// scheduler retries those reads that fail. Otherwise:
//  1. A client sends GET a, GET b and SET a 1. The group of b has no quorum.
//  2. The two reads share a call, which ends only when that of b has timed out.
//  3. SET a 1 has waited for that call, and fails too, although its group is healthy.
func (s *callSet) submitCalls() {
	for index, open := range s.openCalls {
		if open.hasSuccessor && !open.isWrite && !open.isRetry && len(open.runs) > 1 {
			open.Deadline -= s.server.config.Timeout / 4 * 3
		}
		s.openCalls[index] = nil
		s.submittedCount++
		open.isExpectedSoon = !open.isWrite && !s.throttle.isActive
		if open.isExpectedSoon {
			s.server.dispatcher.readCallCount.Add(1)
		}
		open.submitTime = platform.System{}.Now()
		s.server.config.Backend.Submit(&open.Call)
	}
	s.openCalls, s.expectedRunCount = s.openCalls[:0], 0
}

// addEndedCall may be called by any goroutine.
func (s *callSet) addEndedCall(ended *call) {
	if ended.isExpectedSoon {
		s.server.dispatcher.readCallCount.Add(-1)
	}
	for {
		ended.nextEnded = s.endedCalls.Load()
		if s.endedCalls.CompareAndSwap(ended.nextEnded, ended) {
			s.notifier.notify(eventProgress)
			return
		}
	}
}

// takeEndedCalls returns the first of the calls that have ended, or nil. The caller must pass each to releaseCall.
func (s *callSet) takeEndedCalls() *call {
	if s.endedCalls.Load() == nil {
		return nil
	}
	return s.endedCalls.Swap(nil)
}

// releaseCall releases ended and its reservation, and returns the next call that was taken with it, or nil.
func (s *callSet) releaseCall(ended *call) *call {
	s.submittedCount--
	if reservedBytes := ended.reservedBytes.Load(); reservedBytes != 0 {
		s.results.addUsage(-int(reservedBytes))
		ended.setCredit(0)
	}
	return ended.release()
}
