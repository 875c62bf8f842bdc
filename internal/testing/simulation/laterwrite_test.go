package simulation

import (
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// findsLaterWrite reports whether R24 finds a later write for a Put that may have been sent at earliestTimestamp.
func (s *schedule) findsLaterWrite(caller *client, earliestTimestamp uint64) (isFound bool) {
	isDone := false
	caller.coordinator.Submit(&coordinator.Call{
		Operations: []coordinator.Operation{
			{Kind: coordinator.KindPut, Name: testName, EarliestTimestamp: earliestTimestamp},
		},
		IsAbandoned: func(hasLaterWrite bool) bool {
			isFound = hasLaterWrite
			return true
		},
		Done: func() { isDone = true },
	})
	s.waitUntil("the Put to end", func() bool { return isDone })
	return isFound
}

func TestF166ReclaimedDeleteCountsAsLaterWrite(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.runOperation(caller, coordinator.KindPut, testName)
		sendTime := s.getTimestamp(0)
		s.RunFor(settleDuration)
		s.runOperation(caller, coordinator.KindDelete, testName)
		s.reclaimTombstones()
		if !s.findsLaterWrite(caller, sendTime) {
			s.t.Error("hasLaterWrite = false for a Put from before the Delete, expected true")
		}
		if s.findsLaterWrite(caller, s.getTimestamp(0)) {
			s.t.Error("hasLaterWrite = true for a Put from after the sweep, expected false")
		}
	})
}
