package table

import "github.com/korimo/quoreg/internal/protocol/register"

// RangeSummary describes the user records, tombstones included, with a hash in Hashes.
type RangeSummary struct {
	Hashes register.HashRange
	// Digest is an order-independent checksum of their name hashes, tags and marks, or 0 if there are none.
	Digest      uint64
	RecordCount int
}

// SummarizeRange returns the summary of hashes, which does not depend on how the table is split. It takes the lock.
func (t *Table) SummarizeRange(hashes register.HashRange) RangeSummary {
	t.RLock()
	defer t.RUnlock()
	return t.summarizeLeaves(hashes)
}

// summarizeLeaves is SummarizeRange for a caller that holds the lock.
func (t *Table) summarizeLeaves(hashes register.HashRange) RangeSummary {
	summary := RangeSummary{Hashes: hashes}
	if hashes.First == hashes.Last {
		for record := range t.recordsWithHash(hashes.First) {
			summary.Digest += computeDigest(hashes.First, record)
			summary.RecordCount++
		}
		return summary
	}
	for leaf, covered := range t.nonemptyLeaves(hashes) {
		if hashes.Intersect(covered) == covered {
			summary.Digest += leaf.digest
			summary.RecordCount += leaf.recordCount
			continue
		}
		for occupied := range leaf.occupiedSlots {
			if containsHash(hashes, occupied.hash) {
				summary.Digest += computeDigest(occupied.hash, t.arena.getRecord(occupied))
				summary.RecordCount++
			}
		}
	}
	return summary
}

// MeasureRange returns the size of the user records with a hash in hashes, void ones included, and the number of slots
// that it has examined. Those are only in the leaves at the ends of the range. It takes the lock.
func (t *Table) MeasureRange(hashes register.HashRange) (recordBytes int64, slotCount int) {
	t.RLock()
	defer t.RUnlock()
	for leaf, covered := range t.nonemptyLeaves(hashes) {
		if hashes.Intersect(covered) == covered {
			recordBytes += leaf.recordBytes
			continue
		}
		slotCount += len(leaf.slots)
		for index := range leaf.slots {
			if occupied := &leaf.slots[index]; !occupied.isEmpty() && containsHash(hashes, occupied.hash) {
				recordBytes += int64(len(t.arena.getRecord(occupied)))
			}
		}
	}
	return recordBytes, slotCount
}

// VisitSummaries visits the summary of each nonempty partition, in ascending order. It divides those with more than
// maxRecordCount records into smaller ranges. It takes the lock for one range at a time.
func (t *Table) VisitSummaries(maxRecordCount int, visit func(RangeSummary)) {
	for index := range uint64(PartitionCount) {
		t.visitSummariesOfRange(index<<partitionShift, partitionShift, max(maxRecordCount, maxLeafRecordCount), visit)
	}
}

func (t *Table) visitSummariesOfRange(firstHash uint64, shift uint, maxRecordCount int, visit func(RangeSummary)) {
	switch summary := t.SummarizeRange(getAlignedRange(firstHash, shift)); {
	case summary.RecordCount > maxRecordCount && 1<<shift >= minSplitHashCount:
		shift -= childBits
		for index := range uint64(childCount) {
			t.visitSummariesOfRange(firstHash+index<<shift, shift, maxRecordCount, visit)
		}
	case summary.RecordCount > 0:
		visit(summary)
	}
}
