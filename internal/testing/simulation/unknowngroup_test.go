package simulation

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// loseDisksThatKnowOfAddedGroup leaves the first group with two disks from before a group add, and returns the added
// members. Clients and commands know only the first group.
func (s *schedule) loseDisksThatKnowOfAddedGroup(beforeRestart func(added []*machine)) []*machine {
	a, b, c, d, e := s.getMembers()
	applyToAll((*machine).crash, d, e)
	added := s.addMachines(len(s.groups[0]))
	s.runCommand(newGroupAdd(added))
	s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamesOfGroup(added)))
	s.RunFor(gossipDuration)
	s.seeds = listAddresses(s.groups[0])
	beforeRestart(added)
	restartWithDamage((*disk).Wipe, a, b, c)
	applyToAll((*machine).start, d, e)
	s.RunFor(10 * settleDuration)
	return added
}

// listNamesOfGroup returns one name of each shard that the group of members owns.
func (s *schedule) listNamesOfGroup(members []*machine) []string {
	return slices.DeleteFunc(s.listNamePerShard(), func(name string) bool {
		return s.versions.merged.GetPlacement(s.getShard(name)).Owner.Group != getGroupID(members)
	})
}

func TestF80RecoveryLearnsOfUnknownGroup(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.loseDisksThatKnowOfAddedGroup(func([]*machine) {})
		s.runCommand(newGroupRecover(getGroupID(s.groups[0])))
		s.readAllNames()
	})
}

func TestRecoveryNeedsThreeMembersOfEveryGroup(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		applyToAll((*machine).crash, d, e)
		s.runCommand(newMove(0, getGroupID(s.groups[1])))
		s.runOperation(s.connectClient(), coordinator.KindPut, s.listNamesOfShard(0, 1)[0])
		applyToAll((*machine).crash, s.groups[1][quorum.Size-1:]...)
		restartWithDamage((*disk).Wipe, a, b, c)
		applyToAll((*machine).start, d, e)
		s.RunFor(time.Second)
		recoverGroup := newGroupRecover(a.target.Group)
		if err := s.runFailingCommand(recoverGroup); !errors.Is(err, register.ErrUnavailable) {
			s.t.Fatalf("group recover with two members of the other group = %v, expected %v", err, register.ErrUnavailable)
		}
		applyToAll((*machine).start, s.groups[1][:quorum.Size]...)
		s.RunFor(10 * settleDuration)
		s.runCommand(recoverGroup)
		applyToAll((*machine).start, s.groups[1]...)
		s.waitUntilServing(s.machines...)
		s.readAllNames()
	})
}

// unknownGroup is a cluster that was rebuilt without an added group, which goes on serving in the predecessor.
type unknownGroup struct {
	*schedule
	recovered, added []*machine
	partition        *network.Rule
	// names are in a shard that both serve. The added group has written the first.
	names []string
}

// runWithUnknownGroup calls beforeLoss, unless it is nil, before the first group loses its disks.
func runWithUnknownGroup(t *testing.T, beforeLoss func(s *unknownGroup), steps func(s *unknownGroup)) {
	runOneSeed(t, 1, func(s *schedule) {
		split := &unknownGroup{schedule: s, recovered: s.groups[0]}
		s.loseDisksThatKnowOfAddedGroup(func(added []*machine) {
			split.added, split.names = added, s.listNamesOfShard(s.getShard(s.listNamesOfGroup(added)[0]), 4)
			if beforeLoss != nil {
				beforeLoss(split)
			}
			split.partition = s.holdPackets(isFrom(listAddresses(added)...), isTo(s.groups[0]...))
		})
		s.runCommand(newGroupRecover(getGroupID(split.recovered)))
		steps(split)
	})
}

// reconcile ends the partition, and follows the documented procedure for a group that a rebuild has left behind.
func (s *unknownGroup) reconcile() {
	s.t.Helper()
	s.partition.Discard()
	s.restoreFromSalvage(s.added, s.recovered)
}

// Only one member reaches the successor. The other four would keep a quorum in the predecessor.
func TestSealedMemberTellsItsGroupOfTheSuccessor(t *testing.T) {
	runWithUnknownGroup(t, nil, func(s *unknownGroup) {
		first, others := s.added[0], s.added[1:]
		s.holdPackets(isFrom(listAddresses(others)...), isTo(s.recovered...))
		s.partition.Discard()
		s.pollUntil(gossipDuration, first.isSealed)
		s.RunFor(10 * time.Second) // That covers two heartbeats of an idle group.
		if slices.ContainsFunc(s.added, negateMachine((*machine).isSealed)) {
			s.t.Fatalf("a member is not sealed, expected the seal to spread by heartbeats; nodes:%s", s.describeMachines())
		}
		s.restoreFromSalvage(s.added, s.recovered)
		s.readAllNames()
	})
}

