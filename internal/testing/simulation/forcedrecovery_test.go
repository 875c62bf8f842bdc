package simulation

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	deletedName = "driver/deleted"
	// gossipDuration exceeds the longest interval between a node's exchanges with another group.
	gossipDuration = 2 * time.Minute
)

var outages = map[string]struct{ begin, end func(*machine) }{
	"stopped": {(*machine).crash, (*machine).start},
	"paused":  {func(m *machine) { m.host.Pause() }, func(m *machine) { m.host.Resume() }},
}

// restartWithDamage applies damage to the disks of members, and starts them once all have stopped.
func restartWithDamage(damage func(*disk), members ...*machine) {
	applyToAll(func(m *machine) { m.damageDisk(damage) }, members...)
	applyToAll((*machine).start, members...)
}

func saveImages(members ...*machine) { applyToAll(func(m *machine) { m.disk.saveImage() }, members...) }

// deleteAndReclaim runs a cycle that sweeps every shard.
func (s *schedule) deleteAndReclaim(caller *client) {
	s.t.Helper()
	for shard := range s.config.shardCount {
		s.runOperation(caller, coordinator.KindDelete, s.listNamesOfShard(shard, 2)[1])
	}
	s.reclaimTombstones()
}

func TestF79DisksThatMissedCycleKeepTheirValues(t *testing.T) {
	for name, outage := range outages {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, 2, func(s *schedule) {
				a, b, c, d, e := s.getMembers()
				caller := s.connectClient()
				s.requireSuccess(caller, newOperations(coordinator.KindPut, s.listNamePerShard()))
				s.RunFor(settleDuration)
				applyToAll(outage.begin, d, e)
				lost := s.holdPackets(isTo(d, e), hasFrame)
				s.deleteAndReclaim(caller)
				restartWithDamage((*disk).Wipe, a, b, c)
				lost.Discard()
				applyToAll(outage.end, d, e)
				s.RunFor(time.Second)
				caller.startOperation(coordinator.KindGet, s.listNamesOfShard(0, 1)[0])
				s.waitUntil("D to learn of the sweep", func() bool { return d.snapshot.Directory.GetHighestSweep() > 0 })
				s.RunFor(heartbeatDuration)
				d.restart()
				s.RunFor(time.Second)
				s.runCommand(newGroupRecover(getGroupID(s.groups[0])))
				s.readAllNames()
			})
		})
	}
}

func TestF79CachedSweepVoidsNothingAfterRecovery(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		stale := s.connectClient()
		s.requireSuccess(stale, newOperations(coordinator.KindPut, s.listNamePerShard()))
		s.RunFor(settleDuration)
		saveImages(s.machines...)
		delayed := s.newPutAt(0)
		s.deleteAndReclaim(stale)
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
		s.RunFor(settleDuration)
		restartWithDamage((*disk).restoreCopy, s.machines...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(s.machines)))

		current := s.connectClient()
		s.runOperation(current, coordinator.KindCreate, "driver/created")
		current.submit(delayed) // Its timestamp is below the cached sweep (F153).
		s.expectResult(nil, delayed)
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
		s.readAllNames()
	})
}

func TestF79RetiredDiskKeepsItsValues(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
		s.RunFor(settleDuration)
		a.crash()
		replacement := s.replace(a)
		a.start()
		s.deleteAndReclaim(s.connectClient())
		s.RunFor(heartbeatDuration)
		restartWithDamage((*disk).Wipe, replacement, b, c, d, e)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(a.target.Group))
		s.readAllNames()
	})
}

func TestF79CompleteCopiesBringNoDeletedNameBack(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		_, _, _, d, e := s.getMembers()
		caller := s.connectClient()
		s.runOperation(caller, coordinator.KindPut, deletedName)
		s.runOperation(caller, coordinator.KindDelete, testName)
		s.RunFor(settleDuration)
		applyToAll((*machine).crash, d, e)
		s.runOperation(caller, coordinator.KindDelete, deletedName)
		s.reclaimTombstones()
		s.runOperation(caller, coordinator.KindCreate, testName) // Its tag is below that of the tombstone at D and E.
		s.RunFor(settleDuration)
		saveImages(s.machines...)
		restartWithDamage((*disk).restoreCopy, s.machines...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(s.machines)))
		s.readAllNames()
	})
}

func TestF141CachedIncarnationsRetireNoRecoveredMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		founders := s.groups[0]
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		saveImages(founders...)
		for _, wiped := range slices.Repeat(founders[:3], 2) {
			restartWithDamage((*disk).Wipe, wiped)
			s.waitUntilServing(wiped)
		}
		stale := s.connectClient()
		restartWithDamage((*disk).restoreCopy, founders...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(founders)))
		s.runOperation(stale, coordinator.KindLookup, testName)
		s.readAllNames()
	})
}

