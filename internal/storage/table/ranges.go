package table

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func containsHash(hashes register.HashRange, hash uint64) bool {
	return hashes.First <= hash && hash <= hashes.Last
}

// VisitRange visits the user records, tombstones included, with a hash from hashes.First to lastHash, in a
// deterministic order. lastHash is below hashes.Last only if the records total at least maxBytes, which they exceed by
// at most the records of one hash. Void records count toward maxBytes, but are not visited.
func (t *Table) VisitRange(hashes register.HashRange, maxBytes int, visit func(register.Record)) (lastHash uint64) {
	remainingBytes := max(maxBytes, 1)
	var selected []*slot
	for index := hashes.First >> partitionShift; index <= hashes.Last>>partitionShift; index++ {
		selected = selected[:0]
		for occupied := range t.getPartition(index).occupiedSlots {
			if containsHash(hashes, occupied.hash) {
				selected = append(selected, occupied)
			}
		}
		selectedCellBytes := 0
		for _, occupied := range selected {
			selectedCellBytes += len(t.arena.prefetchCell(occupied))
		}
		if selectedCellBytes >= remainingBytes { // The visit may end in this partition.
			slices.SortFunc(selected, func(left, right *slot) int { return cmp.Compare(left.hash, right.hash) })
		}
		for position, occupied := range selected {
			record := t.arena.getRecord(occupied)
			if !t.isVoid(record, occupied.hash) {
				visit(record)
			}
			remainingBytes -= len(record)
			if remainingBytes <= 0 && (position+1 == len(selected) || selected[position+1].hash != occupied.hash) {
				return occupied.hash
			}
		}
	}
	return hashes.Last
}

// DropRange removes the user records with a hash in hashes. It takes the write lock for one nonempty partition at a
// time.
func (t *Table) DropRange(hashes register.HashRange) {
	for _, partitionIndex := range t.listNonemptyPartitions(hashes) {
		t.dropFromPartition(partitionIndex, func(candidate *slot) bool { return containsHash(hashes, candidate.hash) })
	}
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
	t.stats.MemoryBytes += owner.resizeFor(owner.recordCount)
}
