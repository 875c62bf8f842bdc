package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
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

		s.sendDirectory(added.owner[0].snapshot.Directory, slices.Concat(recovered.groups...))
		s.sendDirectory(recovered.owner[0].snapshot.Directory, slices.Concat(added.groups...))
		partition.Discard()
		s.restoreFromSalvage(added.owner, s.groups[0])
		s.readAndRebalance()
	})
}

func TestF80CycleOfOneBranchErasesNoValueOfTheOther(t *testing.T) {
	for name, steps := range map[string]branchSteps{
		"the missed move follows a recovery too": {
			earlier: []branchStep{stepRecovery}, recovered: []branchStep{1, 0, 1, stepCycle},
		},
		"both branches move after a recovery": {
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
		"three recoveries and three moves": {
			earlier: []branchStep{stepRecovery}, recovered: []branchStep{1, 0, stepRecovery, 1, stepCycle},
		},
		"a second recovery is between the moves": {
			recovered: []branchStep{1, 0, stepRecovery, 1, stepCycle},
		},
	} {
		t.Run(name, func(t *testing.T) { runTwoBranches(t, steps) })
	}
}

// One member misses some steps, and returns during a cycle of the last owner. No disk is lost, so there is one branch.
func TestMemberThatMissedMovesAndRebuildsBringsNoDeletedNameBack(t *testing.T) {
	for name, steps := range map[string]struct{ seen, missed []branchStep }{
		"the member has seen the rebuild": {seen: []branchStep{stepRecovery, 1}, missed: []branchStep{0, 2}},
		"a second rebuild follows": {
			seen: []branchStep{stepRecovery, 1}, missed: []branchStep{2, stepRecovery, 0, 2},
		},
		"the member has missed the rebuild": {seen: []branchStep{1}, missed: []branchStep{0, stepRecovery, 2}},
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

// One member misses two moves, and its whole group a cycle of the last owner. That owner then moves to new volumes, and
// the shard at once moves back. The member may first learn only of an owner in between.
func TestMoveAfterRecoveryBringsNoDeletedNameBack(t *testing.T) {
	for name, learnsOutdatedOwner := range map[string]bool{"latest owner": false, "outdated owner": true} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 4, func(s *schedule) {
				names, former := s.listNamesOfShard(0, 2), s.groups[1]
				only := &branch{schedule: s, groups: s.groups, owner: s.groups[0]}
				only.runSteps(1)
				s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, names))
				(&branch{schedule: s, groups: s.groups[1:]}).runSteps(stepRecovery)
				former[0].crash()
				only.runSteps(2, 3)
				outdated := only.owner[0].snapshot.Directory
				only.runSteps(0)
				applyToAll((*machine).crash, former[1:]...)
				s.runOperation(s.connectClient(), coordinator.KindDelete, names[1])
				s.reclaimInIsolation(only.owner, names[0])
				s.runOperation(s.connectClient(), coordinator.KindCreate, names[1])
				if learnsOutdatedOwner {
					isFromMachine := func(packet *network.Packet) bool { return s.byAddress[packet.Source] != nil }
					isolation := s.holdPackets(isFromMachine, isTo(former[0]))
					former[0].start()
					s.RunFor(10 * settleDuration)
					s.sendDirectory(outdated, former[:1])
					isolation.Release()
				}
				applyToAll((*machine).start, former...)
				only.runSteps(stepRecovery, 1)
				s.readAndRebalance()
			})
		})
	}
}
