package directory

import (
	"math"
	"math/bits"
	"slices"
)

// A fork is the first move away from a group after a forced recovery during which it owned the shard. The lost disks
// may have known of another move, which began a second branch of owners (R19). Each move inherits the forks among the
// 31 counters before its own, so that an owner can tell the moves of another branch from those that it has missed. A
// move that inherits a fork and changes the logical time counts as a fork too.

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
	moves, logicalTime := append([]Assignment{placement.Owner}, placement.Targets...), d.GetLogicalTime()
	// A move of a retained shard merges both branches, so it follows the owners of both.
	if !slices.ContainsFunc(placement.Targets, Assignment.IsRetaining) {
		for _, move := range moves {
			forks |= move.getForks(counter)
		}
	}
	isRecovered := placement.Owner.GetLogicalTime() < d.GetGroup(placement.Owner.Group).GetForcedRecoveryTime()
	hasLogicalTime := func(move Assignment) bool { return move.GetLogicalTime() == logicalTime }
	if (isRecovered || forks != 0) && !slices.ContainsFunc(moves, hasLogicalTime) {
		forks |= 1
	}
	return forks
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

// HasNoForkAfter reports whether a has forks, but none above the counter of other. If a follows from other, both then
// have one logical time.
func (a Assignment) HasNoForkAfter(other Assignment) bool {
	latestOffset := uint64(bits.TrailingZeros32(uint32(a.getForks(a.Tag.Counter))))
	return a.HasFork() && a.Tag.Counter <= other.Tag.Counter+latestOffset
}
