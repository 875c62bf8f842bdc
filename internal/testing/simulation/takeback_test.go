package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// R12: one removal returns a shard to its draining owner, and is delayed until another removal has finished.
func TestF101DelayedReturnOfAShardLeavesNoRemovedOwner(t *testing.T) {
	delayedSteps := map[string]func(source []*machine) packetFilter{
		"before target": func(source []*machine) packetFilter {
			return carriesMatchingRegister(func(entry directory.Register) bool {
				return entry.Key.Kind == directory.KindTarget && entry.Key.Group == getGroupID(source)
			})
		},
		"before chunk": func(source []*machine) packetFilter {
			return func(packet *network.Packet) bool {
				return hasKind(wire.Move.Kind)(packet) && isTo(source...)(packet)
			}
		},
		"before owner": func([]*machine) packetFilter { return carriesRegister(directory.KindOwner) },
	}
	for name, newFilter := range delayedSteps {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 2, func(s *schedule) {
				source, destination := s.groups[0], s.groups[1]
				for shard := range s.config.shardCount {
					s.fillShard(s.connectClient(), shard, 2)
				}
				setMemoryLimit := func(limitBytes int64) {
					for _, member := range destination {
						member.limits.memoryBytes = limitBytes
						member.restart()
						s.waitUntilServing(member)
					}
				}
				first, resume := s.pauseCommandAt(s.newGroupRemove(getGroupID(source)),
					carriesRegister(directory.KindTarget))
				setMemoryLimit(1)
				held := s.holdPackets(isFrom(first.Address), newFilter(source))
				resume()
				s.waitForPacket(held)
				s.RunFor(settleDuration)
				first.Pause()

				setMemoryLimit(0)
				second, resumeSecond := s.pauseCommandAt(s.newGroupRemove(getGroupID(source)),
					carriesMatchingRegister(func(entry directory.Register) bool {
						return entry == directory.NewGroupRegister(getGroupID(source), directory.GroupRemoved)
					}))
				s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.recorder.names))
				held.Release()
				first.Resume()
				s.RunFor(10 * settleDuration)
				first.Crash()
				resumeSecond()
				s.finishCommand(second)
				for shard := range s.config.shardCount {
					if placement := s.versions.merged.GetPlacement(shard); placement.Contains(getGroupID(source)) {
						s.t.Errorf("shard %d has the groups %v, expected none that is removed", shard, placement.Groups)
					}
				}
				s.readAllNames()
			})
		})
	}
}

// One member refuses the chunk, and the others store it slowly in their reserve.
func TestF101OneSmallMemberDoesNotCancelAMoveIntoTheReserve(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MaxMemoryBytes = 128 << 10
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(2)
		writer, source, destination := s.connectClient(), s.groups[0], s.groups[1]
		for shard := range config.shardCount {
			s.fillShard(writer, shard, 1)
		}
		removal, resume := s.pauseCommandAt(s.newGroupRemove(getGroupID(source)), carriesRegister(directory.KindTarget))
		names := s.listNamesOfShard(config.shardCount-1, maxFillNameCount)
		s.fillUntilFull(writer, func(index int) string { return names[index] })
		destination[0].limits.memoryBytes = 1
		destination[0].restart()
		s.waitUntilServing(destination[0])
		chunks := s.holdPackets(hasKind(wire.Move.Kind), isTo(destination[1:]...))
		resume()
		s.waitForPacket(chunks)
		s.RunFor(time.Second)
		chunks.Release()
		s.finishCommand(removal)
		s.readAllNames()
	})
}
