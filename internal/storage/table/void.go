package table

import "github.com/korimo/quoreg/internal/protocol/register"

// Sweeps is an immutable map from name hashes to sweeps (R25). A directory snapshot implements it.
type Sweeps interface {
	GetSweep(hash uint64) uint64
	GetHighestSweep() uint64
}

// SetSweeps makes the table treat the void records as absent (R28). They count in Stats and in the digests until
// DropVoid removes them. SetSweeps calls publish with the write lock held, so that a reader sees the records and the
// placement of the same sweep (R9).
func (t *Table) SetSweeps(sweeps Sweeps, publish func()) {
	t.mutex.Lock()
	defer t.unlock()
	t.lockLayout()
	t.sweeps, t.highestSweep = sweeps, sweeps.GetHighestSweep()
	publish()
}

// isVoid reports whether the mark of record, whose name has hash, is below its sweep. The caller holds the lock.
func (t *Table) isVoid(record register.Record, hash uint64) bool {
	return record.Counter() < t.highestSweep && t.isBelowSweep(record, hash)
}

// isBelowSweep is separate from isVoid so that the compiler inlines the check that decides for current records.
func (t *Table) isBelowSweep(record register.Record, hash uint64) bool {
	return !record.IsSystem() && record.Mark() < t.sweeps.GetSweep(hash)
}

// VisitVoid visits the void records with a hash in hashes, which VisitRange omits. The caller holds RLock.
func (t *Table) VisitVoid(hashes register.HashRange, visit func(register.Record)) {
	for leaf := range t.nonemptyLeaves(hashes) {
		for index := range leaf.slots {
			candidate := &leaf.slots[index]
			if candidate.isEmpty() || !containsHash(hashes, candidate.hash) {
				continue
			}
			if record := t.arena.getRecord(candidate); t.isVoid(record, candidate.hash) {
				visit(record)
			}
		}
	}
}

// HasVoidValue reports whether a void record with a hash in hashes is not a tombstone. It takes the read lock for one
// nonempty leaf at a time, and calls afterStep without the lock after each.
func (t *Table) HasVoidValue(hashes register.HashRange, afterStep func()) (hasValue bool) {
	for {
		t.RLock()
		leaf, covered := t.findNonemptyLeaf(hashes)
		if leaf != nil {
			t.VisitVoid(hashes.Intersect(covered), func(record register.Record) {
				hasValue = hasValue || !record.IsTombstone()
			})
		}
		t.RUnlock()
		afterStep()
		if hasValue || leaf == nil || covered.Last >= hashes.Last {
			return hasValue
		}
		hashes.First = covered.Last + 1
	}
}

// DropVoid frees the void records with a hash in hashes and a mark below sweep. It takes the write lock for one
// nonempty leaf at a time, and calls beforeStep without the lock before each. Any task may call it.
func (t *Table) DropVoid(hashes register.HashRange, sweep uint64, beforeStep func()) {
	shouldDrop := func(candidate *slot) bool {
		record := t.arena.getRecord(candidate)
		isDropped := t.isVoid(record, candidate.hash) && record.Mark() < sweep
		if isDropped && record.IsTombstone() {
			t.stats.ReclaimedTombstoneCount++
		}
		return isDropped
	}
	t.dropRecords(hashes, shouldDrop, func() bool {
		beforeStep()
		return true
	})
}
