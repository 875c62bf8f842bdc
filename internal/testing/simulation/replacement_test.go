package simulation

import (
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func (s *schedule) replace(old *machine) *machine {
	s.t.Helper()
	replacement, replace := s.newReplace(old)
	s.runCommand(replace)
	return replacement
}

func hasState(expected wire.State, machines ...*machine) func() bool {
	return func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool { return m.getState() != expected })
	}
}

func TestF19ReplacedMembersFormNoQuorum(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		founders := s.groups[0]
		var staleClients []*client
		for range founders {
			staleClients = append(staleClients, s.connectClient())
		}
		members := slices.Clone(founders)
		var isolations []*network.Rule
		for index, old := range founders {
			// Only clients reach the old node, so it does not learn of its replacement from its peers.
			isolations = append(isolations, s.holdPackets(func(packet *network.Packet) bool {
				source, destination := s.byAddress[packet.Source], s.byAddress[packet.Destination]
				return source != nil && destination != nil && (source == old || destination == old)
			}))
			old.host.Pause()
			members[index] = s.replace(old)
			s.seeds = listAddresses(members)
			put := s.runOperation(s.connectClient(), coordinator.KindPut, testName)
			old.host.Resume()

			// The client first reaches only the three nodes that were replaced first.
			stale := staleClients[index]
			stale.timeout = livenessTimeout / 2
			others := s.holdPackets(isFrom(stale.Address), negate(isTo(founders[:3]...)))
			read := stale.startOperation(coordinator.KindGet, testName)
			s.RunFor(10 * settleDuration)
			others.Release()
			s.expectValue(read, put)
			if lookup := s.runOperation(stale, coordinator.KindLookup, testName); !slices.Equal(lookup.location.Replicas, listAddresses(members)) {
				s.t.Errorf("%v, expected the replicas %v", lookup, listAddresses(members))
			}
		}
		for _, isolation := range isolations {
			isolation.Release()
		}
		s.waitUntil("the old nodes to retire", hasState(wire.StateRetired, founders...))
	})
}

func TestF20SecondReplacementOutranksAbandonedOne(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		a.decommission()
		first, replace := s.newReplace(a)
		s.holdPackets(isFrom(first.address), isTo(c, d, e), func(*network.Packet) bool {
			return first.snapshot == nil || !first.snapshot.Metadata.Incarnation.IsZero()
		})
		abandoned := s.startCommand(replace)
		s.waitUntil("B to store the incarnation", func() bool { return b.snapshot.Group.Members[0].Address == first.address })
		abandoned.Crash()
		first.decommission()

		b.crash()
		second := s.replace(a)
		b.start()
		s.waitUntilServing(b)
		applyToAll((*machine).crash, c, d)
		if s.RunFor(heartbeatDuration); !areServing(second, b, e) {
			s.t.Errorf("expected three serving members:%s", s.describeMachines())
		}
		s.readAllNames()
	})
}

func TestReplacementOutranksConcurrentRestart(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)

		// A is paused after step 2 of R16, with a clock that would win a tie between equal counters.
		previous := a.snapshot.Metadata.Incarnation
		a.clockOffset = livenessTimeout
		a.restart()
		s.waitUntil("a new incarnation", func() bool { return a.snapshot != nil && a.snapshot.Metadata.Incarnation != previous })
		a.host.Pause()
		replacement := s.replace(a)
		s.runOperation(s.connectClient(), coordinator.KindLookup, testName)

		a.host.Resume()
		s.RunFor(heartbeatDuration)
		a.decommission()
		applyToAll((*machine).crash, b, c)
		s.readAllNames()
		s.waitUntilServing(replacement)
	})
}

func TestReplacementLearnsOfConcurrentReplacements(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		// D and E answer the first replacement while their directories still name B and C, which it cannot reach.
		a.host.Pause()
		first, replace := s.newReplace(a)
		s.holdPackets(isFrom(first.address), isTo(a, b, c)) // An answer from A would cancel the replacement (R20).
		s.holdPackets(isFrom(first.address), hasKind(wire.Forward.Kind))
		s.startCommand(replace)
		s.waitUntil("the first replacement to join", hasState(wire.StateRecovering, first))
		s.RunFor(settleDuration)
		s.holdPackets(isTo(first), negate(isReply)) // Otherwise a later command would bring it the directory.
		a.host.Resume()
		for _, old := range []*machine{b, c} {
			old.decommission()
			s.replace(old)
		}
		s.waitUntilServing(first)
	})
}
