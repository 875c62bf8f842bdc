package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// branchStep is a move of the shard to the group with that index in its branch, or one of the constants below.
type branchStep int

const (
	// stepCycle runs a cycle of the branch's owner.
	stepCycle branchStep = -1 - iota
	// stepRecovery runs group recover on complete copies of the first group of the branch.
	stepRecovery
)

// branch is the groups that know of one sequence of a shard's owners.
type branch struct {
	*schedule
	shard  int
	groups [][]*machine
	owner  []*machine
}

// runSteps adds a group when a step names the next index.
func (b *branch) runSteps(steps ...branchStep) {
	for _, step := range steps {
		b.seeds = listAddresses(b.groups[0])
		switch step {
		case stepCycle:
			b.reclaimInIsolation(b.owner, b.listNamesOfShard(b.shard, 3)[2])
		case stepRecovery:
			saveImages(b.groups[0]...)
			restartWithDamage((*disk).restoreCopy, b.groups[0]...)
			b.RunFor(time.Second)
			b.runCommand(newGroupRecover(getGroupID(b.groups[0])))
		default:
			if int(step) == len(b.groups) {
				b.groups = append(b.groups, b.addMachines(len(b.owner)))
				b.runCommand(newGroupAdd(b.groups[step]))
			}
			b.owner = b.groups[step]
			b.runCommand(newMove(b.shard, getGroupID(b.owner)))
		}
	}
}

// sendDirectory passes the directory of b to receiver, which thus gets a sweep before any retaining target.
func (b *branch) sendDirectory(receiver *branch) {
	payload := wire.EncodeExchange(b.owner[0].snapshot.Directory, directory.Digests{}, 0)
	b.sendExchange(payload, slices.Concat(receiver.groups...))
}

// branchSteps are the steps before a group add, between it and the loss of the disks, and of each branch afterwards.
type branchSteps struct{ earlier, beforeLoss, added, recovered []branchStep }

// runTwoBranches recovers the first group from disks that have missed the group add and steps.beforeLoss.
func runTwoBranches(t *testing.T, steps branchSteps) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		(&branch{schedule: s, groups: s.groups}).runSteps(steps.earlier...)
		s.RunFor(heartbeatDuration)
		applyToAll((*machine).crash, d, e)
		members := s.addMachines(len(s.groups[0]))
		s.runCommand(newGroupAdd(members))
		shard := s.getShard(s.listNamesOfGroup(members)[0])
		names := s.listNamesOfShard(shard, 2)
		added := &branch{schedule: s, shard: shard, groups: [][]*machine{members}, owner: members}
		added.runSteps(steps.beforeLoss...)
		s.runOperation(s.connectClient(), coordinator.KindPut, names[0])

		unknown := listAddresses(slices.Concat(added.groups...))
		partition := s.holdPackets(isFrom(unknown...), isTo(s.groups[0]...))
		restartWithDamage((*disk).Wipe, a, b, c)
		applyToAll((*machine).start, d, e)
		s.RunFor(10 * settleDuration)
		s.seeds = listAddresses(s.groups[0])
		s.runCommand(newGroupRecover(a.target.Group))
		s.runOperation(s.connectClient(), coordinator.KindPut, names[1])
		recovered := &branch{schedule: s, shard: shard, groups: s.groups[:1:1], owner: s.groups[0]}
		recovered.runSteps(steps.recovered...)
		added.runSteps(steps.added...)

		if steps.added != nil {
			added.sendDirectory(recovered)
		} else {
			recovered.sendDirectory(added)
		}
		partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

func TestF80CycleOfOneBranchErasesNoValueOfTheOther(t *testing.T) {
	for name, steps := range map[string]branchSteps{
		"the missed move is a fork too": {
			earlier: []branchStep{stepRecovery}, recovered: []branchStep{1, 0, 1, stepCycle},
		},
		"only the logical times of the forks differ": {
			earlier: []branchStep{stepRecovery}, beforeLoss: []branchStep{1},
			recovered: []branchStep{1, stepCycle, stepRecovery},
		},
		"the added branch has moved further": {
			beforeLoss: []branchStep{1}, recovered: []branchStep{1, stepCycle},
		},
		"the recovered branch has moved twice": {
			added: []branchStep{stepCycle}, recovered: []branchStep{1, 2},
		},
		"a second recovery follows the moves": {
			beforeLoss: []branchStep{1}, recovered: []branchStep{1, stepCycle, stepRecovery},
		},
		"a second recovery is between the moves": {
			recovered: []branchStep{1, 0, stepRecovery, 1, stepCycle},
		},
	} {
		t.Run(name, func(t *testing.T) { runTwoBranches(t, steps) })
	}
}

