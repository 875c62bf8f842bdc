package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// rebuildFramesPerNode is about the number of frames that a rebuild sends to one node.
const rebuildFramesPerNode = 16

// getRebuildActions returns the actions that run group recover while the other faults continue (R19).
func getRebuildActions() []fault {
	return []fault{{"rebuild", (*run).startRebuild}, {"aborted rebuild", (*run).startRebuildAbort}}
}

// isInPredecessor reports whether the node has missed a rebuild.
func (m *machine) isInPredecessor() bool {
	latest := m.cluster.versions.merged.Manifest.ClusterID
	isErased := m.snapshot != nil && m.snapshot.State == wire.StateUninitialized
	return !isErased && m.target.Cluster != 0 && m.target.Cluster != latest
}

// startRebuild repeats an unfinished rebuild, or recovers the groups that have lost three disks. Without either, it
// moves a group to complete copies of its disks, whose rebuild must lose nothing.
func (r *run) startRebuild(count func()) {
	if len(r.operator.listRunningCommands()) > maxRunningCommandCount {
		return
	}
	current := r.versions.merged
	groups := r.listLostGroups(current)
	if len(groups) == 0 && slices.ContainsFunc(r.machines, (*machine).isSealed) {
		groups = []directory.GroupID{r.drawGroup()}
	} else if len(groups) == 0 {
		groups = []directory.GroupID{r.drawGroup()}
		members := r.listMembers(current, groups[0])
		if slices.ContainsFunc(r.listGroupOf(members[0]), func(m *machine) bool { return m.isDamaged }) ||
			slices.ContainsFunc(members, func(m *machine) bool {
				return m.isDecommissioned || m.servedCluster != current.Manifest.ClusterID
			}) {
			return
		}
		for _, member := range members {
			member.damageDisk((*disk).ReplaceWithCopy)
			member.start()
		}
		r.scheduleOperatorAction(fault{"rebuild", (*run).startRebuild})
		return
	}
	r.markLost(groups)
	r.startOperatorCommand(newRebuild(groups), count)
	if r.DrawBool(0.75) {
		r.interruptCommand(r.operator.commands[len(r.operator.commands)-1])
	}
}

// scheduleOperatorAction injects action after a random delay, unless the faults have been healed by then.
func (r *run) scheduleOperatorAction(action fault) {
	r.Schedule(r.DrawDuration(10*time.Millisecond, time.Second), func() {
		if !r.isHealed {
			r.injectFault(action)
		}
	})
}

// isOfLostGroup reports whether the node has missed a rebuild that took its group for lost.
func (m *machine) isOfLostGroup() bool {
	ancestry := m.cluster.versions.merged.Manifest.Ancestry
	return m.isInPredecessor() && !ancestry.ContinuesGroup(m.target.Cluster, m.target.Group)
}

func (m *machine) isSealed() bool { return m.getState() == wire.StateSealed }

// startRebuildAbort aborts a rebuild that has ended before any node has adopted its successor.
func (r *run) startRebuildAbort(count func()) {
	isRebuild := func(c *command) bool { return strings.HasPrefix(c.procedure.description, "group recover") }
	mayHaveAdopted := func(m *machine) bool { return !m.isDecommissioned && (m.snapshot == nil || m.isInPredecessor()) }
	if !slices.ContainsFunc(r.operator.listRunningCommands(), isRebuild) &&
		slices.ContainsFunc(r.machines, (*machine).isSealed) && !slices.ContainsFunc(r.machines, mayHaveAdopted) {
		r.startOperatorCommand(newRebuildAbort(), count)
	}
}

// interruptCommand kills victim when it has sent a random number of frames. The operator later repeats or aborts it.
func (r *run) interruptCommand(victim *command) {
	// Most frames precede the seal, so two of three interruptions count only those of the seal or the adoption.
	kind := drawElement(r.Scheduler, 0, wire.Rebuild.Kind, wire.Join.Kind)
	remainingCount := r.Random.IntN(len(r.machines))
	if kind == 0 {
		remainingCount = r.Random.IntN(rebuildFramesPerNode * len(r.machines))
	}
	actions := getRebuildActions()
	if r.DrawBool(0.5) { // An abort needs sealed nodes and no adoption, which the other interruptions rarely leave.
		kind, remainingCount, actions = wire.Join.Kind, 0, actions[1:]
	}
	r.network.Hold(func(packet *network.Packet) bool {
		if packet.Source == victim.Address && packet.Frame != nil && (kind == 0 || getFrameKind(packet) == kind) {
			if remainingCount--; remainingCount == -1 {
				r.counts["fault: interrupted rebuild"]++
				r.Schedule(0, victim.Crash)
				r.scheduleOperatorAction(drawElement(r.Scheduler, actions...))
			}
		}
		return packet.Source == victim.Address && remainingCount < 0
	})
}

