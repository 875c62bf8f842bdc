package replica

import (
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// ForcedSequence is the sequence of an incarnation from a forced recovery, whose counter is at least its time (R19).
const ForcedSequence = math.MaxUint64

// getForcedRecoveryTime returns the time of the latest forced recovery of group in Unix microseconds, or 0.
func getForcedRecoveryTime(group directory.Group) (recoveryTime uint64) {
	for _, incarnation := range group.View {
		if incarnation.Sequence == ForcedSequence {
			recoveryTime = max(recoveryTime, incarnation.Counter)
		}
	}
	return recoveryTime
}

// isMoveBefore reports whether the tag of an owner, which is that of its target, is from a move before recoveryTime.
func isMoveBefore(owner register.Tag, recoveryTime uint64) bool {
	moveTime := owner.Sequence / uint64(time.Microsecond)
	return moveTime != 0 && moveTime < recoveryTime
}

// ListContestedShards returns the swept shards of the node's group that moved before a forced recovery of a group other
// than their owner. That group may have served them too (R19).
func (r *Replica) ListContestedShards(current *directory.Directory) (shards []int) {
	if current.GetHighestSweep() == 0 {
		return nil
	}
	forced := slices.DeleteFunc(current.ListLiveGroups(), func(id directory.GroupID) bool {
		return getForcedRecoveryTime(current.GetGroup(id)) == 0
	})
	for shard := range current.Manifest.ShardCount {
		placement := current.GetPlacement(shard)
		isRival := func(id directory.GroupID) bool {
			return id != placement.Owner.Group &&
				isMoveBefore(placement.Owner.Tag, getForcedRecoveryTime(current.GetGroup(id)))
		}
		if placement.Sweep > 0 && placement.Contains(r.Snapshot().Target.Group) && slices.ContainsFunc(forced, isRival) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// newRetainingTargets returns a target for each shard that an owner among received takes from the node's group, in a
// move that preceded a forced recovery and that the recovery could not learn of (R19). The group may have acknowledged
// writes for that shard since. As a target it keeps them, and every operation reads both groups (R10).
//
// A wrong clock can only omit such a target, or add a needless one, which R11 allows.
func (r *Replica) newRetainingTargets(current *Snapshot, received []directory.Register) (targets []directory.Register) {
	if !current.IsTrusted || current.Group.State != directory.GroupActive {
		return nil
	}
	recoveryTime := getForcedRecoveryTime(current.Group)
	for _, entry := range received {
		if entry.Key.Kind != directory.KindOwner || !isMoveBefore(entry.Tag, recoveryTime) {
			continue
		}
		shard, own := entry.Key.Index, directory.Assignment{Group: current.Target.Group, Tag: entry.Tag}
		placement := current.Directory.GetPlacement(shard)
		if placement.Owner.Group == own.Group && !placement.Contains(entry.GetOwner()) {
			own.Tag.Counter++
			targets = append(targets, directory.NewTargetRegister(shard, own))
		}
	}
	if len(targets) > 0 {
		r.Logger.Warn("another group has served the same shards since group recover; run rebalance to merge them",
			"shard_count", len(targets))
	}
	return targets
}
