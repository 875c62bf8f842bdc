package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A node that is reopening its data directory answers a probe, but refuses a read of its directory.
func TestGroupRecoverWaitsForNodesThatReopenForAnotherRun(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		requested, disks := s.loseDisks(), slices.Concat(s.lost[3:], s.intact)
		first, closedCount := s.startCommand(requested), 0
		s.waitUntil("the seals", func() bool {
			for _, m := range disks {
				if !m.disk.lacksDescriptors && m.snapshot.Metadata.Seal.Ballot != 0 {
					m.disk.lacksDescriptors = true // The node then stays closed.
					closedCount++
				}
			}
			return closedCount == len(disks)
		})
		s.RunFor(settleDuration)
		second := s.startCommand(requested)
		s.RunFor(time.Second)
		for _, m := range disks {
			m.disk.lacksDescriptors = false
		}
		s.finishCommand(second)
		s.finishCommand(first)
		s.readAllNames()
	})
}

// No group is intact, so no adoption precedes that of the lost group's members.
func TestOutrankedRunOfGroupRecoverTakesNoEmptyMember(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, "driver/1")
		s.RunFor(settleDuration)
		group := getGroupID(s.groups[0])
		applyToAll((*machine).decommission, a, b, c)
		requested := newGroupRecover(group, s.addMachines(3)...)
		first := s.startCommand(requested)
		firstJoins := s.holdPackets(isFrom(first.Address), hasKind(wire.Join.Kind))
		s.RunFor(500 * time.Millisecond) // Both runs wait equally long for an unknown group, so the second seals last.
		second, secondJoins := s.holdCommandAt(requested, hasKind(wire.Join.Kind))
		s.waitForPacket(firstJoins)
		firstJoins.Release()
		s.RunFor(settleDuration)
		secondJoins.Release()
		s.finishCommand(second)
		s.finishCommand(first)
		s.readAllNames()
	})
}
