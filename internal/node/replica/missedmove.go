package replica

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// ListContestedShards returns the current directory, and the shards whose sweep the node has not freed and may be from
// a cycle that left out its group, while two groups served them (R19). The node does not serve while there is one.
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
		origin := current.Directory.GetSweepOrigin(shard)
		if origin != current.Target.Group && mayHaveTwoOwners(placement, origin, forced) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// mayHaveTwoOwners reports whether origin may have run a cycle without another group of placement. Its sweep can
// arrive before the retaining target does.
func mayHaveTwoOwners(placement *directory.Placement, origin directory.GroupID, forced []directory.Group) bool {
	owner := placement.Owner
	if slices.ContainsFunc(placement.Targets, directory.Assignment.IsRetaining) {
		return true
	}
	return origin != owner.Group && slices.ContainsFunc(forced, func(group directory.Group) bool {
		if owner.IsMoveBefore(group) { // The recovered group may have missed the move to the owner.
			return group.ID != owner.Group && (origin == group.ID || origin == 0)
		}
		return owner.IsMoveFrom(group.ID) && origin != group.ID // It may have missed a move to origin.
	})
}

// newRetainingTargets returns a target for each shard that an owner among received takes from the node's group, in a
// move that may not have copied it from that group (R19). The group may have acknowledged writes that the new owner
// lacks. As a target it keeps them, and every operation reads both groups (R10). R11 allows a needless target.
func (r *Replica) newRetainingTargets(current *Snapshot, received []directory.Register) (targets []directory.Register) {
	own := current.Group
	if !current.IsTrusted || own.State != directory.GroupActive {
		return nil
	}
	var next *directory.Directory
	var forced []directory.Group
	for _, entry := range received {
		if entry.Key.Kind != directory.KindOwner {
			continue
		}
		shard := entry.Key.Index
		previous := current.Directory.GetPlacement(shard)
		if previous.Owner.Group != own.ID || previous.Contains(entry.GetOwner()) {
			continue
		}
		if next == nil {
			next = current.Directory.Merge(received)
			forced = next.ListForcedGroups()
		}
		placement := next.GetPlacement(shard)
		if !placement.Contains(own.ID) &&
			(placement.Owner.IsMoveBefore(own) || areConcurrentOwners(previous.Owner, placement.Owner, forced)) {
			targets = append(targets, directory.NewTargetRegister(shard, placement.NewRetainingTarget(own.ID)))
		}
	}
	if len(targets) > 0 {
		r.Logger.Warn("another group has served the same shards since group recover; run rebalance to merge them",
			"shard_count", len(targets))
	}
	return targets
}

// areConcurrentOwners reports whether a recovered group may have missed the move to one of previous and next, and have
// been the source of the move to the other.
func areConcurrentOwners(previous, next directory.Assignment, forced []directory.Group) bool {
	return previous.Tag != directory.InitialTag && !next.IsMoveFrom(previous.Group) &&
		slices.ContainsFunc(forced, func(group directory.Group) bool {
			return previous.IsMoveBefore(group) != next.IsMoveBefore(group)
		})
}
