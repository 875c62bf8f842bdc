package table

import (
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Generation identifies the segment that holds a record. It wraps around, so fewer than 2^15 may be in use at a time.
type Generation uint16

const (
	generationWindow = 1 << 15
	// prefetchPartitionCount is the distance at which a pass prefetches the indexes, which are scattered in memory.
	prefetchPartitionCount = 4
)

// countAfter returns the number of generations between earlier and g. It is at least generationWindow if g is at or
// before earlier.
func (g Generation) countAfter(earlier Generation) uint32 { return uint32(g - earlier - 1) }

// CompactionPass is an incremental pass over the records, system records included, whose generation is at most
// Through. While it lasts, every call of Merge and AdvancePass must pass a later generation.
type CompactionPass struct {
	Through        Generation
	partitionIndex uint64
}

// IsComplete reports whether no record has a generation at or below Through.
func (s *CompactionPass) IsComplete() bool { return s.partitionIndex > systemPartitionIndex }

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
	for ; maxPartitionCount > 0 && !pass.IsComplete(); maxPartitionCount-- {
		if !t.hasGroup(pass.partitionIndex) {
			pass.partitionIndex += partitionsPerGroup
			continue
		}
		owner, through := t.getPartition(pass.partitionIndex), pass.Through
		if owner.oldestGeneration.countAfter(through) >= generationWindow {
			t.prefetchSlots(min(pass.partitionIndex+prefetchPartitionCount, systemPartitionIndex))
			// An interrupted partition is scanned again from its start, because its slots may have moved.
			slots, oldestCount := owner.slots, newGeneration.countAfter(through)
			for index := range slots {
				copied := &slots[index]
				count := copied.generation.countAfter(through)
				if copied.isEmpty() { // This compiles to a conditional move. A branch would often mispredict.
					count = generationWindow - 1
				}
				if oldestCount = min(oldestCount, count); count < generationWindow {
					continue
				}
				if maxBytes <= 0 {
					return
				}
				cell := t.arena.prefetchCell(copied)
				copied.generation, maxBytes = newGeneration, maxBytes-len(cell)
				if cells = append(cells, cell); len(cells) == chunkLength {
					visitCells()
				}
			}
			owner.oldestGeneration = through + 1 + Generation(oldestCount)
		}
		pass.partitionIndex++
	}
}

func (t *Table) prefetchSlots(partitionIndex uint64) {
	if slots := t.getPartition(partitionIndex).slots; len(slots) > 0 {
		prefetch.Range(unsafe.Pointer(&slots[0]), min(len(slots)*int(slotBytes), 2*maxPrefetchBytes))
	}
}

// EstimatePassBytes estimates the size of the records that a pass with this Through would visit. It examines the
// first partitions, until they have held sampleLength records. It extrapolates by bytes and not by partitions, because
// the partitions of other groups' shards are empty. It takes the lock.
func (t *Table) EstimatePassBytes(through Generation, sampleLength int) int64 {
	t.RLock()
	defer t.RUnlock()
	var sampledBytes, visitedBytes int
	for index := uint64(0); index <= systemPartitionIndex && sampleLength > 0; index++ {
		for sampled := range t.getPartition(index).occupiedSlots {
			cellBytes := len(t.arena.getCell(sampled))
			sampleLength--
			sampledBytes += cellBytes
			if sampled.generation.countAfter(through) >= generationWindow {
				visitedBytes += cellBytes
			}
		}
	}
	return int64(float64(t.stats.RecordBytes) * float64(visitedBytes) / float64(max(sampledBytes, 1)))
}
