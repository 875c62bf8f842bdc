package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// The committer also compacts, so it must not wait for space that only compaction can free. Requests therefore leave
// the compaction reserve unused. On a full volume they are divided, and compaction runs between their parts.

// persistRequests is persistBatch for a batch from the queue.
func (c *committer) persistRequests(current *commitBatch) (writtenBatch, error) {
	if len(current.records()) == 0 {
		return c.persistBatch(current)
	}
	c.restartStallTimer()
	defer c.clearPendingRecord()
	if err := c.prepareFiles(current.records()); err != nil {
		return writtenBatch{commitBatch: current}, err
	}
	if c.waitForSpareFiles(len(current.buffer)) && c.admitsGrowth(current.records()) {
		if hasRoom, err := c.findRoom(len(current.buffer)); err != nil {
			return writtenBatch{commitBatch: current}, err
		} else if hasRoom {
			return c.persistBatch(current)
		}
	}
	return writtenBatch{commitBatch: current}, c.commitInParts(current)
}

// computeWrittenBytes returns the size of the full segments and of the used part of the active one.
func (c *committer) computeWrittenBytes() int64 {
	if c.active == nil {
		return c.compactor.fullBytes
	}
	return c.compactor.fullBytes + c.active.appendOffset
}

// lacksCompactionSpace reports whether a batch of batchBytes would take space that compaction or evacuation needs.
func (c *committer) lacksCompactionSpace(batchBytes int) bool {
	unusedBytes := c.usage.diskBytes - c.computeWrittenBytes() - int64(vfs.RoundUpToBlock(batchBytes))
	return unusedBytes < c.usage.computeCompactionReserveBytes()+c.usage.computeEvacuationBytes(0)
}

// waitForSpareFiles waits while the maintainer allocates or frees the space that a batch of batchBytes lacks.
// It reports false if the volume is too full for that.
func (c *committer) waitForSpareFiles(batchBytes int) (hasSpace bool) {
	store := c.store
	store.waitUntil(func() bool {
		store.usage.writtenBytes = c.computeWrittenBytes() + int64(vfs.RoundUpToBlock(batchBytes))
		c.usage = store.usage
		if gapBytes := int(c.usage.pendingGapBytes); gapBytes > 0 && c.lacksCompactionSpace(batchBytes+gapBytes) {
			store.maintainer.signal.Notify()
			return store.Err() != nil
		}
		if !c.usage.needsSpareFile() {
			return true
		}
		store.maintainer.signal.Notify()
		return (!c.lacksCompactionSpace(batchBytes) && c.usage.canCopyRecords(batchBytes)) || store.Err() != nil
	})
	return !c.usage.isVolumeFull || !c.lacksCompactionSpace(batchBytes)
}

// reserveGapStep reports whether the current pass may copy its next records beside a batch of batchBytes. It may wait
// for a spare file. A pass that leaves a gap must not use the reserve, which holds the copies of one segment.
// Otherwise:
//  1. The volume is full, and the copies of a newer segment fill half of the reserve.
//  2. The node restarts, and has to compact the oldest segment first.
//  3. Its copies do not fit, so every commit waits for free space.
func (c *committer) reserveGapStep(batchBytes int) bool {
	stepBytes := c.compactor.computeGapStepBytes(&c.usage)
	if stepBytes == 0 || !c.lacksCompactionSpace(batchBytes+stepBytes+int(c.usage.pendingGapBytes)) {
		return true
	}
	c.waitForSpareFiles(batchBytes + stepBytes)
	return !c.lacksCompactionSpace(batchBytes + stepBytes)
}

// admitsGrowth reports whether records may add data. A store without a segment can only wait for one.
func (c *committer) admitsGrowth(records []byte) bool {
	if c.active == nil {
		return true
	}
	if c.usage.isVolumeFull && !c.usage.canCopyRecords(len(records)) {
		return false
	}
	return c.usage.hasFilesFor(int64(len(records))) || c.usage.hasFilesFor(measureLargestRecord(records))
}

// compactForSpace compacts until a batch of batchBytes leaves the compaction reserve unused. It reports false if that
// is impossible, because it has copied every segment, or so little has become garbage since it last did.
func (c *committer) compactForSpace(batchBytes int) (hasSpace bool, err error) {
	computeGarbageBytes := func() int64 { return c.computeWrittenBytes() - c.usage.table.RecordBytes }
	if c.waitForSpareFiles(batchBytes) || c.active == nil {
		return true, nil
	}
	c.residualGarbageBytes = min(c.residualGarbageBytes, computeGarbageBytes())
	if computeGarbageBytes()-c.residualGarbageBytes < c.computePartBytes() {
		return false, nil
	}
	compactor := &c.compactor
	for lastGeneration := c.active.generation; len(compactor.full) > 0 &&
		compactor.full[0].generation <= lastGeneration; {
		compactor.forcedGeneration = max(compactor.forcedGeneration, compactor.full[0].generation)
		if err := c.commitRecords(nil); err != nil {
			return false, err
		}
		if c.waitForSpareFiles(batchBytes) {
			return true, nil
		}
	}
	c.residualGarbageBytes = computeGarbageBytes()
	return false, nil
}

