package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// commandSetups prepare a cluster and return the procedure to run on it.
var commandSetups = map[string]func(s *schedule) procedure{
	"init": func(s *schedule) procedure { return newInit(s.addMachines(quorum.MemberCount), s.config) },
	"replace": func(s *schedule) procedure {
		s.formClusterWithData(1)
		s.machines[0].decommission()
		_, replace := s.newReplace(s.machines[0])
		return replace
	},
	"group recover": func(s *schedule) procedure {
		s.formClusterWithData(1)
		a, b, c, _, _ := s.getMembers()
		a.decommission()
		b.damageDisk((*disk).Wipe)
		c.damageDisk((*disk).ReplaceWithCopy)
		applyToAll((*machine).start, b, c)
		return newGroupRecover(a.target.Group, s.addReplacement(a))
	},
	"group add": func(s *schedule) procedure {
		s.formClusterWithData(1)
		return newGroupAdd(s.addMachines(quorum.MemberCount))
	},
	"group remove": func(s *schedule) procedure {
		s.formClusterWithData(2)
		return s.newGroupRemove(getGroupID(s.groups[0]))
	},
	"rebalance": func(s *schedule) procedure {
		s.formClusterWithData(2)
		s.runCommand(newMove(0, getGroupID(s.groups[1])))
		return newRebalance()
	},
}

func (s *schedule) formClusterWithData(groupCount int) {
	s.formCluster(groupCount)
	s.checkEveryShardIsAvailable()
	s.RunFor(settleDuration)
}

func (s *schedule) checkEveryShardIsAvailable() {
	s.t.Helper()
	caller := s.connectClient()
	caller.timeout = livenessTimeout / 2
	for _, kind := range []coordinator.Kind{coordinator.KindGet, coordinator.KindLookup, coordinator.KindPut} {
		s.requireSuccess(caller, newOperations(kind, s.listNamePerShard()))
	}
}

// runForEachCommand calls test with a function that runs steps on a new cluster that is prepared for one procedure.
func runForEachCommand(t *testing.T, test func(t *testing.T, runSteps func(seed uint64, steps func(*schedule, procedure)))) {
	config := newTestConfig()
	config.shardCount = 2
	for name, prepare := range commandSetups {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, func(seed uint64, steps func(*schedule, procedure)) {
				runSeed(t, seed, config, func(s *schedule) {
					requested := prepare(s)
					s.RunFor(settleDuration)
					steps(s, requested)
					s.runCommand(requested)
					s.checkEveryShardIsAvailable()
				})
			})
		})
	}
}

// A step is one frame that the command sends.
func TestF23CommandKilledAtEveryStepFinishesWhenRepeated(t *testing.T) {
	runForEachCommand(t, func(t *testing.T, runSteps func(uint64, func(*schedule, procedure))) {
		for stepCount, isInterrupted := 1, true; isInterrupted && !t.Failed(); stepCount++ {
			isInterrupted = false
			runSteps(0, func(s *schedule, requested procedure) {
				wasAvailable := s.groups != nil && areServing(s.groups[0][1:3]...)
				killed, frameCount := s.startCommand(requested), 0
				excess := s.holdPackets(isFrom(killed.Address), hasFrame, func(*network.Packet) bool {
					frameCount++
					return frameCount > stepCount
				})
				s.waitUntil("the step", func() bool { return len(excess.Packets) > 0 || killed.hasReturned })
				isInterrupted = !killed.hasReturned
				if killed.Crash(); wasAvailable {
					s.checkEveryShardIsAvailable()
				}
			})
		}
	})
}

func TestF23ConcurrentCommandsReturn(t *testing.T) {
	runForEachCommand(t, func(_ *testing.T, runSteps func(uint64, func(*schedule, procedure))) {
		for seed := range uint64(scheduleSeedCount) {
			runSteps(seed, func(s *schedule, requested procedure) {
				first := s.startCommand(requested)
				s.RunFor(s.DrawDuration(time.Microsecond, settleDuration))
				second := s.startCommand(requested)
				s.waitUntil("both commands", func() bool { return first.hasReturned && second.hasReturned })
				if first.err != nil && second.err != nil {
					s.t.Errorf("commands returned %v and %v, expected at least one success", first.err, second.err)
				}
			})
		}
	})
}

