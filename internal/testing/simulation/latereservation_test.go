package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// delayEachReply delivers every frame from source to caller after delay.
func (s *schedule) delayEachReply(source *machine, caller *client, delay time.Duration) {
	var held *network.Rule
	held = s.holdPackets(isFrom(source.address), hasFrame, func(packet *network.Packet) bool {
		if packet.Destination != caller.Address {
			return false
		}
		s.Schedule(delay, func() {
			delayed := s.network.Hold(func(*network.Packet) bool { return false })
			delayed.Packets, held.Packets = held.Packets[:1], held.Packets[1:]
			packet.Destination = "" // It passes held the second time.
			delayed.Release()
		})
		return true
	})
}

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

		s.delayEachReply(e, deleter, 40*time.Millisecond)
		for index := range 10 {
			s.runOperation(deleter, coordinator.KindDelete, strconv.Itoa(index))
		}

		e.host.Pause()
		s.expectResult(register.ErrNoSpace, deleter.startOperation(coordinator.KindDelete, "third"))
		e.host.Resume()
	})
}
