package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// changeAddress stops the node and gives its machine a new address. Nothing listens at the old one.
func (m *machine) changeAddress() {
	m.crash()
	m.address = "new-" + m.address
	m.cluster.byAddress[m.address] = m
}

func TestF40ClusterRestartsAtNewAddresses(t *testing.T) {
	for name, listSeeds := range map[string]func(s *schedule, nodeIndex int) []string{
		"every node": func(s *schedule, _ int) []string { return listAddresses(s.machines) },
		"one node":   func(s *schedule, _ int) []string { return listAddresses(s.machines[:1]) },
		"one node after dead seeds": func(s *schedule, _ int) (seeds []string) {
			for index := range 12 {
				seeds = append(seeds, fmt.Sprintf("dead%d:7400", index))
			}
			return append(seeds, s.machines[0].address)
		},
		"one other node": func(s *schedule, nodeIndex int) []string {
			return []string{s.machines[1-min(nodeIndex, 1)].address}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 3, func(s *schedule) {
				s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
				applyToAll((*machine).changeAddress, s.machines...)
				for index, moved := range s.machines {
					moved.seeds = listSeeds(s, index)
				}
				// The last node starts when its peers no longer announce themselves.
				early, last := s.machines[:len(s.machines)-1], s.machines[len(s.machines)-1]
				applyToAll((*machine).start, early...)
				s.waitUntilServing(early...)
				s.RunFor(2 * time.Second)
				s.machines[0].restart()
				last.start()
				s.waitUntilServing(s.machines...)
				s.seeds = listAddresses(s.machines[:1])
				s.readAllNames()
			})
		})
	}
}

func TestF40OneUnchangedAddressNeedsNoSeeds(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		applyToAll((*machine).changeAddress, s.machines[1:]...)
		applyToAll((*machine).restart, s.machines...)
		s.waitUntilServing(s.machines...)
		s.readAllNames()
	})
}