// salvageRecords returns the values that the salvage command finds through seeds.
func (s *schedule) salvageRecords(seeds []*machine) map[string][]byte {
	s.t.Helper()
	defer func(previous []string) { s.seeds = previous }(s.seeds)
	s.seeds = listAddresses(seeds)
	values := make(map[string][]byte)
	s.runCommand(procedure{"salvage", func(client *admin.Client) error {
		salvage, err := client.PrepareSalvage(context.Background())
		if err != nil {
			return err
		}
		return salvage.ReadRecords(context.Background(), func(record bulk.Record) error {
			if !record.IsTombstone {
				values[string(record.Name)] = slices.Clone(record.Value)
			}
			return nil
		}, bulk.IgnoreProgress)
	}})
	return values
}

// restoreFromSalvage waits for the members of an old group to seal themselves. It then restores their records into
// the cluster of successor, as restore --allow-reclaimed does.
func (s *schedule) restoreFromSalvage(old, successor []*machine) {
	s.t.Helper()
	s.pollUntil(gossipDuration, func() bool { return !slices.ContainsFunc(old, negateMachine((*machine).isSealed)) })
	if slices.ContainsFunc(old, negateMachine((*machine).isSealed)) {
		s.t.Fatalf("a member of the old group is not sealed; nodes:%s", s.describeMachines())
	}
	values := s.salvageRecords(old)
	s.seeds = listAddresses(successor)
	isDone := false
	call := &coordinator.Call{Done: func() { isDone = true }}
	for _, name := range s.recorder.names {
		if value, isSaved := values[name]; isSaved {
			call.Operations = append(call.Operations,
				coordinator.Operation{Kind: coordinator.KindRestore, Name: name, Value: value, AllowsReclaimed: true})
		}
	}
	s.connectClient().coordinator.Submit(call)
	s.waitUntil("the restore", func() bool { return isDone })
	for _, restored := range call.Operations {
		s.Fail(restored.Err)
	}
}

func negateMachine(matches func(*machine) bool) func(*machine) bool {
	return func(m *machine) bool { return !matches(m) }
}

func (s *schedule) readAndRebalance() {
	s.readAllNames()
	s.runCommand(newRebalance())
	s.readAllNames()
}

func (s *unknownGroup) putInSuccessor(name string) {
	s.seeds = listAddresses(s.recovered)
	s.runOperation(s.connectClient(), coordinator.KindPut, name)
}

// moveRepeatedly adds a third group to the recovered one, and moves the shard between them an odd number of times.
func (s *unknownGroup) moveRepeatedly(moveCount int) (third []*machine) {
	third = s.addMachines(len(s.added))
	s.seeds = listAddresses(s.recovered)
	s.runCommand(newGroupAdd(third))
	for index := range moveCount {
		s.runCommand(newMove(s.getShard(s.names[0]), getGroupID([][]*machine{third, s.recovered}[index%2])))
	}
	return third
}

// Both sides write, and either may move the shard or run a cycle that marks only its own values.
func TestRebuildWithAnUnknownGroupLosesNoWriteOfEitherSide(t *testing.T) {
	cycleAfterMoves := func(moveCount int) func(*unknownGroup) {
		return func(s *unknownGroup) { s.reclaimInIsolation(s.moveRepeatedly(moveCount), s.names[2]) }
	}
	for name, steps := range map[string]func(s *unknownGroup){
		"overwrite":                    func(s *unknownGroup) { s.putInSuccessor(s.names[0]) },
		"cycle of the added group":     func(s *unknownGroup) { s.reclaimInIsolation(s.added, s.names[2]) },
		"cycle of the recovered group": func(s *unknownGroup) { s.reclaimInIsolation(s.recovered, s.names[2]) },
		"one move":                     func(s *unknownGroup) { s.moveRepeatedly(1) },
		"33 moves":                     func(s *unknownGroup) { s.moveRepeatedly(33) },
		"one move and a cycle":         cycleAfterMoves(1),
		"3 moves and a cycle":          cycleAfterMoves(3),
		"33 moves and a cycle":         cycleAfterMoves(33),
		"a move and a cycle of the added group": func(s *unknownGroup) {
			s.moveRepeatedly(1)
			s.reclaimInIsolation(s.added, s.names[2])
		},
		"cycle while the added group is stopped": func(s *unknownGroup) {
			applyToAll((*machine).crash, s.added...)
			s.reclaimInIsolation(s.recovered, s.names[2])
			applyToAll((*machine).start, s.added...)
		},
		"the added group returns on copies": func(s *unknownGroup) {
			applyToAll((*machine).crash, s.added...)
			cycleAfterMoves(1)(s)
			restartWithDamage((*disk).ReplaceWithCopy, s.added...)
		},
		"delete and a cycle of the added group": func(s *unknownGroup) {
			s.putInSuccessor(s.names[0])
			s.runOperation(s.connectClient(), coordinator.KindDelete, s.names[0])
			s.reclaimInIsolation(s.added, s.names[2])
		},
		"create below the sweep of the added group": func(s *unknownGroup) {
			caller := s.connectClient()
			s.reclaimInIsolation(s.added, s.names[2])
			s.runOperation(caller, coordinator.KindCreate, s.names[3])
		},
		"every recovered disk is lost in turn": func(s *unknownGroup) {
			for _, member := range s.recovered {
				restartWithDamage((*disk).Wipe, member)
				s.waitUntilServing(member)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUnknownGroup(t, nil, func(s *unknownGroup) {
				s.putInSuccessor(s.names[1])
				steps(s)
				s.sendDirectory(s.waitForDirectory(s.added[0]), s.recovered)
				s.reconcile()
				s.readAndRebalance()
			})
		})
	}
}

