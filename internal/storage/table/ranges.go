package table

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// windowFillFactor leaves room for the random variation in the number of records in a window.
	windowFillFactor = 0.9
	// minWindowShare is the least share of a partition in a window. It bounds the passes over the partition's index.
	minWindowShare = 1.0 / 16
)

func containsHash(hashes register.HashRange, hash uint64) bool {
	return hashes.First <= hash && hash <= hashes.Last
}

// VisitRange visits the user records, tombstones included, with a hash from hashes.First to lastHash, in a
// deterministic order. lastHash is below hashes.Last only if the records total at least maxBytes, which they exceed by
// at most the records of one hash. Void records count toward maxBytes, but are not visited.
func (t *Table) VisitRange(hashes register.HashRange, maxBytes int, visit func(register.Record)) (lastHash uint64) {
	remainingBytes := max(maxBytes, 1)
	var selected []slot
	for index := hashes.First >> partitionShift; index <= hashes.Last>>partitionShift; {
		owner := t.getPartition(index)
		if owner.recordCount == 0 {
			index++
			continue
		}
		window := t.selectWindow(index, hashes, remainingBytes)
		selected = slices.Grow(selected[:0], min(owner.recordCount, remainingBytes/register.RecordHeaderBytes))
		selectedCellBytes := 0
		for _, candidate := range owner.slots {
			if candidate.hash-window.First <= window.Last-window.First && !candidate.isEmpty() {
				selected = append(selected, candidate)
				selectedCellBytes += len(t.arena.getCell(&candidate))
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
		index = hashes.First >> partitionShift
	}
	return hashes.Last
}

// selectWindow returns the initial subrange of hashes in a nonempty partition. Their records probably have a little
// less than maxBytes, so that only the last, small window of a visit needs sorting.
func (t *Table) selectWindow(partitionIndex uint64, hashes register.HashRange, maxBytes int) register.HashRange {
	const hashesPerPartition = 1 << partitionShift
	meanRecordBytes := float64(t.stats.RecordBytes) / float64(t.stats.RecordCount+t.stats.TombstoneCount)
	partitionBytes := meanRecordBytes * float64(t.getPartition(partitionIndex).recordCount)
	share := windowFillFactor * float64(maxBytes) / partitionBytes
	width := uint64(min(max(share, minWindowShare), 1) * hashesPerPartition)
	first := max(hashes.First, partitionIndex*hashesPerPartition)
	return register.HashRange{First: first, Last: min(hashes.Last, first+min(width-1, ^first%hashesPerPartition))}
}

func (t *Table) prefetchCells(slots []slot) {
	for index := range slots {
		t.arena.prefetchCell(&slots[index])
	}
}

// DropRange removes up to maxCount user records with a hash in hashes. It takes the write lock for one nonempty
// partition at a time.
func (t *Table) DropRange(hashes register.HashRange, maxCount int) (droppedCount int) {
	shouldDrop := func(candidate *slot) bool {
		if droppedCount == maxCount || !containsHash(hashes, candidate.hash) {
			return false
		}
		droppedCount++
		return true
	}
	for _, partitionIndex := range t.listNonemptyPartitions(hashes) {
		if droppedCount < maxCount {
			t.dropFromPartition(partitionIndex, shouldDrop)
		}
	}
	return droppedCount
}

func (t *Table) listNonemptyPartitions(hashes register.HashRange) (partitionIndexes []uint64) {
	t.RLock()
	defer t.RUnlock()
	for index := hashes.First >> partitionShift; index <= hashes.Last>>partitionShift; index++ {
		if t.getPartition(index).recordCount > 0 {
			partitionIndexes = append(partitionIndexes, index)
		}
	}
	return partitionIndexes
}

func (t *Table) dropFromPartition(partitionIndex uint64, shouldDrop func(*slot) bool) {
	t.mutex.Lock()
	defer t.unlock()
	t.lockLayout()
	owner := t.getPartition(partitionIndex)
	for position := range owner.slots {
		// A removal can move a later slot to this position.
		for dropped := &owner.slots[position]; !dropped.isEmpty() && shouldDrop(dropped); {
			t.countRecord(owner, dropped.hash, t.arena.getRecord(dropped), -1)
			t.freeCell(dropped)
			owner.removeAt(uint64(position))
		}
	}
	t.resizeIndex(owner, owner.recordCount)
}
