package directory

import (
	"math"
	"slices"
)

// A fork is a move away from a group that has had a forced recovery while it owned the shard. The lost disks may have
// known of another move, which began a second branch of owners (R19). Each move inherits the forks among the 31
// counters before its own, so that an owner can tell the moves of another branch from those that it has missed.

const (
	// forkFlag marks the sequence of a move that has forks. Every clock of release 0.3.0 is below it.
	forkFlag = 1 << 63
	// forkShift is the position of the forks in the writer ID of such a move.
	forkShift = 32
)

// forkSet has bit i set if the move i counters before a given counter is a fork.
type forkSet uint32

// computeForks returns the forks of a new move of the shards with placement. counter exceeds those of placement.
func (d *Directory) computeForks(placement *Placement, counter uint64) (forks forkSet) {
	if placement.Owner.GetLogicalTime() < d.GetGroup(placement.Owner.Group).GetForcedRecoveryTime() {
		forks = 1
	}
	if slices.ContainsFunc(placement.Targets, Assignment.IsRetaining) {
		return forks // The move merges both branches, so it follows the owners of both.
	}
	for _, target := range placement.Targets {
		forks |= target.getForks(counter)
	}
	return forks | placement.Owner.getForks(counter)
}

// withForks returns a with forks in its tag. It returns a unchanged if forks is empty.
func (a Assignment) withForks(forks forkSet) Assignment {
	if forks != 0 {
		a.Tag.Sequence |= forkFlag
		a.Tag.WriterID = uint64(forks)<<forkShift | a.Tag.WriterID&math.MaxUint32
	}
	return a
}

// getForks returns the forks of a relative to counter, which is at least that of a.
func (a Assignment) getForks(counter uint64) forkSet {
	if !a.HasFork() {
		return 0
	}
	return forkSet(a.Tag.WriterID>>forkShift) << (counter - a.Tag.Counter)
}

// HasFork reports whether the move of a is a fork or has inherited one.
func (a Assignment) HasFork() bool { return a.Tag.Sequence&forkFlag != 0 }

// HasForkUnknownTo reports whether a has a fork that other lacks, although its counter is at most that of other.
func (a Assignment) HasForkUnknownTo(other Assignment) bool {
	counter := max(a.Tag.Counter, other.Tag.Counter)
	return (a.getForks(counter)&^other.getForks(counter))>>(counter-other.Tag.Counter) != 0
}
