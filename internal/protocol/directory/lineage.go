package directory

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// A group whose forced recovery has missed a move serves a shard at the same time as its owner (R19). The tags of
// moves and sweeps say what their authors knew, so that both groups detect this without comparing clocks.

// ForcedSequence is the sequence of an incarnation from a forced recovery, whose counter is at least its time (R19).
const ForcedSequence = math.MaxUint64

// inheritedTimeFlag marks the sequence of a later incarnation, whose other bits are the time of that recovery. The time
// thus outlasts the replacement of all members. Release 0.3.0 uses its clock as the sequence, which is below this flag.
const inheritedTimeFlag = 1 << 63

// GetIncarnationSequence returns the sequence of a new incarnation in g, unless that is from a forced recovery.
func (g Group) GetIncarnationSequence() uint64 { return inheritedTimeFlag | g.GetForcedRecoveryTime() }

// GetForcedRecoveryTime returns the time of the latest forced recovery of g in Unix microseconds, or 0.
func (g Group) GetForcedRecoveryTime() (recoveryTime uint64) {
	for _, incarnation := range g.View {
		if incarnation.Sequence == ForcedSequence {
			recoveryTime = max(recoveryTime, incarnation.Counter)
		} else if incarnation.Sequence >= inheritedTimeFlag {
			recoveryTime = max(recoveryTime, incarnation.Sequence-inheritedTimeFlag)
		}
	}
	return recoveryTime
}

// ListForcedGroups returns the groups, removed ones included, that have had a forced recovery.
func (d *Directory) ListForcedGroups() (groups []Group) {
	for _, id := range d.ListGroups(GroupActive, GroupDraining, GroupRemoved) {
		if group := d.GetGroup(id); group.GetForcedRecoveryTime() != 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

// GetLogicalTime returns the time in Unix microseconds just after the latest forced recovery that d knows of.
func (d *Directory) GetLogicalTime() (logicalTime uint64) {
	for _, group := range d.ListForcedGroups() {
		logicalTime = max(logicalTime, group.GetForcedRecoveryTime())
	}
	return logicalTime + 1
}

// NewMoveTarget returns the target of a move of the shards with placement to destination. Its sequence is the logical
// time of d in nanoseconds, where release 0.3.0 puts its clock.
func (d *Directory) NewMoveTarget(placement *Placement, counter uint64, destination GroupID) Assignment {
	target := Assignment{Group: destination, Tag: register.Tag{
		Counter: counter, Sequence: d.GetLogicalTime() * uint64(time.Microsecond),
		WriterID: computeMoveID(placement.Owner.Group, destination),
	}}
	return target.withForks(d.computeForks(placement, counter))
}

// NewSpeculativeTarget returns the target by which group keeps records that are stale unless the owner of placement is
// on another branch. Its sequence exceeds that of a move by 1 ns.
func (d *Directory) NewSpeculativeTarget(placement *Placement, group GroupID) Assignment {
	target := d.NewMoveTarget(placement, placement.HighestTag.Counter+1, group)
	target.Tag.Sequence++
	return target
}

// HasSpeculativeTarget reports whether the target of group in placement is from NewSpeculativeTarget. Its source may be
// an earlier owner. A tag of release 0.3.0 can have the same sequence, but names no source.
func (d *Directory) HasSpeculativeTarget(placement *Placement, group GroupID) bool {
	return slices.ContainsFunc(placement.Targets, func(target Assignment) bool {
		return target.Group == group && (target.Tag.Sequence&^forkFlag)%uint64(time.Microsecond) == 1 &&
			slices.ContainsFunc(d.ListGroups(GroupActive, GroupDraining, GroupRemoved), target.IsMoveFrom)
	})
}

// computeMoveID returns an even writer ID. Concurrent moves to different groups thus have different tags.
func computeMoveID(source, destination GroupID) uint64 {
	return (bits.RotateLeft64(uint64(source), 1) ^ uint64(destination)) << 1
}

// IsMoveFrom reports whether a is known to be from a move away from source.
func (a Assignment) IsMoveFrom(source GroupID) bool {
	expected := a
	expected.Tag.WriterID = computeMoveID(source, a.Group)
	return a == expected.withForks(a.getForks(a.Tag.Counter))
}

// GetLogicalTime returns the logical time of the move of a, or its clock if release 0.3.0 began it.
func (a Assignment) GetLogicalTime() uint64 {
	return (a.Tag.Sequence &^ forkFlag) / uint64(time.Microsecond)
}

// IsMoveBefore reports whether a is from a move that did not know of the latest forced recovery of group.
func (a Assignment) IsMoveBefore(group Group) bool {
	return a.Tag != InitialTag && a.GetLogicalTime() < group.GetForcedRecoveryTime()
}

// HasLogicalTimeOf reports whether the latest forced recovery that the move of a knew of is that of group.
func (a Assignment) HasLogicalTimeOf(group Group) bool {
	return a.Tag.Sequence&^forkFlag == (group.GetForcedRecoveryTime()+1)*uint64(time.Microsecond)
}

// NewRetainingTarget returns the target by which group keeps the records that the owner of p may lack. Its writer ID
// is odd.
func (p *Placement) NewRetainingTarget(group GroupID) Assignment {
	return Assignment{Group: group, Tag: register.Tag{
		Counter: p.HighestTag.Counter + 1, Sequence: p.Owner.Tag.Sequence &^ forkFlag, WriterID: uint64(group)<<1 | 1,
	}}
}

// IsRetaining reports whether a is from NewRetainingTarget.
func (a Assignment) IsRetaining() bool { return a.Tag.WriterID&1 != 0 }

// Cycle describes the author of a sweep. Release 0.3.0 leaves Origin and LogicalTime zero.
type Cycle struct {
	// Origin is a group that the cycle has scanned.
	Origin GroupID
	// LogicalTime is the result of GetLogicalTime before its first scan.
	LogicalTime uint64
	sweep       uint64
}

// IsBefore reports whether c may have begun before the latest forced recovery of group. Without a logical time, it
// uses the sweep, which is below the clocks of the cycle (R29).
func (c Cycle) IsBefore(group Group) bool {
	return cmp.Or(c.LogicalTime, c.sweep) < group.GetForcedRecoveryTime()
}

// SetCycle records the author in a sweep register. It leaves other registers unchanged.
func (r *Register) SetCycle(author Cycle) {
	if r.Key.Kind == KindSweep {
		r.Tag.Sequence, r.Tag.WriterID = author.LogicalTime, uint64(author.Origin)
	}
}

// GetSweepCycle returns the author of the sweep of shard.
func (d *Directory) GetSweepCycle(shard int) Cycle {
	var highest register.Tag
	for shardCount := 1; shardCount <= d.Manifest.ShardCount; shardCount *= 2 {
		key := Key{Kind: KindSweep, Index: shard &^ (shardCount - 1), Group: GroupID(shardCount)}
		if tag := d.GetRegister(key).Tag; highest.Less(tag) {
			highest = tag
		}
	}
	return Cycle{Origin: GroupID(highest.WriterID), LogicalTime: highest.Sequence, sweep: highest.Counter}
}
