package simulation

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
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
	checkDisksThatMissedCycle(t, func(s *schedule, d *machine, swept *directory.Directory) {
		s.sendDirectory(swept, []*machine{d})
		s.waitUntil("D to learn of the sweep of its shard", func() bool {
			return d.snapshot.Directory.GetPlacement(0).Sweep > 0
		})
	})
}

func TestDisksThatMissedCycleKeepTheirValuesAfterGossip(t *testing.T) {
	checkDisksThatMissedCycle(t, func(s *schedule, d *machine, _ *directory.Directory) {
		s.waitUntil("D to learn of any sweep", func() bool { return d.snapshot.Directory.GetHighestSweep() > 0 })
	})
}

// checkDisksThatMissedCycle rebuilds a group from two disks, after deliverSweep has told D of their missed cycle.
func checkDisksThatMissedCycle(t *testing.T, deliverSweep func(s *schedule, d *machine, swept *directory.Directory)) {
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
				swept := a.snapshot.Directory
				restartWithDamage((*disk).Wipe, a, b, c)
				lost.Discard()
				applyToAll(outage.end, d, e)
				s.RunFor(time.Second)
				caller.startOperation(coordinator.KindGet, s.listNamesOfShard(0, 1)[0])
				deliverSweep(s, d, swept)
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

// reclaimInIsolation deletes name, and sweeps its shard with processes that reach only members.
func (s *schedule) reclaimInIsolation(members []*machine, name string) {
	s.t.Helper()
	s.scanInIsolation(members, name)()
}

// scanInIsolation is reclaimInIsolation up to step 4 of R29.
func (s *schedule) scanInIsolation(members []*machine, name string) (finishCycle func()) {
	s.t.Helper()
	cycle := s.startCycleInIsolation(members, name)
	return func() {
		cycle.maySweep = true
		s.waitUntil("the last cycle to end", cycle.host.IsTerminated)
		s.Fail(cycle.err)
		s.RunFor(settleDuration)
	}
}

// pausedCycle waits after step 4 of R29 until maySweep is set.
type pausedCycle struct {
	host     *network.Host
	client   *coordinator.Coordinator
	maySweep bool
	err      error
}

func (s *schedule) startCycleInIsolation(members []*machine, name string) *pausedCycle {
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
	scanCount, cycle := 0, &pausedCycle{host: host}
	options.OnScan = func(int) {
		for scanCount++; scanCount == 2 && !cycle.maySweep; {
			platform.Sleep(host, settleDuration)
		}
	}
	host.Go(func() {
		config := coordinator.Config{Runtime: host, Network: host, Seeds: s.seeds}
		if cycle.client, cycle.err = coordinator.Connect(context.Background(), config); cycle.err == nil {
			_, cycle.err = reclaimer.Run(context.Background(), cycle.client, options)
		}
		host.Crash()
	})
	s.waitUntil("the second scan", func() bool { return scanCount == 2 })
	isolation.Discard()
	return cycle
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
		s.runCommand(newGroupAdd(s.addMachines(len(founders))))
		silence.Discard()
		s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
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

func TestRecoveryAfterMissedRemovalNeedsNoNodeOfTheRemovedGroup(t *testing.T) {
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
		if err := s.runFailingCommand(newGroupRecover(a.target.Group)); !strings.Contains(err.Error(), "--removed-groups") {
			s.t.Fatalf("group recover = %v, expected the procedure for a removed group", err)
		}
		options := admin.RecoverOptions{Groups: []directory.GroupID{a.target.Group}, RemovedGroups: []directory.GroupID{removed}}
		for range 2 {
			s.runCommand(procedure{"group recover --removed-groups", func(client *admin.Client) error {
				return discardResult(client.RecoverGroups(context.Background(), options))
			}})
		}
		s.readAllNames()
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, s.listNamePerShard()))
	})
}

func TestF198SweepThatArrivesDuringRecoveryVoidsNothing(t *testing.T) {
	for name, isDelayed := range map[string]packetFilter{
		"before the seal":     isRebuildStep(wire.StepSeal),
		"before the adoption": hasKind(wire.Join.Kind),
		"before the merge":    isDiskRead,
		"before the trust":    isRebuildStep(wire.StepTrust),
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				stale := s.connectClient()
				s.requireSuccess(stale, newOperations(coordinator.KindPut, s.listNamePerShard()))
				s.RunFor(settleDuration)
				saveImages(s.machines...)
				s.deleteAndReclaim(stale)
				s.requireSuccess(stale, newOperations(coordinator.KindGet, s.recorder.names))
				swept := s.machines[0].snapshot.Directory
				stale.Crash()
				restartWithDamage((*disk).restoreCopy, s.machines...)
				s.RunFor(time.Second)
				recovery := s.startCommand(newGroupRecover(getGroupID(s.machines)))
				held := s.holdPackets(isFrom(recovery.Address), isDelayed)
				s.waitForPacket(held)
				s.sendDirectory(swept, s.machines)
				held.Release()
				s.finishCommand(recovery)
				s.readAllNames()
			})
		})
	}
}

// sendDirectory passes the registers of cached to receivers, as a client of its cluster does. They may refuse.
func (s *schedule) sendDirectory(cached *directory.Directory, receivers []*machine) {
	host, payload := s.newHost(platform.RoleClient), wire.EncodeExchange(cached, directory.Digests{}, 0)
	for _, receiver := range receivers {
		host.Go(func() {
			endpoint := rpc.Endpoint{Peer: rpc.NewPeer(host, host, receiver.address, nil)}
			endpoint.Target.Cluster = cached.Manifest.ClusterID
			_, _ = rpc.Call(endpoint, wire.ExchangeDirectory, wire.Empty{}, payload)
		})
	}
	s.RunFor(settleDuration)
}
