package table

import (
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// A merge can combine the tag of one record with the mark of another (R25). Replay cannot repeat such a merge: a sweep
// may have voided the first record before the second arrived, or may void one of them afterwards. The log therefore
// holds every combined record (R28), and replay keeps the record with the highest mark, and among those the highest
// tag.

// MayCombine reports whether the batch of records needs VisitCombined, which is false for current writes. The task that
// writes the log calls it for every batch, in order. It does not need the earlier batches to have been merged.
func (t *Table) MayCombine(records []byte) bool {
	lowestMark, hasSeenExpiry := uint64(math.MaxUint64), false
	for len(records) > 0 {
		var record register.Record
		record, records = cutRecord(records)
		if record.Flags() != 0 {
			hasSeenExpiry = hasSeenExpiry || record.DependsOnExpiry()
			if record.IsMarked() {
				t.highestRaisedMark = max(t.highestRaisedMark, record.Mark())
			}
		}
		if !record.IsSystem() {
			lowestMark = min(lowestMark, record.Mark())
		}
	}
	if hasSeenExpiry {
		t.hasSeenExpiry.Store(true)
	}
	return lowestMark <= t.highestRaisedMark && t.highestRaisedMark > 0 || len(t.unloggedRecords) > 0
}

// HasUnloggedRecords reports whether the next VisitCombined includes results of FinishReplay. The task that writes the
// log calls it.
func (t *Table) HasUnloggedRecords() bool { return len(t.unloggedRecords) > 0 }

// VisitCombined calls visit with each combined record that Merge(records) would store, so that the caller can add it
// to the batch of records. It follows MayCombine, once every earlier batch has been merged. It takes the lock.
func (t *Table) VisitCombined(records []byte, visit func(register.Record)) {
	t.RLock()
	defer t.RUnlock()
	if t.HasUnloggedRecords() { // A store with a host log has none, and calls HasUnloggedRecords on another task.
		for record := range register.Records(t.unloggedRecords) {
			visit(record)
		}
		t.unloggedRecords = nil
	}
	pending := map[string]register.Record{}
	for record := range register.Records(records) {
		if record.IsSystem() || record.Mark() > t.highestRaisedMark {
			continue
		}
		key := t.makeKey(record)
		if t.isVoid(record, key.Hash) {
			continue
		}
		stored, isPending := pending[string(key.Name)]
		if !isPending {
			stored = t.Find(key)
		}
		merged, isCombined := record, false
		if stored != nil {
			merged, isCombined = register.MergeRecords(stored, record)
		}
		pending[string(key.Name)] = merged
		if isCombined {
			visit(merged)
		}
	}
}

// Replay is Merge for a batch of the log. No other task may use the table yet.
func (t *Table) Replay(records []byte, generation Generation) {
	t.MayCombine(records)
	t.isReplaying = true
	t.Merge(records, generation)
	t.isReplaying = false
}

// deferConflict returns the one of two replayed records that has the higher mark, and keeps the other, which has the
// higher tag, for FinishReplay.
func (t *Table) deferConflict(first, second register.Record) register.Record {
	if first.Mark() < second.Mark() {
		first, second = second, first
	}
	t.conflictingRecords = append(t.conflictingRecords, second...)
	return append(register.Record(nil), first...)
}

// FinishReplay follows the last Replay. The caller has passed the replayed sweeps to SetSweeps, and no other task uses
// the table yet.
//
// If hasAllSweeps is set, it merges the deferred records that are not void. They arise when a shard is dropped and
// later returns with a lower mark, because drops are not logged. Otherwise a missing sweep may void them.
func (t *Table) FinishReplay(hasAllSweeps bool) {
	for record := range register.Records(t.conflictingRecords) {
		if key := t.makeKey(record); hasAllSweeps && !t.isVoid(record, key.Hash) {
			found, _ := t.getLeaf(key.Hash>>partitionShift, key.Hash).find(key, &t.arena)
			t.mergeRecord(record, key.Hash, found.generation)
			t.unloggedRecords = append(t.unloggedRecords, t.Find(key)...)
		}
	}
	t.conflictingRecords = nil
}
