//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestF93RollbackWithBothOtherHoldersDownLosesNoWrite(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, _, c, _, _ := s.getMembers()
		s.loseWriteWithoutEvidence()
		a.crash()
		c.start()
		s.RunFor(3 * recovery.DefaultGracePeriod)
		s.waitUntil("the Get to end", s.connectClient().startOperation(coordinator.KindGet, testName).hasEnded)
	})
}

func TestF133CreateThatOutlastsACycleSucceeds(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.runOperation(caller, coordinator.KindDelete, testName)
		caller.timeout = time.Minute
		stores := s.holdPackets(isFrom(caller.Address), hasKind(wire.KindStore))
		create := caller.startOperation(coordinator.KindCreate, testName)
		s.reclaimTombstones()
		stores.Release()
		s.expectResult(nil, create)
	})
}

func TestF134PutAtSucceedsWithTwoWrongClocksAndTwoMembersDown(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, _, d, e := s.getMembers()
		caller := s.connectClient()
		applyToAll(func(m *machine) { m.setClockOffset(-wrongClockOffset) }, a, b)
		applyToAll((*machine).crash, d, e)
		s.expectResult(nil, caller.startTimestamped(coordinator.KindPutAt, testName, 0))
	})
}

// The originals are cut off from every node, as the former hosts of three moved volumes are.
func TestF81ClonesOfUnreachableMembersReceiveNoWrite(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.RunFor(heartbeatDuration)
		outgoing, incoming := s.holdPackets(isFrom(a.address, b.address, c.address)), s.holdPackets(isTo(a, b, c))
		clones := []*machine{s.startCopy(a, true), s.startCopy(b, true), s.startCopy(c, true)}
		s.RunFor(15 * time.Second)
		s.seeds = listAddresses([]*machine{d, e})
		writer := s.connectClient()
		applyToAll((*machine).crash, d, e)
		s.waitUntil("the Put to end", writer.startOperation(coordinator.KindPut, testName).hasEnded)
		applyToAll((*machine).decommission, clones...)
		outgoing.Discard()
		incoming.Discard()
		s.seeds = listAddresses(s.groups[0])
		s.readAllNames()
	})
}

// E has missed one version of every record, so each range of its table differs.
func TestF157ComparisonWithSlowMemberEndsWithinTwoGracePeriods(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		caller, names := s.connectClient(), listNames("driver", 3000)
		s.requireSuccess(caller, newOperations(coordinator.KindPut, names))
		stores := s.holdPackets(isTo(e), hasKind(wire.KindStore))
		s.requireSuccess(caller, newOperations(coordinator.KindPut, names))
		stores.Discard()
		s.limitBandwidth(30_000, isTo(e))
		applyToAll((*machine).restart, a, b, d)
		s.expectRestartWithin(c, 2*recovery.DefaultGracePeriod)
	})
}
