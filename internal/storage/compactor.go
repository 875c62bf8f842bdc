package storage

import (
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// compactor empties the oldest segments in passes. A pass scans the table for the records that those segments hold
// and adds them to the batches being committed anyway. It reads no segment, and cannot restore a dropped record.
// It belongs to the committer.
type compactor struct {
	// full holds the segments before the active one, oldest first.
	full      []*segment
	fullBytes int64
	// The current pass covers full[:passSegmentCount], of passBytes in total. Each partition accounts for
	// partitionBytes.
	passSegmentCount          int
	passBytes, partitionBytes int64
	pass                      table.CompactionPass
	// debtBytes is the size of the segment data that should have been compacted by now.
	debtBytes int64
	// lastCleanupOrdinal is the newest segment that existed at the last request. Cleanup stops after it, so an idle
	// store copies each record at most once, unless it is in an oversized file, which is not reused.
	lastCleanupOrdinal uint64
	// forcedGeneration is the newest segment that cleanup compacts however little garbage there is.
	forcedGeneration uint64
	// isOldestLive is the result of the last check since a segment was added.
	isOldestLive bool
}

func (c *compactor) addSegment(full *segment) {
	c.full = append(c.full, full)
	c.fullBytes += full.fileBytes
	c.isOldestLive = false
}

// measureSegments updates the sums after files have been extended.
func (c *compactor) measureSegments() {
	c.fullBytes, c.passBytes = 0, 0
	for index, full := range c.full {
		c.fullBytes += full.fileBytes
		if index < c.passSegmentCount {
			c.passBytes += full.fileBytes
		}
	}
}

// isOldestNearlyDead reports whether compacting the oldest segment is so cheap that it need not wait for the threshold.
// Records that are rewritten in a cycle thus take little more space than their size. After a negative result it checks
// again only when another segment is full. Such a segment is then usually dead, so that its pass scans nothing.
func (c *compactor) isOldestNearlyDead(source *table.Table) bool {
	if !c.isOldestLive {
		liveBytes := source.EstimatePassBytes(c.full[0].tableGeneration)
		c.isOldestLive = 100*liveBytes > nearlyDeadPercent*c.full[0].fileBytes
	}
	return !c.isOldestLive
}

// hasCleanup reports whether compaction has to run even without requests: to remove damage, up to forcedGeneration,
// or because deletes or dropped shards have left much more garbage than writes do.
func (c *compactor) hasCleanup(usage *usage, isRemovingDamage bool) bool {
	if len(c.full) == 0 {
		return false
	}
	hasGarbage := c.fullBytes > usage.amplifiedBytes()+maxLagSegmentCount*usage.segmentBytes
	return (isRemovingDamage && c.full[0].isUntrusted) || c.full[0].generation <= c.forcedGeneration ||
		(hasGarbage && (c.full[0].ordinal <= c.lastCleanupOrdinal || usage.isOversized(c.full[0].preparedBytes)))
}

// isBehind reports whether the debt is too large to leave to the next request.
func (c *compactor) isBehind() bool { return c.debtBytes > compactionSpeedFactor*bulkSliceBytes }

// stallsRequests reports whether the debt must be paid before the next request is written.
func (c *compactor) stallsRequests(usage *usage) bool {
	maxDebtBytes := max(maxLagSegmentCount*usage.segmentBytes, compactionSpeedFactor*maxBatchBytes)
	return c.debtBytes > maxDebtBytes || (c.debtBytes > 0 && c.fullBytes > usage.computeThreshold(stallPercent))
}

// addDebt accounts for a batch with requestBytes of requests, and starts a pass if one is due.
func (c *compactor) addDebt(source *table.Table, requestBytes int, usage *usage, isRemovingDamage bool) {
	hasCleanup := c.hasCleanup(usage, isRemovingDamage)
	if c.passSegmentCount == 0 {
		excessBytes := c.fullBytes
		if !hasCleanup {
			excessBytes -= usage.compactionThresholdBytes()
		}
		if len(c.full) == 0 || (excessBytes < 0 && !c.isOldestNearlyDead(source)) {
			c.debtBytes = 0
			return
		}
		c.startPass(min(excessBytes, c.fullBytes/maxPassFraction))
		c.partitionBytes = c.passBytes/int64(max(source.CountPassPartitions(), 1)) + 1
	}
	paddedBytes := int64(vfs.RoundUpToBlock(requestBytes))
	if c.fullBytes > usage.computeThreshold(stallPercent) {
		c.debtBytes += stallSpeedFactor * paddedBytes
	} else {
		c.debtBytes += compactionSpeedFactor * paddedBytes
	}
	if hasCleanup && requestBytes == 0 {
		c.debtBytes = max(c.debtBytes, compactionSpeedFactor*bulkSliceBytes)
	}
}

// startPass selects the oldest segment, and the following ones that fit in maxBytes.
func (c *compactor) startPass(maxBytes int64) {
	c.passSegmentCount, c.passBytes = 1, c.full[0].fileBytes
	for _, next := range c.full[1:] {
		if c.passBytes+next.fileBytes > maxBytes {
			break
		}
		c.passSegmentCount++
		c.passBytes += next.fileBytes
	}
	c.pass = table.CompactionPass{Through: c.full[c.passSegmentCount-1].tableGeneration}
}

// narrowPass reduces the current pass to the oldest segment, which then needs only the space for its own copies.
func (c *compactor) narrowPass() {
	if c.passSegmentCount > 1 {
		c.partitionBytes = c.partitionBytes*c.full[0].fileBytes/max(c.passBytes, 1) + 1
		c.startPass(0)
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
	for c.passSegmentCount > 0 && !c.pass.IsComplete() && c.debtBytes > 0 && len(current.buffer) < maxLength {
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

// takeCompactedSegments ends the pass if it is complete, and returns its segments. The caller has made every
// copy durable (R22).
func (c *compactor) takeCompactedSegments() (compacted []*segment) {
	if c.passSegmentCount == 0 || !c.pass.IsComplete() {
		return nil
	}
	compacted, c.full = c.full[:c.passSegmentCount], c.full[c.passSegmentCount:]
	c.fullBytes -= c.passBytes
	c.passSegmentCount = 0
	return compacted
}
