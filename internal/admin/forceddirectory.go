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
func (c *Client) prepareForcedRecovery(ctx context.Context, plan recoveryPlan, minAge time.Duration) error {
	if err := checkForcedReleases(plan.sources[:quorum.MemberCount]); err != nil {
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
	clock, err := c.fetchQuorumClock(ctx, plan.sources[:quorum.MemberCount])
	if err != nil {
		return err
	}
	current, fence := plan.connection.Directory(), clock-min(clock, uint64(minAge.Microseconds()))
	return plan.connection.MergeDirectory(
		slices.Concat(newFenceRegisters(current, plan.group, fence), newReturnTargets(current, plan.group)))
}

// checkForcedReleases fails if only some of members mark their records in a forced recovery. The others could form a
// quorum first, and the former would then free their void values.
func checkForcedReleases(members []wire.NodeStatus) error {
	isOld := func(node wire.NodeStatus) bool { return node.RecoveryProgress == 0 }
	index := slices.IndexFunc(members, isOld)
	if index < 0 || !slices.ContainsFunc(members, func(node wire.NodeStatus) bool { return !isOld(node) }) {
		return nil
	}
	return fmt.Errorf("%s runs the older version %q, with which the group could lose its remaining records; upgrade it",
		members[index].Address, members[index].Version)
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

// fetchQuorumClock returns the time in Unix microseconds that the clocks of three of members have reached.
func (c *Client) fetchQuorumClock(ctx context.Context, members []wire.NodeStatus) (uint64, error) {
	clocks := make([]uint64, len(members))
	err := c.runConcurrently(len(members), func(index int) error {
		return c.retryCall(ctx, func() error {
			reply, err := rpc.Call(c.getEndpoint(members[index].Address), wire.GetStatus, wire.Empty{}, nil)
			clocks[index] = reply.Clock
			return err
		})
	})
	slices.Sort(clocks)
	return clocks[len(clocks)-quorum.Size], err
}

// newFenceRegisters raises the floor and the fence of the shards of group to fence, which the F of no earlier cycle
// exceeds (R29).
func newFenceRegisters(
	current *directory.Directory, group directory.GroupID, fence uint64,
) (registers []directory.Register) {
	var runs []directory.Move
	for shard := range current.Manifest.ShardCount {
		if current.GetPlacement(shard).Contains(group) {
			runs = directory.AppendMove(runs, directory.Move{FirstShard: shard, LastShard: shard})
		}
	}
	for _, run := range runs {
		fences := directory.NewThresholdRegisters(directory.KindFence, run.FirstShard, run.LastShard, fence)
		registers = append(registers, fences...)
	}
	return registers
}

// newReturnTargets returns each unfinished move to group to its owner. A command that has copied the records to the
// lost disks can still make group the owner, but the former owner then remains a target, and keeps its records.
func newReturnTargets(current *directory.Directory, group directory.GroupID) (registers []directory.Register) {
	logicalTime := current.GetLogicalTime()
	for shard := range current.Manifest.ShardCount {
		if placement := current.GetPlacement(shard); placement.Contains(group) && placement.Owner.Group != group {
			owner := placement.Owner.Group
			target := directory.NewMoveTarget(placement.HighestTag.Counter+1, logicalTime, owner, owner)
			registers = append(registers, directory.NewTargetRegister(shard, target))
		}
	}
	return registers
}
