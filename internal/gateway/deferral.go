package gateway

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// deferredWrite is a run of plain writes that has had its query, and waits until a close could have arrived (R24). It
// keeps the counter of that query, so waiting does not move it after a newer write.
//
// Invariant: a late write replaces a later one only once the client's send buffer has been empty. That also holds for
// the writes that are queued behind a deferred one, so the wait lets none of them pass a close.
type deferredWrite struct {
	run                   run
	kind                  coordinator.Kind
	source                *access // source has the value and the expiry of the operation.
	timestamp, minCounter uint64
	deadline              time.Duration
	// startTime is 0 until the end of the turn that has added the write, because that turn may yet read the socket.
	startTime, maxStartTime time.Duration
}

func (s *scheduler) deferWrite(ended run, operation *coordinator.Operation, deadline time.Duration) {
	s.deferredWrites = append(s.deferredWrites, deferredWrite{
		run: ended, kind: operation.Kind, timestamp: operation.Timestamp,
		source:     &access{value: operation.Value, expiry: operation.Expiry},
		minCounter: cmp.Or(operation.MinCounter, operation.HighestCounter()+1),
		deadline:   deadline, maxStartTime: s.clock.now + s.clock.getMaxDeferralTime(),
	})
}

// startDeferredWrites follows the reads of a turn. It starts the writes whose wait has ended.
func (s *scheduler) startDeferredWrites() {
	socket := s.calls.socket
	for index := len(s.deferredWrites) - 1; index >= 0 && s.deferredWrites[index].startTime == 0; index-- {
		s.deferredWrites[index].startTime = max(time.Duration(socket.deferralEndTime.Load()), s.clock.now)
	}
	for len(s.deferredWrites) > 0 {
		next := &s.deferredWrites[0]
		if !socket.isPeerClosed.Load() && s.continueDeferral(next) {
			break
		}
		open := s.calls.getOpenCall(next.run.first, next.deadline)
		open.addOperation(next.run, next.kind, next.source, next.timestamp)
		open.isRetry, open.Operations[len(open.runs)-1].MinCounter = true, next.minCounter
		s.deferredWrites = s.deferredWrites[1:]
	}
	if len(s.deferredWrites) == 0 {
		s.deferredWrites = nil
	}
	s.calls.submitCalls()
}

// continueDeferral reports whether write has to wait for a later turn. It waits for the input that the socket had held
// back when it was deferred. Only a further stall prolongs that, because late reads may never end. A late write then
// waits for a saturated link, for up to half of its timeout in all, after which a later write refuses it.
func (s *scheduler) continueDeferral(write *deferredWrite) bool {
	socket, now := s.calls.socket, s.clock.now
	startTime := min(max(write.startTime, time.Duration(socket.stallDeferralEndTime.Load())), write.maxStartTime)
	isCloseHidden := socket.mayHideCloseFromLateWrite(write.run.first.batch.inputTime, now)
	if isCloseHidden && startTime <= now {
		startTime = min(max(socket.saturation.getEndTime(), now+maxPollDelay),
			write.maxStartTime+s.clock.getMaxDeferralTime())
	}
	if startTime > now {
		socket.lastWaitTime.Store(int64(now))
		s.clock.scheduleTurn(startTime)
		return true
	}
	if isCloseHidden {
		socket.saturation.isPersistent.Store(true)
	}
	return false
}