// computePartBytes returns the size of a part of a batch, unless one record is larger. It fits in every file.
func (c *committer) computePartBytes() int64 {
	partBytes := vfs.RoundUpToBlock(c.usage.computePassBytes() / maxUnusedFraction)
	return min(partBytes, max(c.usage.smallestFileBytes-segmentHeaderBytes, vfs.BlockBytes))
}

// commitInParts persists and merges the records of current in several batches, which fit in the existing files.
func (c *committer) commitInParts(current *commitBatch) error {
	c.applier.waitUntilIdle()
	if err := c.evacuateAll(); err != nil {
		return err
	}
	for offset, records := 0, current.records(); offset < len(records); {
		remaining := records[offset:]
		part := cutPart(remaining, int(c.computePartBytes())-batchHeaderBytes)
		hasSpace, err := c.compactForSpace(batchHeaderBytes + len(part))
		if err == nil {
			err = c.prepareFiles(part) // The maintainer may have created a small file since the last call.
		}
		if err != nil {
			return err
		}
		if c.active != nil && c.active.computeRoomBytes() >= int64(batchHeaderBytes+len(cutPart(part, 0))) {
			part = cutPart(part, int(c.active.computeRoomBytes())-batchHeaderBytes)
		}
		admitted := part
		// A withdrawn batch had its space when it was staged. If it were refused, a later replay could still load it.
		if !current.isWithdrawn && (!hasSpace || !c.admitsGrowth(part)) {
			var refusedEnds []int
			admitted, refusedEnds = c.removeGrowth(part)
			if len(refusedEnds) > 0 && c.store.runtime.Now() < c.usage.firstFullTime+fullVolumeDelay {
				platform.Sleep(c.store.runtime, shortageRetryDelay)
				continue
			}
			for _, end := range refusedEnds {
				c.refuseRecord(current, offset+end)
			}
		}
		if len(admitted) > 0 {
			if err := c.commitRecords(admitted); err != nil {
				return err
			}
		}
		offset += len(part)
	}
	return nil
}

// cutPart returns the first records, with up to maxBytes or else as few as possible. It does not end between two system
// records.
func cutPart(records []byte, maxBytes int) []byte {
	length, followsSystemRecord := 0, false
	for record := range register.Records(records) {
		if length > 0 && length+len(record) > maxBytes && (!followsSystemRecord || !record.IsSystem()) {
			break
		}
		length, followsSystemRecord = length+len(record), record.IsSystem()
	}
	return records[:length]
}

// removeGrowth returns part without the user records that add data, and the offsets at which those end. It also omits
// the records that change nothing, which may not fit in a file either.
func (c *committer) removeGrowth(part []byte) (admitted []byte, removedEnds []int) {
	offset := 0
	for candidate := range register.Records(part) {
		offset += len(candidate)
		c.store.table.VisitChanges(candidate, func(stored, record register.Record) bool {
			if !record.IsSystem() && measureWithoutMark(record) > measureWithoutMark(stored) {
				removedEnds = append(removedEnds, offset)
			} else {
				admitted = append(admitted, candidate...)
			}
			return false
		})
	}
	return admitted, removedEnds
}

// refuseRecord fails the request of the record that ends at endOffset in current. It was admitted for free space that
// something else has taken since.
func (c *committer) refuseRecord(current *commitBatch, endOffset int) {
	store := c.store
	refusal := fmt.Errorf("%w: the node's volume is full, and its files of %d bytes hold %d bytes of records",
		register.ErrNoSpace, c.usage.diskBytes, c.usage.table.RecordBytes)
	store.updateState(func() { store.lastRefusal, store.lastRefusalTime = refusal, store.runtime.Now() })
	if index, _ := slices.BinarySearch(current.requestEnds, endOffset); index < len(current.callbacks) {
		current.failRequest(index, refusal)
	} else {
		c.bulkRefusal = refusal
	}
}

// forwardBulkRefusal fails the first request of current if it continues one of which a slice was refused.
func (c *committer) forwardBulkRefusal(current *commitBatch) {
	if c.bulkRefusal != nil && current.isBulk && len(current.callbacks) > 0 {
		current.failRequest(0, c.bulkRefusal)
		c.bulkRefusal = nil
	}
}

// failRequest makes the callback at index receive refusal, unless the store fails.
func (b *commitBatch) failRequest(index int, refusal error) {
	done := b.callbacks[index]
	b.callbacks[index] = func(err error) { done(cmp.Or(err, refusal)) }
}
