package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// giveAddressToEmptyNode crashes member, and leads its address to a new node that advertises another one.
func (s *schedule) giveAddressToEmptyNode(member *machine) (empty *machine) {
	empty = s.addMachines(1)[0]
	s.waitUntil("the empty node to start", func() bool { return empty.node != nil })
	member.crash()
	alias := empty.host.JoinNetwork(s.network)
	alias.Address = member.address
	alias.Listen(empty.node)
	return empty
}

func TestF98EmptyNodeBehindAStaleAddressIsNotInvited(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		empty := s.giveAddressToEmptyNode(s.groups[0][0])
		s.RunFor(10 * time.Second)
		if status := empty.node.Status(); status.State != wire.StateUninitialized || status.RefusalCount == 0 {
			s.t.Errorf("state = %q after %d refusals, expected an uninitialized node that has refused heartbeats",
				status.State, status.RefusalCount)
		}
	})
}

func TestF114ClientFindsTheClusterThroughARemovedGroup(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		removed := s.groups[0]
		s.seeds = listAddresses(removed[:3])
		caller := s.connectClient()
		put := s.runOperation(caller, coordinator.KindPut, testName)
		s.runCommand(newGroupAdd(s.addMachines(len(removed))))
		s.runCommand(procedure{"group remove without a shutdown", func(client *admin.Client) error {
			return discardResult(client.RemoveGroup(context.Background(), getGroupID(removed), moveOptions))
		}})
		s.RunFor(2 * time.Second) // Heartbeats inform every member.
		applyToAll((*machine).decommission, removed[:3]...)
		s.expectValue(s.runOperation(caller, coordinator.KindGet, testName), put)
	})
}

func TestF124MembersOfARemovedGroupAreNotSlow(t *testing.T) {
	runOneSeed(t, 2, func(s *schedule) {
		caller, removed := s.connectClient(), s.groups[1]
		countSlowMembers := func() (count int) {
			for range 2 {
				s.RunFor(2 * time.Second)
				for _, name := range listNames("driver", 30) {
					s.runOperation(caller, coordinator.KindPut, name)
				}
			}
			for _, group := range caller.coordinator.Stats().Groups {
				for _, member := range group.Members {
					if member.IsSlow {
						count++
					}
				}
			}
			return count
		}
		removed[0].crash()
		if actual := countSlowMembers(); actual != 1 {
			s.t.Errorf("%d members are slow after one has crashed, expected 1", actual)
		}
		s.runCommand(s.newGroupRemove(getGroupID(removed)))
		if actual := countSlowMembers(); actual != 0 {
			s.t.Errorf("%d members are slow after their group was removed, expected 0", actual)
		}
	})
}

func TestF145SeedOfAnotherClusterAtAMemberAddressIsRefused(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		other := &schedule{cluster: newCluster(s.Scheduler, s.config), t: s.t}
		other.formCluster(1)
		s.machines[0].crash()
		other.machines[0].host.JoinNetwork(s.network).Listen(other.machines[0].node)
		const attemptCount = 8 // Each attempt begins with a random seed.
		var failures []error
		for range attemptCount {
			host := s.newHost(platform.RoleClient)
			host.Go(func() {
				config := coordinator.Config{Runtime: host, Network: host, Seeds: listAddresses(s.machines[:2])}
				_, err := coordinator.Connect(context.Background(), config)
				failures = append(failures, err)
			})
		}
		s.waitUntil("the attempts to end", func() bool { return len(failures) == attemptCount })
		for _, err := range failures {
			if !errors.Is(err, register.ErrInvalidArgument) {
				s.t.Errorf("Connect returned %v, expected ErrInvalidArgument", err)
			}
		}
	})
}
