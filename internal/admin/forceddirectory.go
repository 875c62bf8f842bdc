package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// unknownGroupTimeout covers two of the exchanges by which a group monitors the next one, which are 2 s apart.
const unknownGroupTimeout = 5 * time.Second

// hasServingGroup reports whether a group has a quorum. It then knows every group to which a shard has moved.
func (s *probeRound) hasServingGroup() bool {
	return slices.ContainsFunc(s.connection.Directory().ListLiveGroups(), func(group directory.GroupID) bool {
		report, _ := s.describeGroup(group)
		return report.HasQuorum
	})
}

// prepareForcedRecovery completes the directory with which the members join, and adds the registers of R19. They
// outrank what coordinators, commands and other groups may still hold from before the loss of the disks.
func (c *Client) prepareForcedRecovery(ctx context.Context, plan recoveryPlan) error {
	if err := checkForcedReleases(plan.sources); err != nil {
		return err
	}
	for _, source := range plan.sources {
		// A node that is neither a seed nor at a member's address has not sent its directory yet.
		if isInitialized(source) {
			if err := c.syncNode(ctx, plan.connection, source); err != nil {
				return err
			}
		}
	}
	if err := c.syncOtherGroups(plan); err != nil {
		return err
	}
	current := plan.connection.Directory()
	return plan.connection.MergeDirectory(
		slices.Concat(newFenceRegisters(current, plan.group), newReturnTargets(current, plan.group)))
}

// checkForcedReleases fails if a member marks its records in a forced recovery, and another one of sources does not.
// Such members could form a quorum first, and the former would then free their void values. A retired node would free
// its own when it receives the directory.
func checkForcedReleases(sources []wire.NodeStatus) error {
	isOld := func(node wire.NodeStatus) bool { return node.RecoveryProgress == 0 }
	index, members := slices.IndexFunc(sources, isOld), sources[:quorum.MemberCount]
	if index < 0 || !slices.ContainsFunc(members, func(node wire.NodeStatus) bool { return !isOld(node) }) {
		return nil
	}
	return fmt.Errorf("%s runs the older version %q, with which the group could lose its remaining records; upgrade it",
		sources[index].Address, sources[index].Version)
}

// syncOtherGroups fails unless a member of every other group, in any state, has sent its directory. A silent group may
// own shards that the remaining disks still count as their own.
func (c *Client) syncOtherGroups(plan recoveryPlan) error {
	current := plan.connection.Directory()
	var moved quorum.Set
	for memberIndex, member := range current.GetGroup(plan.group).Members {
		if node := plan.sources[memberIndex]; !node.Incarnation.IsZero() && node.Address != member.Address {
			moved |= quorum.SetOf(memberIndex)
		}
	}
	// The directory of a cluster that has moved has no current address of another group. A group without disks has no
	// stale directory, and must not wait for another such group.
	if moved.IsQuorum() || !slices.ContainsFunc(plan.sources, isInitialized) {
		return nil
	}
	groups := slices.DeleteFunc(current.ListLiveGroups(), func(id directory.GroupID) bool { return id == plan.group })
	return c.runConcurrently(len(groups), func(index int) error {
		addresses, isSynced := current.GetGroup(groups[index]).Addresses(), false
		for _, answer := range plan.probes {
			if answer.node.Target == getMemberTarget(current, groups[index], answer.node.MemberIndex) {
				_, err := rpc.SyncDirectory(plan.connection.GetNodeEndpoint(answer.address), plan.connection)
				isSynced = isSynced || err == nil
			} else if answer.node.State == wire.StateUninitialized && slices.Contains(addresses, answer.address) {
				isSynced = true // The member has lost its directory.
			}
		}
		if isSynced {
			return nil
		}
		return fmt.Errorf("%w: no member of group %v answers, and it may have taken over shards of group %v; "+
			"start one and add it to --seeds; if that group was removed or has lost all its disks, "+
			"recover it first with 5 --empty-nodes",
			register.ErrUnavailable, groups[index], plan.group)
	})
}

// newFenceRegisters raises the fence of each shard of group just above its floor. That changes the placement, so R9
// refuses the stores and chunks that were sent before the loss of the disks.
func newFenceRegisters(current *directory.Directory, group directory.GroupID) (registers []directory.Register) {
	var lastShard int
	for firstShard := 0; firstShard < current.Manifest.ShardCount; firstShard = lastShard + 1 {
		first := current.GetPlacement(firstShard)
		for lastShard = firstShard; lastShard+1 < current.Manifest.ShardCount; lastShard++ {
			next := current.GetPlacement(lastShard + 1)
			if next.Floor != first.Floor || next.Contains(group) != first.Contains(group) {
				break
			}
		}
		if first.Contains(group) {
			fences := directory.NewThresholdRegisters(directory.KindFence, firstShard, lastShard, first.Floor+1)
			registers = append(registers, fences...)
		}
	}
	return registers
}

// newReturnTargets returns each unfinished move to group to its owner. A command that has copied the records to the
// lost disks can still make group the owner, but the former owner then remains a target, and keeps its records.
func newReturnTargets(current *directory.Directory, group directory.GroupID) (registers []directory.Register) {
	for shard := range current.Manifest.ShardCount {
		if placement := current.GetPlacement(shard); placement.Contains(group) && placement.Owner.Group != group {
			target := current.NewMoveTarget(placement, placement.HighestTag.Counter+1, placement.Owner.Group)
			registers = append(registers, directory.NewTargetRegister(shard, target))
		}
	}
	return registers
}