func (s *schedule) waitForDirectory(source *machine) *directory.Directory {
	s.waitUntil("the node to start", func() bool { return source.snapshot != nil })
	return source.snapshot.Directory
}

func TestF80WritesSurviveRecoveryWithClocksBehindTheMove(t *testing.T) {
	setClocksBack := func(s *unknownGroup) {
		applyToAll(func(m *machine) { m.setClockOffset(-time.Hour) }, s.recovered...)
	}
	runWithUnknownGroup(t, setClocksBack, func(s *unknownGroup) {
		s.putInSuccessor(s.names[1])
		s.reclaimInIsolation(s.recovered, s.names[2])
		s.reconcile()
		s.readAndRebalance()
	})
}

// Only A, B and C hold the value, and the sweep of the added group is above its mark.
func TestValueBelowTheSweepOfTheAddedGroupSurvivesFurtherFaults(t *testing.T) {
	for name, fault := range map[string]func(a, b *machine){
		"two holders stop":        func(a, b *machine) { applyToAll((*machine).crash, a, b) },
		"two holders are paused":  func(a, b *machine) { applyToAll(outages["paused"].begin, a, b) },
		"a holder loses its disk": func(a, _ *machine) { restartWithDamage((*disk).Wipe, a) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithUnknownGroup(t, nil, func(s *unknownGroup) {
				a, b, _, d, e := unpackMembers(s.recovered)
				stores := s.holdPackets(hasKind(wire.KindStore), isTo(d, e))
				s.holdTransferRequests(d, e)
				s.putInSuccessor(s.names[1])
				stores.Discard()
				s.reclaimInIsolation(s.added, s.names[2])
				fault(a, b)
				s.sendDirectory(s.added[0].snapshot.Directory, s.recovered)
				s.reconcile()
				s.readAllNames()
			})
		})
	}
}

// The cycle of the added group has scanned only its own values, and ends after the partition.
func TestDelayedSweepErasesNoValueOfTheSuccessor(t *testing.T) {
	runWithUnknownGroup(t, nil, func(s *unknownGroup) {
		s.putInSuccessor(s.names[1])
		s.scanInIsolation(s.added, s.names[2])()
		stale := s.connectClient()
		s.runOperation(stale, coordinator.KindGet, s.names[0])
		s.reconcile()
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
		s.readAndRebalance()
	})
}

// The removal of the added group is interrupted, and the recovered group moves the shard to a third one.
func TestRebuildLosesNoWriteOfADrainingOwner(t *testing.T) {
	interruptRemoval := func(s *unknownGroup) {
		chunks := s.holdPackets(hasKind(wire.Move.Kind))
		removal := s.startCommand(s.newGroupRemove(getGroupID(s.added)))
		s.waitForPacket(chunks)
		removal.Crash()
		chunks.Discard()
	}
	runWithUnknownGroup(t, interruptRemoval, func(s *unknownGroup) {
		s.moveRepeatedly(3)
		s.reconcile()
		s.readAndRebalance()
	})
}

// The added group holds the value, and never affects the successor.
func TestNameThatTheSuccessorHasReclaimedStaysDeleted(t *testing.T) {
	runWithUnknownGroup(t, nil, func(s *unknownGroup) {
		s.putInSuccessor(s.names[0])
		s.reclaimInIsolation(s.recovered, s.names[0])
		s.partition.Discard()
		s.RunFor(gossipDuration)
		s.runOperation(s.connectClient(), coordinator.KindGet, s.names[0])
	})
}
