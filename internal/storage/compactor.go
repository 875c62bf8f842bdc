package storage

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// compactor empties full segments in passes. A pass scans the table for the records that those segments hold
// and adds them to the batches being committed anyway. It reads no segment, and cannot restore a dropped record.
// It belongs to the committer.
type compactor struct {
	// full holds the segments before the active one, oldest first.
	full      []*segment
	fullBytes int64
	// lastOrdinal is that of the last segment that was added to full.
	lastOrdinal uint64
	// selected holds the segments of the current pass, oldest first. The pass scans up to partitionCount partitions,
	// each of which accounts for partitionBytes.
	selected                       []*segment
	partitionCount, partitionBytes int64
	pass                           table.CompactionPass
	// isOverduePass is set if the pass is not for space, and so may be slow.
	isOverduePass bool
	// debtBytes is the size of the segment data that should have been compacted by now.
	debtBytes int64
	// lastCleanupOrdinal is the newest segment that existed at the last request. Cleanup stops after it, so an idle
	// store copies each record at most once, unless it is in an oversized file, which is not reused.
	lastCleanupOrdinal uint64
	// forcedGeneration is the newest segment that cleanup compacts however little garbage there is.
	forcedGeneration uint64
	// droppedGeneration is the newest segment that may hold a record which a move or a sweep has dropped from the
	// table. The segments through it are pinned: they leave only in order. Otherwise:
	//  1. Segment 1 holds a value, and segment 2 the tombstone of that name.
	//  2. A sweep drops the tombstone. Segment 2 is now all garbage, and leaves.
	//  3. A replay loads the deleted value. It is void, but a rebuild would merge it.
	droppedGeneration uint64
	// isSelectionEmpty is set from a selection without a result until another segment is full.
	isSelectionEmpty bool
}

func (c *compactor) addSegment(full *segment) {
	c.full = append(c.full, full)
	c.fullBytes += full.fileBytes
	c.lastOrdinal, c.isSelectionEmpty = full.ordinal, false
}

// measureSegments updates fullBytes after files have been extended or removed.
func (c *compactor) measureSegments() { c.fullBytes = sumFileBytes(c.full) }

func sumFileBytes(segments []*segment) (totalBytes int64) {
	for _, counted := range segments {
		totalBytes += counted.fileBytes
	}
	return totalBytes
}

// getOldestAge returns the number of full segments that have followed the oldest one, which exists.
func (c *compactor) getOldestAge() uint64 { return c.lastOrdinal - c.full[0].ordinal }

// mustCompactOldest reports whether the oldest segment, which exists, has to leave whatever its garbage is.
func (c *compactor) mustCompactOldest(isRemovingDamage bool) bool {
	oldest := c.full[0]
	return (isRemovingDamage && oldest.isUntrusted) || oldest.generation <= c.forcedGeneration ||
		c.getOldestAge() > 2*maxSegmentAge
}

// hasCleanup reports whether compaction has to run even without requests: for the oldest segment, or because deletes or
// dropped shards have left much more garbage than writes do.
func (c *compactor) hasCleanup(usage *usage, isRemovingDamage bool) bool {
	if len(c.full) == 0 {
		return false
	}
	hasGarbage := c.fullBytes > usage.amplifiedBytes()+maxLagSegmentCount*usage.segmentBytes
	return c.mustCompactOldest(isRemovingDamage) ||
		(hasGarbage && (c.full[0].ordinal <= c.lastCleanupOrdinal || usage.isOversized(c.full[0].preparedBytes)))
}

// isBehind reports whether the debt is too large to leave to the next request.
func (c *compactor) isBehind() bool { return c.debtBytes > compactionSpeedFactor*bulkSliceBytes }

// stallsRequests reports whether compaction must catch up before the next request is written.
func (c *compactor) stallsRequests(usage *usage) bool {
	maxDebtBytes := max(maxLagSegmentCount*usage.segmentBytes, compactionSpeedFactor*maxBatchBytes)
	return c.debtBytes > maxDebtBytes || (c.debtBytes > 0 && c.fullBytes > usage.computeThreshold(stallPercent))
}