func TestF23MoveDelayedUntilItsDestinationIsRemovedLeavesShardAvailable(t *testing.T) {
	for name, delayedKind := range map[string]directory.Kind{"before target": directory.KindTarget, "before owner": directory.KindOwner} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 2, func(s *schedule) {
				shard, groups := s.listGroupsFromOwner()
				s.checkEveryShardIsAvailable()
				move, resume := s.pauseCommandAt(newMove(shard, getGroupID(groups[1])), carriesRegister(delayedKind))
				s.runCommand(s.newGroupRemove(getGroupID(groups[1])))
				resume()
				s.waitUntil("the move to return", move.IsTerminated)
				s.checkEveryShardIsAvailable()
			})
		})
	}
}

func TestF23DrainingGroupRefusesDelayedMove(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		removed := getGroupID(groups[1])
		s.checkEveryShardIsAvailable()
		move, resumeMove := s.pauseCommandAt(newMove(shard, removed), carriesRegister(directory.KindTarget))
		removal, resumeRemoval := s.pauseCommandAt(s.newGroupRemove(removed), carriesMatchingRegister(func(entry directory.Register) bool {
			return entry == directory.NewGroupRegister(removed, directory.GroupRemoved)
		}))
		resumeMove()
		s.waitUntil("the move to return", move.IsTerminated)
		resumeRemoval()
		s.finishCommand(removal)
		s.checkEveryShardIsAvailable()
	})
}

func TestF23CompetingMovesFailWhenTheOwnerHasNoQuorum(t *testing.T) {
	runSchedule(t, 3, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		var moves []*command
		var heldReads []*network.Rule
		for _, destination := range groups[1:] {
			move := s.startCommand(newMove(shard, getGroupID(destination)))
			reads := s.holdPackets(isFrom(move.Address), hasKind(wire.Transfer.Kind))
			s.waitForPacket(reads)
			moves, heldReads = append(moves, move), append(heldReads, reads)
		}
		applyToAll((*machine).crash, groups[0][:quorum.Size]...)
		for _, reads := range heldReads {
			reads.Release()
		}
		s.RunFor(2 * admin.DefaultTimeout)
		for _, move := range moves {
			if !errors.Is(move.err, register.ErrUnavailable) {
				s.t.Errorf("%s: hasReturned=%t error=%v, expected %v", move.procedure.description, move.hasReturned, move.err, register.ErrUnavailable)
			}
		}
	})
}

func TestF23CompetingSlowMovesFinish(t *testing.T) {
	runSchedule(t, 3, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamesOfShard(shard, 20)))
		options := admin.MoveOptions{ChunkBytes: 1, BytesPerSecond: 500} // One copy of the shard takes about 2 s.
		var moves []*command
		for _, destination := range groups[1:] {
			moves = append(moves, s.startCommand(procedure{"slow move", func(client *admin.Client) error {
				return discardResult(client.MoveShards(context.Background(), shard, shard, getGroupID(destination), options))
			}}))
		}
		for _, move := range moves {
			s.finishCommand(move)
		}
		s.readAllNames()
	})
}

func TestF23DelayedGroupAddFormsNoSecondGroup(t *testing.T) {
	for name, appliedCount := range map[string]int{"before the first join": 0, "after the first join": 1} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				founders := s.addMachines(quorum.MemberCount)
				var joinOrder []*machine
				delayed, resume := s.pauseCommandAt(newGroupAdd(founders), func(packet *network.Packet) bool {
					if !hasKind(wire.Join.Kind)(packet) {
						return false
					}
					joinOrder = append(joinOrder, s.byAddress[packet.Destination])
					return len(joinOrder) > appliedCount
				})
				wipeAndRestart := func(victim *machine) {
					victim.damageDisk((*disk).Wipe)
					victim.start()
				}
				// The first wipe changes a node ID, and so the group. The second leaves a node that remembers neither group.
				wipeAndRestart(joinOrder[0])
				s.runCommand(newGroupAdd(founders))
				invitations := s.holdPackets(isFrom(listAddresses(founders)...), isTo(joinOrder[appliedCount]))
				wipeAndRestart(joinOrder[appliedCount])
				resume()
				s.waitUntil("the delayed command to return", delayed.IsTerminated)
				invitations.Release()
				s.waitUntilServing(founders...)
			})
		})
	}
}

func TestClientFindsTheOnlyRemainingSeed(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.seeds = append(s.seeds, formatMachineAddress(len(s.machines)))
		for index := range 50 {
			s.seeds = append(s.seeds, formatMachineAddress(100+index)) // These never exist.
		}
		stale := s.connectClient()
		s.runCommand(newGroupAdd(s.addMachines(quorum.MemberCount)))
		s.runCommand(s.newGroupRemove(getGroupID(s.groups[0])))
		applyToAll((*machine).decommission, s.groups[0]...)
		s.runOperation(stale, coordinator.KindPut, testName)
	})
}