func TestF142InterruptedMoveToLostDisksDropsNoRecord(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		destination := s.groups[1]
		s.runOperation(s.connectClient(), coordinator.KindPut, s.listNamesOfShard(0, 1)[0])
		acknowledgements := s.holdPackets(hasKind(wire.Move.Kind), isReply)
		move := s.startCommand(newMove(0, getGroupID(destination)))
		s.waitForPacket(acknowledgements)
		s.RunFor(settleDuration)
		owners := s.holdPackets(isFrom(move.Address))
		acknowledgements.Release()
		s.waitForPacket(owners)
		move.Pause()

		restartWithDamage((*disk).Wipe, destination...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(destination)))
		owners.Release()
		move.Resume()
		s.waitUntil("the move to end", move.IsTerminated)
		s.runCommand(newRebalance())
		s.readAllNames()
	})
}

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

func TestF80WritesSurviveTheReturnOfUnknownGroup(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		var partition *network.Rule
		added := s.loseDisksThatKnowOfAddedGroup(func(added []*machine) {
			partition = s.holdPackets(isFrom(listAddresses(added)...), isTo(s.groups[0]...))
		})
		s.runCommand(newGroupRecover(getGroupID(s.groups[0])))
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamesOfGroup(added)[:1]))
		partition.Discard()
		s.RunFor(gossipDuration)
		s.readAllNames()
		s.runCommand(newRebalance())
		s.readAllNames()
	})
}

func TestF80RecoveryNeedsOneMemberOfEveryGroup(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		applyToAll((*machine).crash, d, e)
		s.runCommand(newMove(0, getGroupID(s.groups[1])))
		s.runOperation(s.connectClient(), coordinator.KindPut, s.listNamesOfShard(0, 1)[0])
		applyToAll((*machine).crash, s.groups[1]...)
		restartWithDamage((*disk).Wipe, a, b, c)
		applyToAll((*machine).start, d, e)
		s.RunFor(time.Second)
		recoverGroup := newGroupRecover(a.target.Group)
		if err := s.runFailingCommand(recoverGroup); !errors.Is(err, register.ErrUnavailable) {
			s.t.Fatalf("group recover without the other group = %v, expected %v", err, register.ErrUnavailable)
		}
		s.groups[1][0].start()
		s.RunFor(10 * settleDuration)
		s.runCommand(recoverGroup)
		applyToAll((*machine).start, s.groups[1]...)
		s.waitUntilServing(s.machines...)
		s.readAllNames()
	})
}

func TestF154RefusalAfterMissedRemovalNamesWorkingProcedure(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		s.runOperation(s.connectClient(), coordinator.KindPut, s.listNamesOfShard(0, 1)[0])
		s.RunFor(settleDuration)
		applyToAll((*machine).crash, d, e)
		removed := getGroupID(s.groups[1])
		s.runCommand(s.newGroupRemove(removed))
		restartWithDamage((*disk).Wipe, a, b, c)
		applyToAll((*machine).start, d, e)
		s.RunFor(time.Second)
		if err := s.runFailingCommand(newGroupRecover(a.target.Group)); !strings.Contains(err.Error(), "was removed") {
			s.t.Fatalf("group recover = %v, expected the procedure for a removed group", err)
		}
		s.runCommand(newGroupRecover(removed, s.addMachines(len(s.groups[1]))...))
		s.runCommand(newGroupRecover(a.target.Group))
		s.runCommand(s.newGroupRemove(removed))
		s.readAllNames()
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
	})
}

// Each group runs a cycle on the shards that both serve, which does not mark the values of the other.
func TestF80CycleOfOneGroupErasesNoValueOfTheOther(t *testing.T) {
	for name, testCase := range map[string]struct{ isOwnerReclaiming, isOwnerStopped bool }{
		"cycle of the owner":                     {isOwnerReclaiming: true},
		"cycle of the recovered group":           {},
		"cycle while the owner has been stopped": {isOwnerStopped: true},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				founders := s.groups[0]
				var partition *network.Rule
				added := s.loseDisksThatKnowOfAddedGroup(func(added []*machine) {
					partition = s.holdPackets(isFrom(listAddresses(added)...), isTo(founders...))
				})
				s.runCommand(newGroupRecover(getGroupID(founders)))
				names := s.listNamesOfShard(s.getShard(s.listNamesOfGroup(added)[0]), 3)
				s.runOperation(s.connectClient(), coordinator.KindPut, names[1])
				reclaiming := founders
				if testCase.isOwnerStopped {
					applyToAll((*machine).crash, added...)
				} else if testCase.isOwnerReclaiming {
					reclaiming = added
				}
				s.reclaimInIsolation(reclaiming, names[2])
				partition.Discard()
				if testCase.isOwnerStopped { // One member learns of the sweep before any can serve.
					added[0].start()
					s.waitUntil("the sweep to arrive", func() bool {
						return added[0].snapshot != nil && added[0].snapshot.Directory.GetHighestSweep() > 0
					})
					applyToAll((*machine).start, added...)
				}
				s.RunFor(10 * time.Second)
				s.readAllNames()
				s.runCommand(newRebalance())
				s.readAllNames()
			})
		})
	}
}

