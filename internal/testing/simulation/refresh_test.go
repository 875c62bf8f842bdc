package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// A seed that is slow for thousands of clients must not cause further connections, or a growing number of syncs.
func TestF109SlowSeedCausesNoFurtherConnectionsOrSyncs(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		seed := s.machines[:1]
		caller := s.connectClientTo(seed)
		s.runOperation(caller, coordinator.KindPut, testName) // A store connects to every member.
		s.RunFor(100 * time.Millisecond)
		isDial := func(packet *network.Packet) bool { return !hasFrame(packet) && !packet.IsReply }
		dials := s.holdPackets(isFrom(caller.Address), isDial)
		syncs := s.holdPackets(isFrom(caller.Address), isTo(seed...), hasKind(wire.ExchangeDirectory.Kind))
		queries := s.holdPackets(isFrom(caller.Address), hasKind(wire.KindQuery))
		caller.timeout = 10 * time.Second
		get := caller.startOperation(coordinator.KindGet, testName)
		s.RunFor(2800 * time.Millisecond) // A sync times out after 2 s, and a connection after 3 s.
		if actual := len(dials.Packets); actual > 0 {
			s.t.Errorf("the client dialed %d times, expected 0", actual)
		}
		if actual := len(syncs.Packets); actual == 0 || actual > 4 {
			s.t.Errorf("the seed got %d syncs, expected 1 to 4: two in a row on each of its two connections", actual)
		}
		dials.Release()
		syncs.Release()
		queries.Release()
		s.expectResult(nil, get)
	})
}
