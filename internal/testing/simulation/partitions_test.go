package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// runWithAndWithoutRelays runs steps on two groups, with a client that has used all members.
func runWithAndWithoutRelays(t *testing.T, steps func(s *schedule, caller *client)) {
	t.Parallel()
	for _, relayCount := range []int{0, quorum.MemberCount} {
		t.Run(fmt.Sprint("relays=", relayCount), func(t *testing.T) {
			config := newTestConfig()
			config.relayCount = relayCount
			for seed := range uint64(4) {
				runSeed(t, seed, config, func(s *schedule) {
					s.formCluster(2)
					caller := s.connectClient()
					s.measureSlowestCall(caller, time.Second)
					steps(s, caller)
				})
			}
		})
	}
}

// cutOffHosts separates caller from the members with memberIndexes, and from their relays.
func (s *schedule) cutOffHosts(caller *client, memberIndexes ...int) *network.Rule {
	var prefixes []string
	for index, member := range s.machines {
		if slices.Contains(memberIndexes, index%quorum.MemberCount) {
			prefixes = append(prefixes, member.address[:strings.Index(member.address, ":")+1])
		}
	}
	return s.network.Cut(func(packet *network.Packet) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool {
			return (packet.Source == caller.Address && strings.HasPrefix(packet.Destination, prefix)) ||
				(packet.Destination == caller.Address && strings.HasPrefix(packet.Source, prefix))
		})
	})
}

// The connections that a partition has affected stay in backoff to the end.
func TestCallsStayFastWhileAPartitionMoves(t *testing.T) {
	runWithAndWithoutRelays(t, func(s *schedule, caller *client) {
		const maxLatency = 80 * time.Millisecond // A connection is in backoff after 50 ms.
		for index, duration := range []time.Duration{time.Second, 4 * time.Second, time.Second / 5, time.Second} {
			cut := s.cutOffHosts(caller, 2*index%quorum.MemberCount, (2*index+1)%quorum.MemberCount)
			if actual := s.measureSlowestCall(caller, duration); actual > maxLatency {
				s.t.Errorf("the slowest call in partition %d took %v, expected at most %v", index, actual, maxLatency)
			}
			cut.Deactivate()
		}
	})
}

func TestDelayOfAllPacketsReplacesNoConnection(t *testing.T) {
	runWithAndWithoutRelays(t, func(s *schedule, caller *client) {
		queryCounts := make(map[string]int)
		s.network.OnArrival = func(packet *network.Packet) {
			if packet.Source == caller.Address && getFrameKind(packet) == wire.KindQuery &&
				strings.Contains(string(packet.Frame), testName) {
				queryCounts[packet.Destination]++
			}
		}
		delay := s.cutOffHosts(caller, 0, 1, 2, 3, 4)
		get := caller.startOperation(coordinator.KindGet, testName)
		s.RunFor(300 * time.Millisecond)
		delay.Release()
		s.expectResult(nil, get)
		s.RunFor(time.Second)
		if len(queryCounts) < quorum.Size {
			s.t.Errorf("the query reached only %v, expected a quorum", queryCounts)
		}
		for destination, actual := range queryCounts {
			if actual != 1 {
				s.t.Errorf("%s got the query %d times, expected 1", destination, actual)
			}
		}
	})
}

func TestOutageCausesFewDials(t *testing.T) {
	runWithAndWithoutRelays(t, func(s *schedule, caller *client) {
		const duration, maxPacketCount = 2 * time.Second, 150
		cut := s.cutOffHosts(caller, 0, 1, 2)
		for range duration / (10 * time.Millisecond) {
			caller.startOperation(coordinator.KindGet, testName)
			s.RunFor(10 * time.Millisecond)
		}
		// A dial takes one packet, and its cancellation another.
		if actual := len(slices.DeleteFunc(slices.Clone(cut.Packets), hasFrame)); actual > maxPacketCount {
			s.t.Errorf("%d packets opened or closed connections, expected at most %d", actual, maxPacketCount)
		}
		cut.Release()
		s.RunFor(coordinator.DefaultTimeout)
	})
}
