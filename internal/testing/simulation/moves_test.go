package simulation

import (
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// listGroupsFromOwner returns the shard of testName and the founders of each group, those of its owner first.
func (s *schedule) listGroupsFromOwner() (shard int, groups [][]*machine) {
	shard = s.getShard(testName)
	owner := s.versions.merged.GetPlacement(shard).Owner.Group
	ownerIndex := slices.IndexFunc(s.groups, func(members []*machine) bool { return getGroupID(members) == owner })
	return shard, slices.Concat(s.groups[ownerIndex:], s.groups[:ownerIndex])
}

// carriesRegister matches the directory exchanges that would store a register of kind.
func carriesRegister(kind directory.Kind) packetFilter {
	return carriesMatchingRegister(func(entry directory.Register) bool { return entry.Key.Kind == kind })
}

func carriesMatchingRegister(matches func(directory.Register) bool) packetFilter {
	return func(packet *network.Packet) bool {
		if packet.IsReply || getFrameKind(packet) != wire.ExchangeDirectory.Kind {
			return false
		}
		_, body, _ := wire.ParseRequest(packet.Frame)
		_, payload, _ := wire.ParseControl[wire.Empty](body)
		_, registers, _ := wire.ParseExchange(payload)
		return slices.ContainsFunc(registers, matches)
	}
}

// pauseCommandAt starts a procedure and pauses it at its first matching packet. It returns the function that resumes it.
func (s *schedule) pauseCommandAt(requested procedure, matches packetFilter) (paused *command, resume func()) {
	s.t.Helper()
	paused = s.startCommand(requested)
	held := s.holdPackets(isFrom(paused.Address), matches)
	s.waitForPacket(held)
	s.RunFor(settleDuration)
	paused.Pause()
	return paused, func() {
		held.Release()
		paused.Resume()
	}
}

func TestF21DelayedStoreReachesNewGroupBeforeAcknowledgement(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		writer := s.connectClient()
		s.runOperation(writer, coordinator.KindPut, testName)
		put, stores := s.storeOnlyAt(writer)
		move, resume := s.pauseCommandAt(newMove(shard, getGroupID(groups[1])), carriesRegister(directory.KindOwner))

		s.holdPackets(isFrom(writer.Address), isTo(groups[0][3:]...))
		toNewGroup := s.holdPackets(isFrom(writer.Address), isTo(groups[1]...))
		stores.Release()
		if s.RunFor(10 * settleDuration); put.hasEnded() {
			s.t.Errorf("%v has ended without reaching the new group", put)
		}
		toNewGroup.Release()
		s.expectResult(nil, put)
		resume()
		s.finishCommand(move)
		s.readAllNames()
	})
}

func TestF21PlacementIsCheckedWhenStoreCommits(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		a, b, c, d, e := unpackMembers(groups[0])
		writer := s.connectClient()
		s.runOperation(writer, coordinator.KindPut, testName)
		s.holdPackets(isFrom(writer.Address), isTo(d, e))
		put, storeAtC := s.storeOnlyAt(writer, a, b)

		// C admits the store while the commit of the target is in progress, and commits it after the move has read.
		c.disk.stall()
		move := s.startCommand(newMove(shard, getGroupID(groups[1])))
		s.holdPackets(isFrom(move.Address), isTo(a, b))
		s.waitUntil("C to sync the target", func() bool { return len(c.disk.stalledSyncs) > 0 })
		storeAtC.Release()
		s.RunFor(settleDuration)
		hasTarget := func() bool { return len(c.node.Snapshot().Directory.GetPlacement(shard).Targets) > 0 }
		for !hasTarget() {
			c.disk.resume()
			c.disk.stall()
			s.waitUntil("C's next sync", func() bool { return hasTarget() || len(c.disk.stalledSyncs) > 0 })
		}
		s.waitUntil("the new owner", func() bool { return s.versions.merged.GetPlacement(shard).Owner.Group == getGroupID(groups[1]) })
		c.disk.resume()

		s.expectResult(nil, put)
		s.finishCommand(move)
		s.readAllNames()
	})
}

func TestDelayedStoreLeavesNoRecordAtFormerOwner(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		put, stores := s.storeOnlyAt(s.connectClient())
		s.runCommand(newMove(shard, getGroupID(groups[1])))
		stores.Release()
		s.expectResult(nil, put)
		s.checkReplicasConverge()
	})
}

// fillShard writes nameCount names of shard.
func (s *schedule) fillShard(writer *client, shard, nameCount int) {
	s.requireSuccess(writer, newOperations(coordinator.KindPut, s.listNamesOfShard(shard, nameCount)))
}