// listLostGroups returns the groups that have no quorum and three untrusted disks.
func (c *cluster) listLostGroups(current *directory.Directory) []directory.GroupID {
	return slices.DeleteFunc(current.ListLiveGroups(), func(group directory.GroupID) bool {
		return !findUntrustedMembers(c.listMembers(current, group)).IsQuorum()
	})
}

// markLost exempts the names of groups from the checks until acceptDataLoss, if the run may damage three disks of a
// group. In any other run, a group is lost only through complete copies.
func (r *run) markLost(groups []directory.GroupID) {
	if r.maxDamagedCount < quorum.Size {
		return
	}
	r.Fail(r.checkRetainedHistory(r.operator.lostGroups))
	r.operator.lostGroups = append(r.operator.lostGroups, groups...)
}

// finishRebuild runs group recover if a rebuild was interrupted, or if a group has three untrusted disks. Nothing else
// may leave a group without a quorum (R19).
func (r *run) finishRebuild(current *directory.Directory) {
	groups := r.listLostGroups(current)
	isInterrupted := slices.ContainsFunc(r.machines, func(m *machine) bool {
		return m.isSealed() && (!m.isInPredecessor() || current.GetGroupState(m.target.Group) != directory.GroupUnknown)
	})
	var emptyMachines []*machine
	for _, group := range current.ListLiveGroups() {
		var serving quorum.Set
		for memberIndex, member := range r.listMembers(current, group) {
			if areServing(member) {
				serving |= quorum.SetOf(memberIndex)
			} else if member.isDecommissioned && slices.Contains(groups, group) {
				emptyMachines = append(emptyMachines, r.addReplacement(member))
			}
		}
		if !serving.IsQuorum() && !slices.Contains(groups, group) && !isInterrupted {
			r.Fail(fmt.Errorf("%w: group %v has three trusted disks and no quorum; nodes:%s",
				errNoProgress, group, r.describeMachines()))
			return
		}
	}
	if len(groups) > 0 || isInterrupted {
		r.counts["outcome: group recover"]++
		r.awaitProgress("the calls from before the loss", r.areClientsIdle)
		isUncovered := func(m *machine) bool {
			return m.snapshot != nil && m.isOfLostGroup() && !current.Covers(m.snapshot.Directory, 0)
		}
		if len(groups) == 0 {
			r.eraseLeftBehindMembers(isUncovered)
			r.requireCommand(newRebuild(current.ListLiveGroups()[:1], emptyMachines...))
		} else {
			r.recoverLostGroups(groups, emptyMachines, isUncovered)
		}
	}
	r.eraseLeftBehindMembers((*machine).isOfLostGroup)
}

// recoverLostGroups erases the disks that are uncovered only after group recover has failed with them. The command can
// often merge their directories, and they may be the only copies of their group's records.
func (r *run) recoverLostGroups(groups []directory.GroupID, emptyMachines []*machine, isUncovered func(*machine) bool) {
	requested := newRebuild(groups, emptyMachines...)
	if slices.ContainsFunc(r.machines, isUncovered) {
		r.markLost(groups)
		attempt := r.startCommand(requested)
		if !r.awaitProgress(requested.description, attempt.IsTerminated) || attempt.err == nil {
			return
		}
	}
	r.eraseLeftBehindMembers(isUncovered)
	r.markLost(groups)
	r.requireCommand(requested)
}

// eraseExcludedMembers follows the advice of status for each member that has refused its successor.
func (c *cluster) eraseExcludedMembers() {
	current := c.mergeRunningDirectories()
	if current == nil {
		return
	}
	for _, group := range current.ListLiveGroups() {
		members := c.listMembers(current, group)
		servingCount := len(slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return !areServing(m) }))
		for _, member := range members {
			if member.isSealed() && member.snapshot.Metadata.Seal.IsExcluded && servingCount >= quorum.Size {
				member.damageDisk((*disk).Wipe)
				member.start()
			}
		}
	}
}

// eraseLeftBehindMembers deletes the data directories at members' addresses that are selected, or have records and no
// metadata. No node does that by itself.
func (c *cluster) eraseLeftBehindMembers(isSelected func(*machine) bool) {
	current := c.mergeRunningDirectories()
	for _, group := range current.ListLiveGroups() {
		for _, member := range c.listMembers(current, group) {
			if member.snapshot == nil {
				continue
			}
			isUnknown := member.snapshot.State == wire.StateUninitialized && member.node.Status().HasData
			if (isUnknown && len(current.Manifest.Ancestry.Predecessors) > 0) || isSelected(member) {
				member.damageDisk((*disk).Wipe)
				member.start()
				c.awaitProgress(member.address+" to start", func() bool { return member.snapshot != nil })
			}
		}
	}
}
