package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// twoOwners is a recovered group that serves the shards of an added group, of which it does not know.
type twoOwners struct {
	*schedule
	recovered, added []*machine
	partition        *network.Rule
	// names are in one of those shards. The added group has written the first.
	names []string
}

// runWithTwoOwners calls beforeRecovery between the loss of the disks and group recover.
func runWithTwoOwners(t *testing.T, beforeRecovery func(s *schedule), steps func(s *twoOwners)) {
	runOneSeed(t, 1, func(s *schedule) {
		split := &twoOwners{schedule: s, recovered: s.groups[0]}
		split.added = s.loseDisksThatKnowOfAddedGroup(func(added []*machine) {
			split.partition = s.holdPackets(isFrom(listAddresses(added)...), isTo(s.groups[0]...))
		})
		beforeRecovery(s)
		s.runCommand(newGroupRecover(getGroupID(split.recovered)))
		split.names = s.listNamesOfShard(s.getShard(s.listNamesOfGroup(split.added)[0]), 4)
		steps(split)
	})
}

// reconnect ends the partition, and returns once member has learned of a sweep.
func (s *twoOwners) reconnect(member *machine) {
	s.partition.Discard()
	s.waitUntil("the sweep to arrive", func() bool { return member.snapshot.Directory.GetHighestSweep() > 0 })
}

func (s *schedule) readAndRebalance() {
	s.readAllNames()
	s.runCommand(newRebalance())
	s.readAllNames()
}

func TestF80WritesSurviveRecoveryWithClocksBehindTheMove(t *testing.T) {
	setClocksBack := func(s *schedule) {
		applyToAll(func(m *machine) { m.setClockOffset(-time.Hour) }, s.groups[0]...)
	}
	runWithTwoOwners(t, setClocksBack, func(s *twoOwners) {
		s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
		s.reclaimInIsolation(s.recovered, s.names[2])
		s.reconnect(s.added[0])
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

func TestF80VoidedValuesAreNeverAbsent(t *testing.T) {
	for name, next := range map[string]func(s *twoOwners){
		"read": func(s *twoOwners) { s.readAllNames() },
		"move": func(s *twoOwners) { s.runCommand(newMove(s.getShard(s.names[0]), getGroupID(s.added))) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
				s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
				s.reclaimInIsolation(s.added, s.names[2])
				s.seeds = listAddresses(s.recovered)
				s.reconnect(s.recovered[0])
				next(s)
				s.RunFor(10 * time.Second)
				s.readAndRebalance()
			})
		})
	}
}

