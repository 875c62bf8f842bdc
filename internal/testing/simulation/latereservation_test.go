package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// All members are near their limits, and two cannot reserve a tombstone.
func TestF100DeleteInAFullGroupAwaitsALateReservation(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.config.storage.MaxMemoryBytes = 1
		applyToAll((*machine).restart, c, d, e)
		s.waitUntilServing(c, d, e)
		s.config.storage.PhysicalMemoryBytes = 1
		applyToAll((*machine).restart, a, b)
		s.waitUntilServing(a, b)
		deleter := s.connectClient()
		s.runOperation(deleter, coordinator.KindDelete, "first")

		e.host.Pause()
		late := deleter.startOperation(coordinator.KindDelete, "second")
		s.RunFor(50 * time.Millisecond)
		e.host.Resume()
		s.expectResult(nil, late)

		e.host.Pause()
		s.expectResult(register.ErrNoSpace, deleter.startOperation(coordinator.KindDelete, "third"))
		e.host.Resume()
	})
}