// reclaimInIsolation deletes name, and sweeps its shard with processes that reach only members.
func (s *schedule) reclaimInIsolation(members []*machine, name string) {
	s.t.Helper()
	s.scanInIsolation(members, name)()
}

// scanInIsolation is reclaimInIsolation up to step 4 of R29.
func (s *schedule) scanInIsolation(members []*machine, name string) (finishCycle func()) {
	s.t.Helper()
	s.seeds = listAddresses(members)
	isFromMachine := func(packet *network.Packet) bool { return s.byAddress[packet.Source] != nil }
	isolation := s.holdPackets(negate(isFromMachine), negate(isTo(members...)))
	s.runOperation(s.connectClient(), coordinator.KindDelete, name)
	s.RunFor(2 * testTombstoneAge)
	options := reclaimer.Options{
		Group: getGroupID(members), Shards: []int{s.getShard(name)}, MinAge: testTombstoneAge, Bound: math.MaxUint64,
		Timeout: livenessTimeout,
	}
	host := s.newHost(platform.RoleAdmin)
	s.holdPackets(isFrom(host.Address), negate(isTo(members...)))
	scanCount, maySweep := 0, false
	options.OnScan = func(int) {
		for scanCount++; scanCount == 2 && !maySweep; {
			platform.Sleep(host, settleDuration)
		}
	}
	host.Go(func() {
		client, err := coordinator.Connect(context.Background(), coordinator.Config{Runtime: host, Network: host, Seeds: s.seeds})
		if err == nil {
			_, err = reclaimer.Run(context.Background(), client, options)
		}
		s.Fail(err)
		host.Crash()
	})
	s.waitUntil("the second scan", func() bool { return scanCount == 2 })
	isolation.Discard()
	return func() {
		maySweep = true
		s.waitUntil("the last cycle to end", host.IsTerminated)
		s.RunFor(settleDuration)
	}
}

// D and E hold a copy of the value, and miss its deletion and the cycle.
func TestF183RecoveryOfDestinationBringsNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 2, func(s *schedule) {
		a, b, c, d, e := unpackMembers(s.groups[1])
		name, caller := s.listNamesOfShard(0, 1)[0], s.connectClient()
		s.runOperation(caller, coordinator.KindPut, name)
		acknowledgements := s.holdPackets(hasKind(wire.Move.Kind), isReply)
		move := s.startCommand(newMove(0, a.target.Group))
		s.waitForPacket(acknowledgements)
		s.RunFor(settleDuration)
		move.Crash()
		acknowledgements.Discard()
		applyToAll((*machine).crash, d, e)
		s.runOperation(caller, coordinator.KindDelete, name)
		s.reclaimTombstones()
		restartWithDamage((*disk).Wipe, a, b, c)
		applyToAll((*machine).start, d, e)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(a.target.Group))
		s.readAndRebalance()
	})
}

func TestF153TimestampFromBeforeTheOutageDoesNotExpire(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		delayed := s.newPutAt(0)
		saveImages(s.machines...)
		restartWithDamage((*disk).restoreCopy, s.machines...)
		s.RunFor(time.Minute)
		s.runCommand(newGroupRecover(getGroupID(s.machines)))
		s.connectClient().submit(delayed)
		s.expectResult(nil, delayed)
		s.readAllNames()
	})
}

// The client that has cached the sweep returns after the records have moved to another group.
func TestF79CachedSweepVoidsNothingAfterAMove(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		founders, stale := s.groups[0], s.connectClient()
		s.requireSuccess(stale, newOperations(coordinator.KindPut, s.listNamePerShard()))
		s.RunFor(settleDuration)
		saveImages(founders...)
		s.deleteAndReclaim(stale)
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
		silence := s.holdPackets(isFrom(stale.Address))
		restartWithDamage((*disk).restoreCopy, founders...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(founders)))
		added := s.addMachines(len(founders))
		s.runCommand(newGroupAdd(added))
		silence.Discard()
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
		s.waitUntil("the sweep to arrive", func() bool { return added[0].snapshot.Directory.GetHighestSweep() > 0 })
		s.RunFor(10 * time.Second)
		s.readAllNames()
	})
}

