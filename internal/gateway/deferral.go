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
	source                *access // source has the value and the expiry of the operation.
	timestamp, minCounter uint64
	deadline              time.Duration
}

// deferWrite queues the run of ended whose operation has had the verdict delayed.Wait.
func (s *scheduler) deferWrite(ended *call, deferred run, operation *coordinator.Operation) {
	s.deferredWrites.Add(&ended.check, deferredWrite{
		run: deferred, kind: operation.Kind, timestamp: operation.Timestamp,
		source:     &access{value: operation.Value, expiry: operation.Expiry},
		minCounter: cmp.Or(operation.MinCounter, operation.HighestCounter()+1),
		deadline:   ended.fullDeadline,
	})
}

// startDeferredWrites follows the reads of a turn. It starts the writes whose wait has ended.
func (s *scheduler) startDeferredWrites() {
	for !s.deferredWrites.IsEmpty() {
		next, turnTime := s.deferredWrites.TakeNext(s.calls.tracker)
		if next == nil {
			s.clock.scheduleTurn(turnTime)
			break
		}
		open := s.calls.getOpenCall(next.run.first, next.deadline)
		open.addOperation(next.run, next.kind, next.source, next.timestamp)
		open.isRetry, open.Operations[len(open.runs)-1].MinCounter = true, next.minCounter
	}
	s.calls.submitCalls()
}