// Only A, B and C hold the value, and B and C are near their limit.
func TestF80VoidedValueSurvivesFurtherFaults(t *testing.T) {
	limitMemory := func(s *schedule) {
		for _, member := range s.groups[0][1:3] {
			member.limits.memoryBytes = 1
			member.restart()
		}
		s.RunFor(settleDuration)
	}
	for name, fault := range map[string]func(s *twoOwners){
		"two holders stop": func(s *twoOwners) {
			applyToAll((*machine).crash, s.recovered[:2]...)
			s.reconnect(s.recovered[2])
		},
		"a holder loses its disk": func(s *twoOwners) {
			s.recovered[0].damageDisk((*disk).Wipe)
			s.reconnect(s.recovered[2])
			s.recovered[0].start()
		},
		"a holder stops": func(s *twoOwners) {
			s.recovered[0].crash()
			s.reconnect(s.recovered[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoOwners(t, limitMemory, func(s *twoOwners) {
				s.reclaimAboveLaterWrite(func() {
					s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
				})
				fault(s)
				s.RunFor(10 * time.Second)
				s.readAllNames()
			})
		})
	}
}

// reclaimAboveLaterWrite runs write, whose stores D and E miss, and then a cycle of the added group. D and E repair
// nothing until the partition has ended.
func (s *twoOwners) reclaimAboveLaterWrite(write func()) {
	_, _, _, d, e := unpackMembers(s.recovered)
	hasSweep := func(*network.Packet) bool {
		return d.snapshot != nil && d.snapshot.Directory != nil && d.snapshot.Directory.GetHighestSweep() > 0
	}
	stores := s.holdPackets(hasKind(wire.KindStore), isTo(d, e))
	write()
	stores.Discard()
	isRepair := func(packet *network.Packet) bool { return s.byAddress[packet.Source].getState() == wire.StateServing }
	s.holdPackets(hasKind(wire.Transfer.Kind), negate(isReply), isFrom(d.address, e.address), isRepair, negate(hasSweep))
	s.reclaimInIsolation(s.added, s.names[2])
	s.seeds = listAddresses(s.recovered)
}

func TestF80CycleOfOneGroupUndoesNoDeleteOfTheOther(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		caller := s.connectClient()
		s.runOperation(caller, coordinator.KindPut, s.names[0])
		s.runOperation(caller, coordinator.KindDelete, s.names[0])
		s.reclaimInIsolation(s.added, s.names[2])
		s.reconnect(s.recovered[0])
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

// The recovered group moves the shard to a third group, whose owner register outranks that of the added group.
func TestF80MoveFromRecoveredGroupDropsNoWriteOfTheOwner(t *testing.T) {
	for name, reclaim := range map[string]func(s *twoOwners, third []*machine){
		"no cycle":                 func(*twoOwners, []*machine) {},
		"cycle of the added group": func(s *twoOwners, _ []*machine) { s.reclaimInIsolation(s.added, s.names[2]) },
		"cycle of the third group": func(s *twoOwners, third []*machine) { s.reclaimInIsolation(third, s.names[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
				third := s.addMachines(len(s.added))
				s.seeds = listAddresses(s.recovered)
				s.runCommand(newGroupAdd(third))
				s.runCommand(newMove(s.getShard(s.names[0]), getGroupID(third)))
				s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
				reclaim(s, third)
				s.partition.Discard()
				s.RunFor(gossipDuration)
				s.readAndRebalance()
			})
		})
	}
}

func TestF80SweepAfterTheMergeErasesNoValueOfTheOtherGroup(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
		finishCycle := s.scanInIsolation(s.added, s.names[2])
		s.partition.Discard()
		s.RunFor(10 * time.Second)
		s.runCommand(newMove(s.getShard(s.names[0]), getGroupID(s.added)))
		finishCycle()
		s.RunFor(10 * time.Second)
		s.readAllNames()
	})
}

// A client that was idle since the move passes on its target, and the owner register follows later.
func TestF80TargetOfTheMissedMoveDropsNoWrite(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
		shard := s.getShard(s.names[1])
		target := directory.NewTargetRegister(shard, s.added[0].snapshot.Directory.GetPlacement(shard).Owner)
		payload := wire.EncodeExchange(directory.New(s.versions.merged.Manifest).Merge([]directory.Register{target}),
			directory.Digests{}, 0)
		s.sendExchange(payload, s.recovered)
		s.partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

func TestF80WritesSurviveTheLossOfEveryRecoveredDiskInTurn(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.runOperation(s.connectClient(), coordinator.KindPut, s.names[1])
		for _, member := range s.recovered {
			restartWithDamage((*disk).Wipe, member)
			s.waitUntilServing(member)
		}
		s.partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

// moveThreeTimes adds a third group to the recovered one, and moves the shard to it, back, and to it again.
func (s *twoOwners) moveThreeTimes() (third []*machine) {
	third = s.addMachines(len(s.added))
	s.seeds = listAddresses(s.recovered)
	s.runCommand(newGroupAdd(third))
	for _, destination := range [][]*machine{third, s.recovered, third} {
		s.runCommand(newMove(s.getShard(s.names[0]), getGroupID(destination)))
	}
	return third
}

func TestF80ThreeMovesFromRecoveredGroupDropNoWriteOfTheOwner(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.moveThreeTimes()
		s.partition.Discard()
		s.RunFor(gossipDuration)
		s.readAndRebalance()
	})
}

func TestF80ThreeMovesAndACycleEraseNoWriteOfTheOwner(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.reclaimInIsolation(s.moveThreeTimes(), s.names[2])
		s.partition.Discard()
		s.RunFor(gossipDuration)
		s.readAllNames()
	})
}
