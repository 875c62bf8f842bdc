package table

import (
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// A pass prefetches prefetchSlotCount slots at a distance of prefetchPartitionCount, because the indexes are scattered
// in memory.
const (
	prefetchPartitionCount = 2
	prefetchSlotCount      = 64
)

// CompactionPass is an incremental pass over the records, system records included, whose generation is at most
// Through. While it lasts, every call of Merge and AdvancePass must pass a later generation.
type CompactionPass struct {
	Through Generation
	// scannedCount counts partitions, in descending order. System records are rarely rewritten, so they are often the
	// only ones to visit, and come first.
	scannedCount uint64
	isComplete   bool
}

// IsComplete reports whether no record has a generation at or below Through.
func (s *CompactionPass) IsComplete() bool { return s.isComplete }

// CountPassPartitions returns the number of partitions that a pass scans at most. It takes the lock.
func (t *Table) CountPassPartitions() (partitionCount int) {
	t.RLock()
	defer t.RUnlock()
	for index := uint64(0); index <= systemPartitionIndex; index += partitionsPerGroup {
		if t.hasGroup(index) {
			partitionCount += partitionsPerGroup
		}
	}
	return partitionCount
}

// AdvancePass visits the next records of pass and marks them with newGeneration, which is at or before that of every
// later Merge. It stops after maxPartitionCount partitions, or near maxBytes of records. It takes the lock.
func (t *Table) AdvancePass(
	pass *CompactionPass, newGeneration Generation, maxPartitionCount, maxBytes int, visit func(register.Record),
) {
	// Only writers and the one compacting task access generations, so the read lock suffices and readers do not wait.
	t.RLock()
	defer t.RUnlock()
	cells := make([][]byte, 0, chunkLength)
	visitCells := func() {
		for _, cell := range cells {
			visit(register.FirstRecord(cell))
		}
		cells = cells[:0]
	}
	defer visitCells()
	through := pass.Through
	for remainingBytes := t.generations.sumBytes(through); remainingBytes > 0; pass.scannedCount++ {
		partitionIndex := systemPartitionIndex - pass.scannedCount%(systemPartitionIndex+1) // SetHasher can move records.
		if !t.hasGroup(partitionIndex) {
			continue
		}
		if maxPartitionCount <= 0 {
			return
		}
		maxPartitionCount--
		laterSlots := t.getPartition(partitionIndex - min(partitionIndex, prefetchPartitionCount)).slots
		prefetch.Slice(laterSlots[:min(len(laterSlots), prefetchSlotCount)])
		// An interrupted partition is scanned again from its start, because its slots may have moved.
		slots := t.getPartition(partitionIndex).slots
		for index := range slots {
			copied := &slots[index]
			distance := copied.generation.subtract(through)
			if copied.isEmpty() { // This compiles to a conditional move. A branch would often mispredict.
				distance = 1
			}
			if distance > 0 {
				continue
			}
			if maxBytes <= 0 {
				return
			}
			cell := t.arena.prefetchCell(copied)
			t.generations.setGeneration(copied, len(cell), newGeneration)
			remainingBytes, maxBytes, cells = remainingBytes-int64(len(cell)), maxBytes-len(cell), append(cells, cell)
			if len(cells) == chunkLength {
				visitCells()
			}
		}
	}
	pass.isComplete = true
}

// EstimatePassBytes returns about the size of the records that a pass with this Through would visit. It takes the lock.
func (t *Table) EstimatePassBytes(through Generation) int64 {
	t.RLock()
	defer t.RUnlock()
	share := float64(t.generations.sumBytes(through)) / float64(max(t.arena.occupiedBytes, 1))
	return int64(share * float64(t.stats.RecordBytes))
}