// addDebt adds the compaction that is due for a batch with requestBytes of requests.
func (c *compactor) addDebt(requestBytes int, usage *usage, isRemovingDamage bool) {
	paddedBytes := int64(vfs.RoundUpToBlock(requestBytes))
	switch {
	case len(c.selected) == 0:
		c.debtBytes = 0
		return
	case c.fullBytes > usage.computeThreshold(stallPercent):
		c.debtBytes += stallSpeedFactor * paddedBytes
	case c.isOverduePass && c.fullBytes < usage.compactionThresholdBytes():
		c.debtBytes += overdueSpeedFactor * paddedBytes
	default:
		c.debtBytes += compactionSpeedFactor * paddedBytes
	}
	if requestBytes == 0 && c.hasCleanup(usage, isRemovingDamage) {
		c.debtBytes = max(c.debtBytes, compactionSpeedFactor*bulkSliceBytes)
	}
}

// startPass starts a pass over selected, which is a nonempty subsequence of full.
func (c *compactor) startPass(selected []*segment) {
	c.selected, c.partitionBytes = selected, sumFileBytes(selected)/max(c.partitionCount, 1)+1
	c.pass = table.CompactionPass{Through: selected[len(selected)-1].tableGeneration}
	for index := 0; len(selected) > 0; index++ {
		if c.full[index] == selected[0] {
			selected = selected[1:]
		} else {
			c.pass.RetainGeneration(c.full[index].tableGeneration)
		}
	}
}

// computeGapStepBytes returns a bound on the copies of one step if the current pass leaves a gap, and otherwise 0.
func (c *compactor) computeGapStepBytes(usage *usage) int {
	lastIndex := len(c.selected) - 1
	if lastIndex < 0 || c.selected[lastIndex] == c.full[lastIndex] {
		return 0
	}
	return int(min(sumLiveBytes(c.selected)*5/4, bulkSliceBytes+usage.largestRecordBytes))
}

// narrowPass reduces the current pass to its oldest segment, which then needs only the space for its own copies.
func (c *compactor) narrowPass() {
	if len(c.selected) > 1 {
		c.startPass(c.selected[:1])
	}
}

// copyLiveRecords advances the current pass until the debt is paid or it has added about bulkSliceBytes to current,
// which goes to a segment of generation. It keeps the buffer of current within roomBytes.
func (c *compactor) copyLiveRecords(
	source *table.Table, current *commitBatch, generation table.Generation, roomBytes int,
) {
	// The last copy exceeds the limit of a step, so half a block is left for it.
	maxLength := len(current.buffer) + bulkSliceBytes - vfs.BlockBytes/2
	appendRecord := func(record register.Record) { current.appendRecords(record) }
	for len(c.selected) > 0 && !c.pass.IsComplete() && c.debtBytes > 0 && len(current.buffer) < maxLength {
		freeBytes := max(roomBytes-len(current.buffer), 0)
		remainingBytes := min(maxLength-len(current.buffer), freeBytes+1)
		partitionCount := min(c.debtBytes, int64(remainingBytes))/c.partitionBytes + 1
		source.AdvancePass(&c.pass, generation, int(partitionCount), remainingBytes, freeBytes, appendRecord)
		if c.pass.BlockedBytes > 0 {
			return
		}
		c.debtBytes -= partitionCount * c.partitionBytes
	}
}

func (c *compactor) isPassComplete() bool { return len(c.selected) > 0 && c.pass.IsComplete() }

// finishPass ends a complete pass, and returns the segments that may leave. Records may have been dropped from them
// during the pass. The caller has made every copy durable (R22).
func (c *compactor) finishPass(allowsGaps bool) []*segment {
	compacted := c.selectRemovable(allowsGaps, func(full *segment) bool { return slices.Contains(c.selected, full) })
	c.full = slices.DeleteFunc(c.full, func(full *segment) bool { return slices.Contains(compacted, full) })
	c.selected = nil
	c.measureSegments()
	return compacted
}
