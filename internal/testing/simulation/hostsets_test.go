package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// runHostSet runs steps on groupCount groups on five hosts, with a client that uses their relays. Each group has one
// of names.
func runHostSet(t *testing.T, seed uint64, groupCount int, steps func(s *schedule, caller *client, names []string)) {
	config := newTestConfig()
	config.relayCount, config.shardCount = quorum.MemberCount, groupCount
	config.minNarrowOperationCount = groupCount + 1 // Every query goes to all hosts.
	runSeed(t, seed, config, func(s *schedule) {
		s.formCluster(groupCount)
		caller := s.connectClient()
		names := s.listNamePerShard()
		for range 5 { // The client finds the relays, and those fill their mirrors.
			s.requireSuccess(caller, newOperations(coordinator.KindPut, names))
			s.RunFor(200 * time.Millisecond)
		}
		steps(s, caller, names)
	})
}

// isToHost matches the packets for the relays at hostIndexes, and for their nodes.
func (s *schedule) isToHost(hostIndexes ...int) packetFilter {
	return func(packet *network.Packet) bool {
		host, _, _ := strings.Cut(packet.Destination, ":")
		return slices.ContainsFunc(hostIndexes, func(index int) bool {
			return strings.HasPrefix(s.relays[index].address, host+":")
		})
	}
}

func isHostFrame(packet *network.Packet) bool {
	header, _, err := wire.ParseRequest(packet.Frame)
	return err == nil && !packet.IsReply && header.Kind.IsHostKind()
}

func TestCombinedAcknowledgementOfAWipedHostDoesNotCount(t *testing.T) {
	t.Parallel()
	for seed := range uint64(scheduleSeedCount) {
		runHostSet(t, seed, 4, func(s *schedule, writer *client, names []string) {
			writer.timeout = livenessTimeout
			stores := s.holdPackets(isFrom(writer.Address), hasKind(wire.KindStore), s.isToHost(1, 2, 3, 4))
			puts, previousCount := newOperations(coordinator.KindPut, names), writer.coordinator.Stats().WriteCount
			writer.submit(puts...)
			s.waitUntil("a host frame", func() bool { return slices.ContainsFunc(stores.Packets, isHostFrame) })
			s.RunFor(settleDuration)
			laterPackets := s.holdPackets(isFrom(writer.Address), s.isToHost(0, 3, 4))
			wiped := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
				return !s.isToHost(0)(&network.Packet{Destination: m.address})
			})
			for _, victim := range wiped {
				victim.damageDisk((*disk).Wipe)
				victim.start()
			}
			s.waitUntilServing(wiped...)

			stores.Release()
			s.RunFor(settleDuration)
			if endedCount := writer.coordinator.Stats().WriteCount - previousCount; endedCount > 0 {
				s.t.Errorf("%d Puts have ended with the value on two disks", endedCount)
			}
			laterPackets.Release()
			s.expectResult(nil, puts...)
			s.readAllNames()
		})
	}
}

// The relays still answer the query of the paused members from their mirrors, so the store reaches their sections.
func TestAcknowledgementsOfOtherGroupsDoNotCompleteAStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(scheduleSeedCount) {
		runHostSet(t, seed, 4, func(s *schedule, writer *client, names []string) {
			paused := s.groups[seed%4][:quorum.Size]
			applyToAll(func(m *machine) { m.host.Pause() }, paused...)
			puts := newOperations(coordinator.KindPut, names)
			writer.submit(puts...)
			s.waitUntil("the call to end", puts[0].hasEnded)
			for _, put := range puts {
				var expected error
				if s.versions.merged.GetPlacement(s.getShard(put.name)).Owner.Group == getGroupID(paused) {
					expected = register.ErrUnknownOutcome
				}
				if !errors.Is(put.err, expected) {
					s.t.Errorf("%v, expected error %v", put, expected)
				}
			}
			applyToAll(func(m *machine) { m.host.Resume() }, paused...)
			s.readAllNames()
		})
	}
}

func TestHostsWithMoreGroupsThanSectionsFormTwoSets(t *testing.T) {
	t.Parallel()
	runHostSet(t, 0, wire.MaxSectionCount+3, func(s *schedule, caller *client, names []string) {
		s.requireSuccess(caller, newOperations(coordinator.KindPut, names))
		previous := caller.coordinator.Stats()
		s.requireSuccess(caller, newOperations(coordinator.KindGet, names))
		if actual := caller.coordinator.Stats().FrameCount - previous.FrameCount; actual != 2*quorum.MemberCount {
			s.t.Errorf("the Gets of %d groups took %d frames, expected two per host", len(names), actual)
		}
	})
}
