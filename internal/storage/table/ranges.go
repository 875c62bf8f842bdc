package table

import (
	"cmp"
	"iter"
	"slices"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// windowFillFactor leaves room for the random variation in the number of records in a window.
	windowFillFactor = 0.9
	// minWindowShare is the least share of a leaf in a window. It bounds the passes over the leaf's index.
	minWindowShare = 1.0 / 16
	// dropPrefetchDistance is the number of slots by which the prefetches of a drop precede it.
	dropPrefetchDistance = 16
)

func containsHash(hashes register.HashRange, hash uint64) bool {
	return hashes.First <= hash && hash <= hashes.Last
}

// VisitRange visits the user records, tombstones included, with a hash from hashes.First to lastHash, in a
// deterministic order. lastHash is below hashes.Last only if the records total at least maxBytes, which they exceed by
// at most the records of one hash. Void records count toward maxBytes, but are not visited.
func (t *Table) VisitRange(hashes register.HashRange, maxBytes int, visit func(register.Record)) (lastHash uint64) {
	return t.VisitCandidates(hashes, nil, maxBytes, visit)
}

// VisitCandidates is VisitRange, but skips most leaves in which no name begins like prefix. A scan for a few names
// therefore reads little of a table whose other names differ from prefix in their first 8 bytes.
func (t *Table) VisitCandidates(
	hashes register.HashRange, prefix []byte, maxBytes int, visit func(register.Record),
) (lastHash uint64) {
	if hashes.First == hashes.Last {
		for record := range t.recordsWithHash(hashes.First) {
			if !t.isVoid(record, hashes.First) {
				visit(record)
			}
		}
		return hashes.Last
	}
	remainingBytes, nameMask := max(maxBytes, 1), computeNameMask(prefix)
	var selected []slot
	for {
		owner, covered := t.findCandidateLeaf(hashes, nameMask)
		if owner == nil {
			break
		}
		window := t.selectWindow(owner, covered, hashes, remainingBytes)
		selected = slices.Grow(selected[:0], min(owner.recordCount, remainingBytes/register.RecordHeaderBytes))
		selectedCellBytes := 0
		for index := range owner.slots {
			candidate := &owner.slots[index] // AdvancePass writes generation under RLock, so it is not copied.
			if candidate.hash-window.First <= window.Last-window.First && !candidate.isEmpty() {
				selected = append(selected,
					slot{hash: candidate.hash, pageNumber: candidate.pageNumber, cellIndex: candidate.cellIndex})
				selectedCellBytes += len(t.arena.getCell(candidate))
			}
		}
		if selectedCellBytes >= remainingBytes { // The visit may end in this window.
			slices.SortFunc(selected, func(left, right slot) int { return cmp.Compare(left.hash, right.hash) })
		}
		for position, occupied := range selected {
			if position%chunkLength == 0 {
				t.prefetchCells(selected[position:min(position+chunkLength, len(selected))])
			}
			record := t.arena.getRecord(&occupied)
			if !t.isVoid(record, occupied.hash) {
				visit(record)
			}
			remainingBytes -= len(record)
			if remainingBytes <= 0 && (position+1 == len(selected) || selected[position+1].hash != occupied.hash) {
				return occupied.hash
			}
		}
		if window.Last == hashes.Last {
			break
		}
		hashes.First = window.Last + 1
	}
	return hashes.Last
}

// recordsWithHash iterates over the user records with hash, void ones included, without scanning their leaf.
func (t *Table) recordsWithHash(hash uint64) iter.Seq[register.Record] {
	return func(yield func(register.Record) bool) {
		leaf := t.getLeaf(hash>>partitionShift, hash)
		for position := hash; len(leaf.slots) > 0; position++ {
			position = leaf.probe(hash, position)
			if probed := leaf.getSlot(position); probed.isEmpty() || !yield(t.arena.getRecord(probed)) {
				return
			}
		}
	}
}

