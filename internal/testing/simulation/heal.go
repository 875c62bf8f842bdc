package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	// recoveryTimeout is the virtual time within which a group with three trusted disks must serve without an operator.
	recoveryTimeout = 10 * time.Second
	pollInterval    = 50 * time.Millisecond
)

// healFaults ends every fault but the clock offsets and the damage to disks, and waits for the commands to return.
func (r *run) healFaults() {
	r.tracef("heal")
	r.network.Conditions, r.isHealed = network.Conditions{Latency: r.config.networkLatency}, true
	r.network.IsSlow = nil
	for _, current := range r.machines {
		current.disk.beforeChange = nil
	}
	for _, current := range r.relays {
		current.disk.beforeChange = nil
	}
	for _, end := range r.faultEnds {
		end()
	}
	for _, running := range r.operator.commands {
		r.awaitProgress(running.procedure.description, running.IsTerminated)
	}
	if slices.ContainsFunc(r.operator.addedFounders, func(founder *machine) bool { return !areServing(founder) }) {
		// It fails if disks have been lost, which restoreGroups handles.
		r.awaitProgress("group add", r.startCommand(newGroupAdd(r.operator.addedFounders)).IsTerminated)
	}
}

// mergeRunningDirectories returns what an operator can learn from the nodes, or nil if none is initialized.
func (c *cluster) mergeRunningDirectories() (merged *directory.Directory) {
	for _, current := range c.machines {
		switch {
		case current.snapshot == nil || current.snapshot.Directory == nil:
		case merged == nil:
			merged = current.snapshot.Directory
		default:
			merged = mergeLatest(merged, current.snapshot.Directory)
		}
	}
	return merged
}

// hasRecovered reports whether no node is starting or recovering, and every member that still exists serves. Only a
// removed group without three trusted disks may stay in recovery: R19 requires that, and no operator recovers it.
func (c *cluster) hasRecovered() bool {
	merged := c.mergeRunningDirectories()
	if merged == nil {
		return false
	}
	var members []*machine
	for _, group := range merged.ListLiveGroups() {
		members = append(members, c.listMembers(merged, group)...)
	}
	return !slices.ContainsFunc(c.machines, func(m *machine) bool {
		isLeftBehind := m.snapshot != nil && m.isInPredecessor()
		isSpare := (m.getState() == wire.StateRetired || m.getState() == wire.StateUninitialized || isLeftBehind) &&
			!slices.Contains(members, m)
		isUnrecoverable := m.getState() == wire.StateRecovering &&
			merged.GetGroupState(m.target.Group) == directory.GroupRemoved &&
			findUntrustedMembers(c.listMembers(merged, m.target.Group)).IsQuorum()
		return !m.isDecommissioned && (!areServing(m) || isLeftBehind) && !isSpare && !isUnrecoverable
	})
}

// findUntrustedMembers returns the members that neither serve nor have a trusted disk.
func findUntrustedMembers(members []*machine) (untrusted quorum.Set) {
	for memberIndex, member := range members {
		if !areServing(member) && (member.isDamaged || member.isDecommissioned ||
			member.getState() == wire.StateUninitialized || member.isOfLostGroup()) {
			untrusted |= quorum.SetOf(memberIndex)
		}
	}
	return untrusted
}

// pollUntil is RunUntil for a condition that is too costly to evaluate after every event.
func (c *cluster) pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.Now() + timeout; !condition(); c.RunFor(pollInterval) {
		if c.Err() != nil || c.Now() >= deadline {
			return false
		}
	}
	return true
}

// restoreGroups checks that the groups recover, and intervenes only where the design requires an operator.
func (r *run) restoreGroups() {
	hasRecovered := func() bool {
		r.eraseExcludedMembers()
		return r.hasRecovered()
	}
	r.pollUntil(recoveryTimeout, hasRecovered)
	current := r.mergeRunningDirectories()
	if current == nil {
		r.counts["outcome: every disk lost"]++
		r.isOver = true
		return
	}
	r.finishRebuild(current)
	current = r.mergeRunningDirectories()
	for _, group := range current.ListLiveGroups() {
		for memberIndex, member := range r.listMembers(current, group) {
			if member.isDecommissioned {
				r.requireReplacement(group, memberIndex, member)
			}
		}
	}
	if r.awaitProgress("every member to serve", hasRecovered) && len(r.operator.lostGroups) > 0 {
		r.settleWatchers()
		r.acceptDataLoss(r.operator.lostGroups)
	}
}

// requireReplacement replaces old. The command must succeed, unless a spare, or the node of an interrupted replace,
// has become the member first.
func (r *run) requireReplacement(group directory.GroupID, memberIndex int, old *machine) {
	replacement, replace := r.newReplace(old)
	started := r.startCommand(replace)
	if !r.awaitProgress(replace.description, started.IsTerminated) {
		return
	}
	member := r.listMembers(r.mergeRunningDirectories(), group)[memberIndex]
	isEarlierReplacement := member != replacement && !member.isDecommissioned &&
		member.target.Group == group && member.target.MemberIndex == memberIndex // old may predate a rebuild.
	isRefused := errors.Is(started.err, register.ErrNotFound) ||
		strings.HasSuffix(fmt.Sprint(started.err), "has already been replaced by "+member.address)
	if !isEarlierReplacement || !isRefused {
		r.awaitSuccess(started)
	}
}
