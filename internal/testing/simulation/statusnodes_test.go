package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// fetchNodeReport returns what status says about address, or the zero value.
func (s *schedule) fetchNodeReport(address string) (report admin.NodeReport) {
	s.runCommand(procedure{"status", func(client *admin.Client) error {
		status, err := client.GetStatus(context.Background())
		hasAddress := func(node admin.NodeReport) bool { return node.Address == address }
		if index := slices.IndexFunc(status.Nodes, hasAddress); index >= 0 {
			report = status.Nodes[index]
		}
		return err
	}})
	return report
}

func TestF197StatusListsTheCopyOfARunningMember(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		copied := s.startCopy(s.groups[0][0], false)
		s.RunFor(heartbeatDuration)
		s.seeds = append(listAddresses(s.groups[0]), copied.address)
		if report := s.fetchNodeReport(copied.address); report.State != wire.StateRecovering {
			s.t.Errorf("status reports %+v for the copy, expected the state %s", report, wire.StateRecovering)
		}
	})
}

func TestF197StatusExplainsAnEmptyMemberThatAdvertisesAnotherAddress(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		member := s.groups[0][0]
		empty := s.giveAddressToEmptyNode(member)
		if report := s.fetchNodeReport(member.address); !strings.Contains(report.Error, "advertises "+empty.address) {
			s.t.Errorf("status reports %+v, expected an error that names %s", report, empty.address)
		}
	})
}
