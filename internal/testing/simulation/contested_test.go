package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// isDiskRead matches a request for the records of a disk, void ones included.
func isDiskRead(packet *network.Packet) bool {
	if getFrameKind(packet) != wire.Transfer.Kind || packet.IsReply {
		return false
	}
	request, _, err := wire.ParseControl[wire.TransferRequest](packet.Frame[wire.RequestHeaderBytes:])
	return err == nil && request.IncludesVoid
}

// The removal of the added group is interrupted, and the recovered group moves the shard to a third one.
func TestF80DrainingOwnerDropsNoWrite(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		var partition *network.Rule
		added := s.loseDisksThatKnowOfAddedGroup(func(added []*machine) {
			chunks := s.holdPackets(hasKind(wire.Move.Kind))
			removal := s.startCommand(s.newGroupRemove(getGroupID(added)))
			s.waitForPacket(chunks)
			removal.Crash()
			chunks.Discard()
			partition = s.holdPackets(isFrom(listAddresses(added)...), isTo(s.groups[0]...))
		})
		s.runCommand(newGroupRecover(getGroupID(s.groups[0])))
		split := &twoOwners{schedule: s, recovered: s.groups[0], added: added, names: s.listNamesOfGroup(added)}
		split.moveThreeTimes()
		partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAllNames()
		s.runCommand(s.newGroupRemove(getGroupID(added)))
		s.readAllNames()
	})
}

// A learns of the sweep at the end of a restart, while its peers still acknowledge writes below that sweep.
func TestF80CreateDuringTheMarkingOfOneMemberSurvives(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		a, b, c, d, e := unpackMembers(s.recovered)
		caller := s.connectClient()
		s.reclaimInIsolation(s.added, s.names[2])
		s.seeds = listAddresses(s.recovered)
		transfers := s.holdPackets(isFrom(a.address), isTo(d, e), hasKind(wire.Transfer.Kind), negate(isReply))
		a.restart()
		s.waitForPacket(transfers)
		s.RunFor(settleDuration)

		exchanges := s.holdPackets(isFrom(a.address, d.address), isTo(b, c, e), hasKind(wire.ExchangeDirectory.Kind))
		s.holdPackets(isFrom(caller.Address), isTo(a, d))
		s.sendExchange(wire.EncodeExchange(s.added[0].snapshot.Directory, directory.Digests{}, 0), []*machine{a})
		statuses := s.holdPackets(isFrom(a.address), hasKind(wire.GetStatus.Kind), negate(isReply))
		transfers.Release()
		s.waitForPacket(statuses)
		statuses.Release()
		s.RunFor(settleDuration)
		s.runOperation(caller, coordinator.KindCreate, s.names[1])

		reads := s.holdPackets(negate(isFrom(a.address)), isDiskRead)
		exchanges.Release()
		s.waitUntilServing(a)
		reads.Release()
		s.partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAllNames()
	})
}

func TestF80VoidedValueSurvivesTwoPausedHolders(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.reclaimAboveLaterWrite(func() { s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1]) })
		applyToAll(outages["paused"].begin, s.recovered[:2]...)
		s.reconnect(s.recovered[2])
		s.RunFor(6 * time.Second)
		s.readAllNames()
		applyToAll(outages["paused"].end, s.recovered[:2]...)
		applyToAll((*machine).crash, s.recovered[2])
		s.readAllNames()
		s.RunFor(10 * time.Second)
		s.readAllNames()
	})
}

// The disks of A, B and C roll back to a state after the cycle, which D and E have missed.
func TestF196RolledBackDisksThatRestartBringNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		caller := s.connectClient()
		s.runOperation(caller, coordinator.KindPut, deletedName)
		s.RunFor(settleDuration)
		applyToAll((*machine).crash, d, e)
		s.runOperation(caller, coordinator.KindDelete, deletedName)
		s.reclaimTombstones()
		s.RunFor(heartbeatDuration)
		saveImages(a, b, c)
		s.runOperation(caller, coordinator.KindDelete, testName)
		s.RunFor(heartbeatDuration)
		restartWithDamage((*disk).restoreImage, a, b)
		s.waitUntil("A and B to detect the rollback", func() bool {
			return a.snapshot != nil && !a.snapshot.IsTrusted && b.snapshot != nil && !b.snapshot.IsTrusted
		})
		restartWithDamage((*disk).restoreCopy, c)
		applyToAll((*machine).restart, a, b)
		applyToAll((*machine).start, d, e)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(a.target.Group))
		s.readAllNames()
	})
}
