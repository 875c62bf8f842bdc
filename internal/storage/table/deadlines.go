package table

import (
	"math"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// NoDeadline is the earliest deadline of a partition without an expiring value.
const NoDeadline = math.MaxUint64

// Deadlines holds, for each partition, a lower bound on the deadlines of its values (R33). An index of the values
// themselves would cost memory for each, and a removal and an insertion for each refresh of a TTL.
type Deadlines [PartitionCount]uint64

// lowerDeadline includes deadline in the bound of the partition of hash. The caller holds the write lock.
func (t *Table) lowerDeadline(hash, deadline uint64) {
	if t.deadlines == nil {
		t.deadlines = new(Deadlines)
		for index := range t.deadlines {
			t.deadlines[index] = NoDeadline
		}
	}
	bound := &t.deadlines[hash>>partitionShift]
	*bound = min(*bound, deadline)
}

// HasSeenExpiry reports whether a record that was passed to MayCombine or Replay had a deadline or was a provisional
// tombstone. The commit marker then gets a version that release 0.4.0 refuses.
func (t *Table) HasSeenExpiry() bool { return t.hasSeenExpiry.Load() }

// CopyDeadlines sets copied to the current bounds, unless the table has no expiring value. It takes the lock. Its calls
// and those of VisitOverdue must not overlap.
func (t *Table) CopyDeadlines(copied *Deadlines) (hasExpiringValue bool) {
	t.RLock()
	defer t.RUnlock()
	if t.stats.ExpiringCount == 0 {
		return false
	}
	*copied = *t.deadlines
	return true
}

// VisitOverdue visits the names in a partition whose deadlines are at most clock, and makes its bound exact. It takes
// the lock for one leaf at a time, and calls afterLeaf without it. It follows CopyDeadlines.
func (t *Table) VisitOverdue(partitionIndex int, clock uint64, visit func(name []byte), afterLeaf func()) {
	hashes := getAlignedRange(uint64(partitionIndex)<<partitionShift, partitionShift)
	t.RLock()
	bound := &t.deadlines[partitionIndex]
	*bound = NoDeadline
	for {
		leaf, covered := t.findNonemptyLeaf(hashes)
		if leaf != nil {
			*bound = min(*bound, t.visitOverdueInLeaf(leaf, clock, visit))
		}
		t.RUnlock()
		afterLeaf()
		if leaf == nil || covered.Last == hashes.Last {
			return
		}
		hashes.First = covered.Last + 1
		t.RLock()
	}
}

func (t *Table) visitOverdueInLeaf(leaf *partition, clock uint64, visit func(name []byte)) (earliest uint64) {
	const prefetchDistance = 16
	earliest = NoDeadline
	for index := range leaf.slots {
		if later := leaf.getSlot(uint64(index + prefetchDistance)); !later.isEmpty() {
			prefetch.Value(&t.arena.getCell(later)[register.RecordHeaderBytes])
		}
		occupied := &leaf.slots[index]
		if occupied.isEmpty() {
			continue
		}
		record := register.Record(t.arena.getCell(occupied))
		if deadline := record.Deadline(); deadline != 0 && !t.isVoid(record, occupied.hash) {
			earliest = min(earliest, deadline)
			if deadline <= clock {
				visit(record.Name())
			}
		}
	}
	return earliest
}