// A restart restores the value that the first group has dropped, because the shard is moving back to it.
func TestF192RecoveryOfAThirdGroupBringsNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 3, func(s *schedule) {
		former, owner, third := s.groups[0], s.groups[1], s.groups[2]
		name := s.listNamesOfShard(0, 1)[0]
		s.runOperation(s.connectClient(), coordinator.KindPut, name)
		s.runCommand(newMove(0, getGroupID(owner)))
		saveImages(third...)
		restartWithDamage((*disk).restoreCopy, third...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(third)))
		finishCycle := s.scanInIsolation(owner, name)
		chunks := s.holdPackets(hasKind(wire.Move.Kind))
		move := s.startCommand(newMove(0, getGroupID(former)))
		s.waitForPacket(chunks)
		move.Crash()
		chunks.Discard()
		for _, member := range former {
			member.restart()
			s.waitUntilServing(member)
		}
		finishCycle()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

func TestF192RecoveryOfTheFormerOwnerKeepsNoReclaimedValue(t *testing.T) {
	runOneSeed(t, 2, func(s *schedule) {
		a, b, _, d, e := unpackMembers(s.groups[1])
		former, name := s.groups[0], s.listNamesOfShard(0, 1)[0]
		s.runOperation(s.connectClient(), coordinator.KindPut, name)
		s.runCommand(newMove(0, a.target.Group))
		saveImages(former...)
		restartWithDamage((*disk).restoreCopy, former...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(former)))
		applyToAll((*machine).crash, d, e)
		s.runOperation(s.connectClient(), coordinator.KindDelete, name)
		s.reclaimTombstones()
		applyToAll((*machine).crash, a, b)
		applyToAll((*machine).start, d, e)
		s.waitUntilServing(d, e)
		if s.RunFor(10 * time.Second); d.node.Status().RecordCount != 0 {
			s.t.Errorf("RecordCount = %d, expected 0", d.node.Status().RecordCount)
		}
	})
}

func TestF198SweepThatArrivesDuringRecoveryVoidsNothing(t *testing.T) {
	for name, isDelayed := range map[string]func(*wire.TransferRequest) bool{
		"during the transfer": func(*wire.TransferRequest) bool { return true },
		"during the marking":  func(request *wire.TransferRequest) bool { return request.IncludesVoid },
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				stale := s.connectClient()
				s.requireSuccess(stale, newOperations(coordinator.KindPut, s.listNamePerShard()))
				s.RunFor(settleDuration)
				saveImages(s.machines...)
				s.deleteAndReclaim(stale)
				s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
				swept := wire.EncodeExchange(s.machines[0].snapshot.Directory, directory.Digests{}, 0)
				stale.Crash()
				restartWithDamage((*disk).restoreCopy, s.machines...)
				s.RunFor(time.Second)
				transfers := s.holdPackets(hasKind(wire.Transfer.Kind), negate(isReply), func(packet *network.Packet) bool {
					request, _, err := wire.ParseControl[wire.TransferRequest](packet.Frame[wire.RequestHeaderBytes:])
					return err == nil && isDelayed(&request)
				})
				recovery := s.startCommand(newGroupRecover(getGroupID(s.machines)))
				s.waitForPacket(transfers)
				s.RunFor(settleDuration)
				s.sendExchange(swept, s.machines)
				transfers.Release()
				s.finishCommand(recovery)
				s.readAllNames()
			})
		})
	}
}

// sendExchange passes directory registers to members, as a client that has cached them does.
func (s *schedule) sendExchange(payload []byte, members []*machine) {
	host := s.newHost(platform.RoleAdmin)
	for _, member := range members {
		host.Go(func() {
			endpoint := rpc.Endpoint{Peer: rpc.NewPeer(host, host, member.address, nil), Target: member.target}
			s.Fail(discardResult(rpc.Call(endpoint, wire.ExchangeDirectory, wire.Empty{}, payload)))
		})
	}
	s.RunFor(settleDuration)
}

// One member misses two moves of a shard that its group has owned, and returns during a cycle of the last owner.
func TestF192MemberThatMissedTwoMovesBringsNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 3, func(s *schedule) {
		first, second, last := s.groups[0], s.groups[1], s.groups[2]
		name, late := s.listNamesOfShard(0, 1)[0], second[0]
		s.runCommand(newMove(0, getGroupID(second)))
		s.runOperation(s.connectClient(), coordinator.KindPut, name)
		saveImages(first...)
		restartWithDamage((*disk).restoreCopy, first...)
		s.RunFor(time.Second)
		s.runCommand(newGroupRecover(getGroupID(first)))
		late.crash()
		s.runCommand(newMove(0, getGroupID(first)))
		s.runCommand(newMove(0, getGroupID(last)))
		finishCycle := s.scanInIsolation(last, name)
		late.start()
		s.waitUntilServing(late)
		finishCycle()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}
