package gateway

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// deferredWrite is a run of plain writes that has had its query, and waits until a close could have arrived (R24). It
// keeps the counter of that query, so waiting does not move it after a newer write.
type deferredWrite struct {
	run                   run
	kind                  coordinator.Kind
	value                 []byte
	timestamp, minCounter uint64
	deadline              time.Duration
	// startTime is 0 until the end of the turn that has added the write, because that turn may yet read the socket.
	startTime, maxStartTime time.Duration
}

func (s *scheduler) deferWrite(ended run, operation *coordinator.Operation, deadline time.Duration) {
	s.deferredWrites = append(s.deferredWrites, deferredWrite{
		run: ended, kind: operation.Kind, value: operation.Value, timestamp: operation.Timestamp,
		minCounter: cmp.Or(operation.MinCounter, operation.HighestCounter()+1),
		deadline:   deadline, maxStartTime: s.clock.now + s.clock.getMaxDeferralTime(),
	})
}

// startDeferredWrites follows the reads of a turn. It starts the writes that have waited for the input that the socket
// had held back when they were deferred. Only a further stall prolongs that wait, because late reads may never end.
func (s *scheduler) startDeferredWrites() {
	socket := s.calls.socket
	for index := len(s.deferredWrites) - 1; index >= 0 && s.deferredWrites[index].startTime == 0; index-- {
		s.deferredWrites[index].startTime = max(time.Duration(socket.deferralEndTime.Load()), s.clock.now)
	}
	for len(s.deferredWrites) > 0 {
		next := &s.deferredWrites[0]
		startTime := min(max(next.startTime, socket.stallDeferralEndTime), next.maxStartTime)
		if startTime > s.clock.now && !socket.isPeerClosed.Load() {
			s.clock.scheduleTurn(startTime)
			break
		}
		open := s.calls.getOpenCall(next.run.first, next.deadline)
		open.addOperation(next.run, next.kind, next.value, next.timestamp)
		open.isRetry, open.Operations[len(open.runs)-1].MinCounter = true, next.minCounter
		s.deferredWrites = s.deferredWrites[1:]
	}
	if len(s.deferredWrites) == 0 {
		s.deferredWrites = nil
	}
	s.calls.submitCalls()
}
