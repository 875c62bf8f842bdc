package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// The seeds are the members of the first group, and no two members of any group have the same one.
func TestF114ClusterRestartsAtNewAddressesWithDisjointSeeds(t *testing.T) {
	runSchedule(t, 3, func(s *schedule) {
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
		applyToAll((*machine).changeAddress, s.machines...)
		for _, members := range s.groups {
			for memberIndex, moved := range members {
				moved.seeds = []string{s.groups[0][(memberIndex+1)%quorum.MemberCount].address}
			}
		}
		applyToAll((*machine).start, s.machines...)
		s.waitUntilServing(s.machines...)
		s.RunFor(2 * time.Second)
		s.seeds = listAddresses(s.groups[0][:1])
		s.readAllNames()
	})
}
