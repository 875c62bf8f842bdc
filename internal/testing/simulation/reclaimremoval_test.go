package simulation

import (
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func TestReclaimFollowsTheShardsOfARemovedGroup(t *testing.T) {
	for name, delayedKind := range map[string]wire.Kind{
		"before the status": wire.GetStatus.Kind, "before the clocks": wire.ExchangeDirectory.Kind,
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 2, func(s *schedule) {
				shard, groups := s.listGroupsFromOwner()
				s.runOperation(s.connectClient(), coordinator.KindDelete, testName)
				s.RunFor(2 * testTombstoneAge)
				// The command asks each member for its status as a seed, and then for its directory, status and clock.
				exchanged, hasRequestedStatus := make(map[string]bool), false
				reclaim, resume := s.pauseCommandAt(s.newReclaim(admin.ReclaimOptions{MinAge: testTombstoneAge}),
					func(packet *network.Packet) bool {
						if !isTo(groups[0]...)(packet) {
							return false
						} else if hasKind(wire.ExchangeDirectory.Kind)(packet) {
							exchanged[packet.Destination] = true
						} else if hasKind(wire.GetStatus.Kind)(packet) && len(exchanged) == len(groups[0]) {
							hasRequestedStatus = true
						}
						return hasRequestedStatus && hasKind(delayedKind)(packet)
					})
				s.runCommand(s.newGroupRemove(getGroupID(groups[0])))
				resume()
				s.finishCommand(reclaim)
				if s.versions.merged.GetPlacement(shard).Sweep == 0 {
					s.t.Error("the shard of the removed group has no sweep, expected one")
				}
			})
		})
	}
}