// One member misses some steps, and returns during a cycle of the last owner. No disk is lost, so there is one branch.
func TestF80ForkOfASingleBranchBringsNoDeletedNameBack(t *testing.T) {
	for name, steps := range map[string]struct{ seen, missed []branchStep }{
		"the member has seen the fork": {seen: []branchStep{stepRecovery, 1}, missed: []branchStep{0, 2}},
		"a recovery follows the fork": {
			seen: []branchStep{stepRecovery, 1}, missed: []branchStep{2, stepRecovery, 0, 2},
		},
		"the member has missed the fork": {seen: []branchStep{1}, missed: []branchStep{0, stepRecovery, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 3, func(s *schedule) {
				name, late := s.listNamesOfShard(0, 1)[0], s.groups[1][0]
				only := &branch{schedule: s, groups: s.groups, owner: s.groups[0]}
				only.runSteps(steps.seen...)
				s.runOperation(s.connectClient(), coordinator.KindPut, name)
				s.RunFor(settleDuration)
				late.crash()
				only.runSteps(steps.missed...)
				s.reclaimTombstones() // The fence of the recovery would divide the next cycle into two.
				finishCycle := s.scanInIsolation(only.owner, name)
				late.start()
				s.waitUntilServing(late)
				finishCycle()
				s.RunFor(10 * time.Second)
				s.readAndRebalance()
			})
		})
	}
}

// One member misses two moves. Its whole group misses a cycle of the last owner, which then moves to new volumes.
func TestF192TargetOfAStaleMemberBringsNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 3, func(s *schedule) {
		name, former := s.listNamesOfShard(0, 1)[0], s.groups[1]
		only := &branch{schedule: s, groups: s.groups, owner: s.groups[0]}
		only.runSteps(1)
		s.runOperation(s.connectClient(), coordinator.KindPut, name)
		(&branch{schedule: s, groups: s.groups[2:]}).runSteps(stepRecovery)
		former[0].crash()
		only.runSteps(2, 0)
		applyToAll((*machine).crash, former[1:]...)
		s.reclaimInIsolation(only.owner, name)
		former[0].start()
		only.runSteps(stepRecovery)
		applyToAll((*machine).start, former...)
		s.waitUntilServing(former...)
		if placement := former[0].snapshot.Directory.GetPlacement(0); !placement.Contains(getGroupID(former)) {
			s.t.Fatalf("placement = %+v, expected the former owner as a target", placement)
		}
		s.readAllNames()
		only.runSteps(1)
		s.readAllNames()
	})
}

// The last move has not inherited the fork, so the added group becomes a speculative target.
func TestF80ThirtyThreeMovesDropNoWriteOfTheOwner(t *testing.T) {
	runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
		s.moveThirtyThreeTimes()
		s.partition.Discard()
		s.RunFor(10 * time.Second)
		s.readAndRebalance()
	})
}

func (s *twoOwners) moveThirtyThreeTimes() (third []*machine) {
	third = s.moveThreeTimes()
	for _, destination := range slices.Repeat([][]*machine{s.recovered, third}, 15) {
		s.runCommand(newMove(s.getShard(s.names[0]), getGroupID(destination)))
	}
	return third
}

func TestF80OwnerThatReturnsOnCopiesDropsNoWrite(t *testing.T) {
	for name, steps := range map[string][]branchStep{"no cycle": {1}, "cycle": {1, stepCycle}} {
		t.Run(name, func(t *testing.T) {
			runWithTwoOwners(t, func(*schedule) {}, func(s *twoOwners) {
				applyToAll((*machine).crash, s.added...)
				saveImages(s.added...)
				shard := s.getShard(s.names[0])
				recovered := &branch{schedule: s.schedule, shard: shard, groups: s.groups[:1:1], owner: s.recovered}
				recovered.runSteps(steps...)
				s.partition.Discard()
				restartWithDamage((*disk).restoreCopy, s.added...)
				s.RunFor(time.Second)
				s.seeds = listAddresses(slices.Concat(s.recovered, s.added))
				s.runCommand(newGroupRecover(getGroupID(s.added)))
				s.RunFor(10 * time.Second)
				s.readAndRebalance()
			})
		})
	}
}

// A member that knows of an outdated owner adds its target, which outranks the next owner of the shard.
func TestF192SpeculativeTargetOfAnOutdatedOwnerBringsNoDeletedNameBack(t *testing.T) {
	runOneSeed(t, 4, func(s *schedule) {
		name, former := s.listNamesOfShard(0, 1)[0], s.groups[1]
		only := &branch{schedule: s, groups: s.groups, owner: s.groups[0]}
		only.runSteps(1)
		s.runOperation(s.connectClient(), coordinator.KindPut, name)
		(&branch{schedule: s, groups: s.groups[2:]}).runSteps(stepRecovery)
		former[0].crash()
		only.runSteps(2, 3)
		outdated := wire.EncodeExchange(only.owner[0].snapshot.Directory, directory.Digests{}, 0)
		only.runSteps(0)
		applyToAll((*machine).crash, former[1:]...)
		s.reclaimInIsolation(only.owner, name)
		isFromMachine := func(packet *network.Packet) bool { return s.byAddress[packet.Source] != nil }
		isolation := s.holdPackets(isFromMachine, isTo(former[0]))
		former[0].start()
		s.RunFor(10 * settleDuration)
		s.sendExchange(outdated, former[:1])
		isolation.Release()
		only.runSteps(stepRecovery)
		applyToAll((*machine).start, former...)
		s.waitUntilServing(former...)
		s.readAllNames()
	})
}
