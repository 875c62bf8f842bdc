package replica

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ListContestedShards returns the current directory, and the shards whose sweep the node has not freed and may be from
// a cycle that left out records of its group, because of a forced recovery (R28). It does not serve while there is one.
func (r *Replica) ListContestedShards() (current *directory.Directory, shards []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.Directory(), r.listContestedShards(r.Snapshot())
}

// listContestedShards is ListContestedShards for a caller that holds the mutex.
func (r *Replica) listContestedShards(current *Snapshot) (shards []int) {
	if r.local.FreedSweeps == nil {
		return nil
	}
	forced := current.Directory.ListForcedGroups()
	if len(forced) == 0 {
		return nil
	}
	for shard := range current.Directory.Manifest.ShardCount {
		placement := current.Directory.GetPlacement(shard)
		if placement.Sweep <= r.local.FreedSweeps.findRun(shard).Sweep || !placement.Contains(current.Target.Group) {
			continue
		}
		if own := current.Target.Group; own != placement.Owner.Group &&
			current.Directory.HasSpeculativeTarget(placement, own) {
			continue
		}
		if isContested(placement, current.Directory.GetSweepCycle(shard), current.Target.Group, forced) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// isContested reports whether cycle, which has swept placement, may have left out records that own holds.
func isContested(
	placement *directory.Placement, cycle directory.Cycle, own directory.GroupID, forced []directory.Group,
) bool {
	owner := placement.Owner
	if cycle.Origin != own && slices.ContainsFunc(placement.Targets, directory.Assignment.IsRetaining) {
		return true
	}
	// The sweep of another owner can arrive before the retaining target does.
	isForeign := cycle.Origin != own && cycle.Origin != owner.Group
	if own == owner.Group && isForeign && mayBeFromOtherBranch(cycle, owner) {
		return true
	}
	return slices.ContainsFunc(forced, func(group directory.Group) bool {
		// A sweep of release 0.3.0 has no origin. A target that trusted it could restore what it has once dropped.
		mayBeOrigin := cycle.Origin == group.ID || (cycle.Origin == 0 && own == owner.Group)
		isSuccessor := owner.IsMoveFrom(group.ID) && !owner.IsMoveBefore(group)
		switch {
		case cycle.IsBefore(group): // The marks may have been on the lost disks.
			return mayBeOrigin || owner.Group == group.ID || isSuccessor
		case owner.IsMoveBefore(group): // The recovered group may have missed the move to the owner.
			return isForeign && mayBeOrigin && group.ID != owner.Group
		}
		return isForeign && isSuccessor && cycle.Origin != group.ID // It may have missed a move to the origin.
	})
}

// mayBeFromOtherBranch reports whether a fork may separate owner from the origin of cycle, which is another group.
// Either the cycle knew of a recovery that the move to owner did not, or that move follows a fork and a recovery that
// the cycle did not know of.
func mayBeFromOtherBranch(cycle directory.Cycle, owner directory.Assignment) bool {
	if cycle.Origin == 0 || owner.IsMoveFrom(cycle.Origin) {
		return false
	}
	return cycle.LogicalTime > owner.GetLogicalTime() || (cycle.LogicalTime < owner.GetLogicalTime() && owner.HasFork())
}

// newRetainingTargets returns a target for each shard that received gives to another group, in a move that may not
// have copied it from the node's group (R19). That group may have acknowledged writes that the other one lacks. As a
// target it keeps them, and every operation reads both groups (R10). R11 allows a needless target.
func (r *Replica) newRetainingTargets(current *Snapshot, received []directory.Register) (targets []directory.Register) {
	own := current.Group
	isOwn := func(target directory.Assignment) bool { return target.Group == own.ID }
	isOwnRetaining := func(target directory.Assignment) bool { return isOwn(target) && target.IsRetaining() }
	var shards []int
	for _, entry := range received {
		if entry.Key.Kind == directory.KindOwner || entry.Key.Kind == directory.KindTarget {
			previous := current.Directory.GetPlacement(entry.Key.Index)
			if isOwn(previous.Owner) || slices.ContainsFunc(previous.Targets, isOwnRetaining) {
				shards = append(shards, entry.Key.Index)
			}
		}
	}
	// All five members may be on intact copies, which are as complete as trusted disks that have been stopped.
	isComplete := current.IsTrusted || (current.Metadata.IsIntactCopy && current.State != wire.StateRetired)
	if len(shards) == 0 || !isComplete || own.State == directory.GroupRemoved {
		return nil
	}
	next := current.Directory.Merge(received)
	forced := next.ListForcedGroups()
	// An incarnation of release 0.3.0 inherits no time, so a later move can know only of a lower one.
	if merged := next.GetGroup(own.ID); merged.GetForcedRecoveryTime() < own.GetForcedRecoveryTime() {
		own = merged
	}
	slices.Sort(shards)
	for _, shard := range slices.Compact(shards) {
		previous, placement := current.Directory.GetPlacement(shard), next.GetPlacement(shard)
		if slices.ContainsFunc(placement.Targets, isOwn) {
			continue
		}
		unseen := slices.DeleteFunc(append([]directory.Assignment{placement.Owner}, placement.Targets...),
			func(move directory.Assignment) bool {
				return isOwn(move) || move.IsRetaining() || move == previous.Owner ||
					slices.Contains(previous.Targets, move)
			})
		isConcurrent := func(move directory.Assignment) bool {
			return move.IsMoveBefore(own) || (isOwn(previous.Owner) &&
				(areConcurrentMoves(previous.Owner, move, forced) || haveDifferentForks(previous.Owner, move)))
		}
		switch {
		case slices.ContainsFunc(unseen, isConcurrent):
			targets = append(targets, directory.NewTargetRegister(shard, placement.NewRetainingTarget(own.ID)))
		case isOwn(previous.Owner) && slices.Contains(unseen, placement.Owner) &&
			mayBeConcurrentMoves(previous.Owner, placement.Owner, forced):
			// This node may only have missed some moves, so its records must not outlast a sweep of the owner.
			targets = append(targets, directory.NewTargetRegister(shard, next.NewSpeculativeTarget(placement, own.ID)))
		}
	}
	if len(targets) > 0 {
		r.Logger.Warn("another group has served the same shards since group recover; run rebalance to merge them",
			"shard_count", len(targets))
	}
	return targets
}

// mayBeConcurrentMoves reports whether a recovered group may have missed one of the moves previous and next, and have
// begun the other.
func mayBeConcurrentMoves(previous, next directory.Assignment, forced []directory.Group) bool {
	return previous.Tag != directory.InitialTag && !next.IsMoveFrom(previous.Group) &&
		slices.ContainsFunc(forced, func(group directory.Group) bool {
			return previous.IsMoveBefore(group) != next.IsMoveBefore(group)
		})
}

// areConcurrentMoves is mayBeConcurrentMoves if next cannot follow from previous: it lacks a recovery that previous
// knew of, or its counter leaves no room for a move in between. The tags of release 0.3.0 name no source and no logical
// time, so they never qualify as the later move.
func areConcurrentMoves(previous, next directory.Assignment, forced []directory.Group) bool {
	isEvidence := func(group directory.Group) bool {
		return (previous.HasLogicalTimeOf(group) && next.IsMoveBefore(group)) ||
			(next.HasLogicalTimeOf(group) && next.Tag.Counter <= previous.Tag.Counter+1)
	}
	return mayBeConcurrentMoves(previous, next, forced) && slices.ContainsFunc(forced, isEvidence)
}

// haveDifferentForks reports whether the forks of the two moves show that next does not follow from previous. A move of
// release 0.3.0 inherits no forks, so a fork that only previous has counts only if next has a lower logical time.
func haveDifferentForks(previous, next directory.Assignment) bool {
	return !next.IsMoveFrom(previous.Group) && (next.HasForkUnknownTo(previous) ||
		(next.HasNoForkAfter(previous) && previous.HasFork() && previous.GetLogicalTime() != next.GetLogicalTime()) ||
		(previous.HasForkUnknownTo(next) && next.GetLogicalTime() < previous.GetLogicalTime()))
}
