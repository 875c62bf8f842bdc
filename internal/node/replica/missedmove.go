package replica

import (
	"math"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// ForcedSequence is the sequence of an incarnation from a forced recovery, whose counter is at least its time (R19).
const ForcedSequence = math.MaxUint64

// newRetainingTargets returns a target for each shard that an owner among received takes from the node's group, in a
// move that preceded a forced recovery and that the recovery could not learn of (R19). The group may have acknowledged
// writes for that shard since. As a target it keeps them, and every operation reads both groups (R10).
//
// A wrong clock can only omit such a target, or add a needless one, which R11 allows.
func (r *Replica) newRetainingTargets(current *Snapshot, received []directory.Register) (targets []directory.Register) {
	if !current.IsTrusted || current.Group.State != directory.GroupActive {
		return nil
	}
	var recoveryTime uint64
	for _, incarnation := range current.Group.View {
		if incarnation.Sequence == ForcedSequence {
			recoveryTime = max(recoveryTime, incarnation.Counter)
		}
	}
	for _, entry := range received {
		moveTime := entry.Tag.Sequence / uint64(time.Microsecond) // An owner has the tag of its target.
		if entry.Key.Kind != directory.KindOwner || moveTime == 0 || moveTime >= recoveryTime {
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