// selectWindow returns the initial subrange of hashes in a nonempty leaf, whose hashes are covered. Its records
// probably have a little less than maxBytes, so that only the last, small window of a visit needs sorting.
func (t *Table) selectWindow(leaf *partition, covered, hashes register.HashRange, maxBytes int) register.HashRange {
	meanRecordBytes := float64(t.stats.RecordBytes) / float64(t.stats.RecordCount+t.stats.TombstoneCount)
	share := windowFillFactor * float64(maxBytes) / (meanRecordBytes * float64(leaf.recordCount))
	width := uint64(min(max(share, minWindowShare), 1) * float64(covered.Last-covered.First+1))
	window := hashes.Intersect(covered)
	window.Last = window.First + min(width-1, window.Last-window.First)
	return window
}

// findNonemptyLeaf returns the first of nonemptyLeaves, or nil.
func (t *Table) findNonemptyLeaf(hashes register.HashRange) (*partition, register.HashRange) {
	return t.findCandidateLeaf(hashes, 0)
}

// findCandidateLeaf returns the first of nonemptyLeaves that has all bits of nameMask, or nil.
func (t *Table) findCandidateLeaf(hashes register.HashRange, nameMask uint64) (*partition, register.HashRange) {
	for leaf, covered := range t.nonemptyLeaves(hashes) {
		if leaf.nameMask&nameMask == nameMask {
			return leaf, covered
		}
	}
	return nil, register.HashRange{}
}

func (t *Table) prefetchCells(slots []slot) {
	for index := range slots {
		t.arena.prefetchCell(&slots[index])
	}
}

// DropRange removes up to maxCount user records with a hash in hashes. It takes the write lock for one nonempty
// leaf at a time.
func (t *Table) DropRange(hashes register.HashRange, maxCount int) (droppedCount int) {
	shouldDrop := func(candidate *slot) bool {
		if droppedCount == maxCount {
			return false
		}
		droppedCount++
		return true
	}
	t.dropRecords(hashes, shouldDrop, func() bool { return droppedCount < maxCount })
	return droppedCount
}

// dropRecords removes the user records within hashes that shouldDrop selects. Before each nonempty leaf, it calls
// shouldContinue with no lock held.
func (t *Table) dropRecords(hashes register.HashRange, shouldDrop func(*slot) bool, shouldContinue func() bool) {
	for {
		t.RLock()
		leaf, covered := t.findNonemptyLeaf(hashes)
		t.RUnlock()
		if leaf == nil || !shouldContinue() {
			return
		}
		lastHash := t.dropFromLeaf(hashes.Intersect(covered), shouldDrop)
		if lastHash == hashes.Last {
			return
		}
		hashes.First = lastHash + 1
	}
}

// dropFromLeaf is dropRecords for the leaf of hashes.First. It returns the last of hashes that the leaf covers.
func (t *Table) dropFromLeaf(hashes register.HashRange, shouldDrop func(*slot) bool) (lastHash uint64) {
	t.mutex.Lock()
	defer t.unlock()
	t.lockLayout()
	owner, covered := t.findUserLeaf(hashes.First)
	initialBytes := t.stats.MemoryBytes + t.arena.occupiedBytes
	for position := range owner.slots {
		if later := owner.getSlot(uint64(position + dropPrefetchDistance)); !later.isEmpty() {
			prefetch.Value(&t.arena.getCell(later)[0])
		}
		// A removal can move a later slot to this position.
		dropped := &owner.slots[position]
		for !dropped.isEmpty() && containsHash(hashes, dropped.hash) && shouldDrop(dropped) {
			t.countRecord(owner, dropped.hash, t.arena.getRecord(dropped), -1)
			t.notifyObserverOfDrop(dropped)
			t.freeCell(dropped)
			owner.removeAt(uint64(position))
		}
	}
	t.resizeIndex(owner, owner.recordCount)
	t.pruneChildren(t.getPartition(hashes.First>>partitionShift), hashes.First, partitionShift)
	t.droppedBytes += max(0, initialBytes-t.stats.MemoryBytes-t.arena.occupiedBytes)
	return min(covered.Last, hashes.Last)
}

// CountDroppedBytes returns the memory that DropRange and DropVoid have freed. It takes the lock.
func (t *Table) CountDroppedBytes() int64 {
	t.RLock()
	defer t.RUnlock()
	return t.droppedBytes
}
