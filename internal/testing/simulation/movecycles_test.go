package simulation

import (
	"errors"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// storesChunkFrom matches the stores of a move whose chunk starts at a hash for which matches is true.
func storesChunkFrom(matches func(firstHash uint64) bool) packetFilter {
	return func(packet *network.Packet) bool {
		if packet.IsReply || getFrameKind(packet) != wire.Move.Kind {
			return false
		}
		_, body, _ := wire.ParseRequest(packet.Frame)
		request, _, _ := wire.ParseControl[wire.MoveRequest](body)
		return matches(request.Hashes.First)
	}
}

var (
	storesFirstChunk = storesChunkFrom(func(firstHash uint64) bool { return firstHash == 0 })
	storesLaterChunk = storesChunkFrom(func(firstHash uint64) bool { return firstHash > 0 })
)

// finishWithoutRestart resumes a move of shard 0, which must succeed and not copy its first chunk again.
func (s *schedule) finishWithoutRestart(move *command, resume func()) {
	s.t.Helper()
	repeated := s.holdPackets(storesFirstChunk, isTo(s.groups[1]...))
	resume()
	s.waitUntil("the move to end", func() bool { return move.hasReturned || len(repeated.Packets) > 0 })
	if len(repeated.Packets) > 0 {
		s.t.Fatal("the move restarted its copy, expected it to continue")
	}
	if move.err != nil {
		s.t.Fatalf("the move returned %v, expected nil", move.err)
	}
}

// R11: the cycle voids the records of the chunks that are stored or in flight, and the move copies none of the former
// again. Random members miss the writes and the write-backs that mark the values.
func TestF67CycleBetweenChunksLosesNoValueAndRestoresNoDeletedName(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		const nameCount = 24
		writer, names, destination := s.connectClient(), s.listNamesOfShard(0, nameCount), s.groups[1]
		s.fillShard(writer, 0, nameCount)
		s.runOperation(writer, coordinator.KindDelete, names[0])
		move, resume := s.pauseCommandAt(newMove(0, getGroupID(destination)), func(packet *network.Packet) bool {
			return storesLaterChunk(packet) && destination[0].node.Status().RecordCount >= nameCount/3
		})
		for _, members := range s.groups {
			indexes := s.Random.Perm(len(members))
			s.holdPackets(hasKind(wire.KindStore), isTo(members[indexes[0]], members[indexes[1]]))
		}
		s.holdTransferRequests(s.machines...) // Repair would deliver the missed stores.
		kinds := []coordinator.Kind{coordinator.KindPut, coordinator.KindDelete, coordinator.KindCreate}
		for _, name := range names[1 : nameCount/2] {
			s.runOperation(writer, kinds[s.Random.IntN(len(kinds))], name)
		}
		s.reclaimTombstones()
		s.finishWithoutRestart(move, resume)
		applyToAll((*machine).crash, s.groups[0]...)
		s.readAllNames()
	})
}

// A full target makes the shard refuse new names until the move is canceled, so a cycle must not restart that copy.
// No scan of the cycle sees the target, because its write-backs would copy the records and leave nothing to refuse.
func TestF67CycleDoesNotDelayTheCancellationOfAMoveToAFullGroup(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MaxMemoryBytes = 128 << 10
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(2)
		writer, source, destination := s.connectClient(), s.groups[0], s.groups[1]
		s.fillShard(writer, 0, 24)
		s.runOperation(writer, coordinator.KindDelete, s.listNamesOfShard(0, 1)[0])
		s.RunFor(2 * testTombstoneAge)
		reclaim, resumeReclaim := s.pauseCommandAt(
			s.newReclaim(admin.ReclaimOptions{MinAge: testTombstoneAge}), carriesRegister(directory.KindFloor))
		move, resume := s.pauseCommandAt(newMove(0, getGroupID(destination)), storesLaterChunk)
		resumeReclaim()
		s.waitUntil("the floor to rise", func() bool { return s.versions.merged.GetPlacement(0).Floor > 0 })
		s.RunFor(settleDuration)
		reclaim.Crash()
		names := s.listNamesOfShard(config.shardCount-1, maxFillNameCount)
		s.fillUntilFull(writer, func(index int) string { return names[index] })

		repeated := s.holdPackets(storesFirstChunk, isTo(destination...))
		resume()
		s.waitUntil("the move to end", func() bool { return move.hasReturned || len(repeated.Packets) > 0 })
		if !errors.Is(move.err, register.ErrNoSpace) {
			s.t.Fatalf("move = %v after %d repeated stores, expected ErrNoSpace", move.err, len(repeated.Packets))
		}
		expected := []directory.GroupID{getGroupID(source)}
		if actual := s.versions.merged.GetPlacement(0).Groups; !slices.Equal(actual, expected) {
			s.t.Fatalf("groups of shard 0 = %v, expected %v", actual, expected)
		}
		s.readAllNames()
	})
}
