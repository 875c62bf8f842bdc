package simulation

import (
	"testing"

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
				s.readAllNames()
			})
		})
	}
}