func TestF22TargetMemberWipedBetweenChunksLosesNoRecord(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		const nameCount = 8
		shard, groups := s.listGroupsFromOwner()
		a, b, c, d, e := unpackMembers(groups[1])
		s.fillShard(s.connectClient(), shard, nameCount)
		s.holdPackets(hasKind(wire.Move.Kind), isTo(d, e))
		s.holdPackets(hasKind(wire.Transfer.Kind), isFrom(d.address, e.address), negate(isReply))
		move, resume := s.pauseCommandAt(newMove(shard, getGroupID(groups[1])), func(*network.Packet) bool {
			// One commit can hold several chunks, so the count may skip any one value.
			return c.node != nil && c.node.Status().RecordCount >= nameCount/2 && c.node.Status().RecordCount < nameCount
		})
		c.damageDisk((*disk).Wipe)
		c.start()
		resume()
		s.finishCommand(move)
		applyToAll((*machine).crash, a, b)
		s.readAllNames()
	})
}

func TestF22ShardMovedAwayAndBackLosesNoRecord(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		writer := s.connectClient()
		s.fillShard(writer, shard, 8)

		// Two members of the first owner learn of each move late.
		late := s.holdPackets(isTo(groups[0][3:]...), carriesRegister(directory.KindOwner))
		s.runCommand(newMove(shard, getGroupID(groups[1])))
		s.fillShard(writer, shard, 4)
		s.runCommand(newMove(shard, getGroupID(groups[0])))
		late.Release()
		s.RunFor(settleDuration)

		applyToAll((*machine).losePower, s.machines...)
		applyToAll((*machine).start, groups[0][2:]...)
		s.waitUntilServing(groups[0][2:]...)
		s.readAllNames()
	})
}

func TestMoveReadsEveryTarget(t *testing.T) {
	runSchedule(t, 3, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		first, resumeFirst := s.pauseCommandAt(newMove(shard, getGroupID(groups[1])), carriesRegister(directory.KindOwner))
		s.holdPackets(isFrom(first.Address), negate(isTo(groups[1]...)))

		// The second move is planned while the first destination is a target. That then becomes the owner and accepts
		// a write, of which the first owner learns nothing.
		second, resumeSecond := s.pauseCommandAt(newMove(shard, getGroupID(groups[2])), hasKind(wire.Transfer.Kind))
		resumeFirst()
		s.RunFor(settleDuration)
		s.runOperation(s.connectClientTo(groups[1]), coordinator.KindPut, testName)

		resumeSecond()
		s.finishCommand(second)
		s.runOperation(s.connectClientTo(groups[2]), coordinator.KindGet, testName)
	})
}

// connectClientTo returns a client whose only seeds are members.
func (s *schedule) connectClientTo(members []*machine) *client {
	s.t.Helper()
	defer func(seeds []string) { s.seeds = seeds }(s.seeds)
	s.seeds = listAddresses(members)
	return s.connectClient()
}

func TestGetOfNameDeletedDuringMoveReturnsNoValue(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		s.pauseCommandAt(newMove(shard, getGroupID(groups[1])), hasKind(wire.Move.Kind))
		writer, reader := s.connectClient(), s.connectClient()
		s.runOperation(writer, coordinator.KindPut, testName)
		secondQuery := s.holdPackets(isFrom(reader.Address), isTo(groups[1]...), hasKind(wire.KindQuery))
		read := reader.startOperation(coordinator.KindGet, testName)
		s.waitForPacket(secondQuery)
		s.runOperation(writer, coordinator.KindDelete, testName)
		s.runCommand(newMove(shard, getGroupID(groups[1])))
		secondQuery.Release()
		s.expectResult(nil, read)
	})
}

func TestRecoveringMemberLearnsPlacementOfDroppedShard(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		a, b, c, d, e := unpackMembers(groups[0])
		reader := s.connectClient()
		reader.timeout = livenessTimeout / 2
		s.holdPackets(isFrom(d.address, e.address), hasKind(wire.Transfer.Kind), negate(isReply))
		put := s.runThrough(s.connectClient(), coordinator.KindPut, a, b, c)

		// A has read the old placement from its peers, and is about to read their records.
		a.damageDisk((*disk).Wipe)
		transfers := s.holdPackets(isFrom(a.address), hasKind(wire.Transfer.Kind))
		a.start()
		s.waitForPacket(transfers)

		// D and E answer the query under the old placement. The shard then moves, and B and C drop it.
		rules := []*network.Rule{
			s.holdPackets(isFrom(reader.Address), isTo(b, c)),
			s.holdPackets(isFrom(reader.Address), hasKind(wire.ExchangeDirectory.Kind)),
			s.holdPackets(isTo(a), hasKind(wire.ExchangeDirectory.Kind), negate(isReply)),
		}
		read := reader.startOperation(coordinator.KindGet, testName)
		s.RunFor(settleDuration)
		move := s.startCommand(newMove(shard, getGroupID(groups[1])))
		s.holdPackets(isFrom(move.Address), isTo(e))
		s.finishCommand(move)

		transfers.Release()
		s.waitUntilServing(a)
		s.RunFor(10 * settleDuration)
		for _, rule := range rules {
			rule.Release()
		}
		s.expectValue(read, put)
	})
}
