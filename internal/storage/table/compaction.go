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
// Through and is not retained. While it lasts, every call of Merge and AdvancePass must pass a later generation, or one
// of the other space.
type CompactionPass struct {
	Through Generation
	// retained is 1 at the distance of each retained generation from Through. It is empty or ends with 0.
	retained []uint8
	// BlockedBytes is the size of the record that exceeded the roomBytes of the last AdvancePass, or 0.
	BlockedBytes int
	// System records are rarely rewritten, so they are often the only ones to visit, and come first.
	hasScannedSystemRecords bool
	// The leaves follow in descending order. The next one has the hash before lowestScannedHash, which wraps around,
	// because SetHasher can move records into leaves that have been scanned.
	lowestScannedHash uint64
	isComplete        bool
}

// RetainGeneration excludes a generation below Through from a pass that has not begun.
func (s *CompactionPass) RetainGeneration(generation Generation) {
	distance := s.Through.subtract(generation)
	s.retained = append(s.retained, make([]uint8, max(distance+2-len(s.retained), 0))...)
	s.retained[distance] = 1
}

// IsComplete reports whether no record has a generation of the pass.
func (s *CompactionPass) IsComplete() bool { return s.isComplete }

// finishLeaf moves the pass past its next leaf, whose hashes differ in their low shift bits.
func (s *CompactionPass) finishLeaf(shift uint) {
	if s.hasScannedSystemRecords {
		s.lowestScannedHash = getAlignedRange(s.lowestScannedHash-1, shift).First
	}
	s.hasScannedSystemRecords = true
}

// CountPassPartitions returns the number of leaves that a pass scans at most. It takes the lock.
func (t *Table) CountPassPartitions() (partitionCount int) {
	t.RLock()
	defer t.RUnlock()
	for index := uint64(0); index <= systemPartitionIndex; index++ {
		if t.hasGroup(index) {
			partitionCount += t.getPartition(index).countLeaves()
		}
	}
	return partitionCount
}

// AdvancePass visits the next records of pass and marks them with newGeneration, which is that of the active
// segment. It stops after maxPartitionCount leaves, near maxBytes of records, or before a record that would take
// them above roomBytes. It takes the lock.
func (t *Table) AdvancePass(
	pass *CompactionPass, newGeneration Generation, maxPartitionCount, maxBytes, roomBytes int,
	visit func(register.Record),
) {
	pass.BlockedBytes = 0
	// Only writers and the one compacting task access generations, so the read lock suffices and readers do not wait.
	t.RLock()
	defer t.RUnlock()
	cells := make([][]byte, 0, chunkLength)
	visitCells := func() {
		for _, cell := range cells {
			record := register.FirstRecord(cell)
			roomBytes += len(cell) - len(record)
			visit(record)
		}
		cells = cells[:0]
	}
	defer visitCells()
	through, retained := pass.Through, pass.retained
	if len(retained) == 0 {
		retained = []uint8{0}
	}
	for remainingBytes := t.generations.sumBytes(through, retained); remainingBytes > 0; {
		partitionIndex, hash := uint64(systemPartitionIndex), pass.lowestScannedHash-1
		if pass.hasScannedSystemRecords {
			partitionIndex = hash >> partitionShift
		}
		leaf, shift := t.getPartition(partitionIndex).findLeaf(hash)
		if !t.hasGroup(partitionIndex) {
			pass.finishLeaf(shift)
			continue
		}
		if maxPartitionCount <= 0 {
			return
		}
		maxPartitionCount--
		laterSlots := t.getPartition(partitionIndex - min(partitionIndex, prefetchPartitionCount)).slots
		prefetch.Slice(laterSlots[:min(len(laterSlots), prefetchSlotCount)])
		// An interrupted leaf is scanned again from its start, because its slots may have moved.
		slots := leaf.slots
		for index := range slots {
			copied := &slots[index]
			distance := copied.generation.subtract(through)
			if copied.isEmpty() { // These compile to conditional moves. A branch would often mispredict.
				distance = 1
			}
			if !copied.generation.isInSpaceOf(through) {
				distance = 1
			}
			if max(distance, 0)|int(retained[min(uint(-distance), uint(len(retained)-1))]) != 0 {
				continue
			}
			if maxBytes <= 0 {
				return
			}
			cell := t.arena.prefetchCell(copied)
			if len(cell) > roomBytes { // Until a record is visited, its cell bounds its size.
				visitCells()
				if recordBytes := len(register.FirstRecord(cell)); recordBytes > roomBytes {
					pass.BlockedBytes = recordBytes
					return
				}
			}
			roomBytes -= len(cell)
			t.generations.setGeneration(copied, len(cell), newGeneration)
			remainingBytes, maxBytes, cells = remainingBytes-int64(len(cell)), maxBytes-len(cell), append(cells, cell)
			if len(cells) == chunkLength {
				visitCells()
			}
		}
		pass.finishLeaf(shift)
	}
	pass.isComplete = true
}

// EstimatePassBytes returns about the size of the records that a pass with this Through would visit. It takes the lock.
func (t *Table) EstimatePassBytes(through Generation) int64 {
	t.RLock()
	defer t.RUnlock()
	return t.estimateRecordBytes(t.generations.sumBytes(through, nil))
}

// EstimateGenerationBytes returns about the size of the records with generation. It takes the lock.
func (t *Table) EstimateGenerationBytes(generation Generation) int64 {
	t.RLock()
	defer t.RUnlock()
	return t.estimateRecordBytes(t.generations.getBytes(generation))
}

func (t *Table) estimateRecordBytes(cellBytes int64) int64 {
	return int64(float64(cellBytes) / float64(max(t.arena.occupiedBytes, 1)) * float64(t.stats.RecordBytes))
}
