package storage

import (
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// compactionSpeedFactor is the ratio of the segment bytes that a step compacts to the bytes of its batch.
	compactionSpeedFactor = 4
	// maxPassFraction bounds a pass of several segments to 1/16 of the full segments, and so the space for its copies.
	maxPassFraction = 16
)

// compactor empties the oldest segments in passes. A pass sweeps the table for the records that those segments hold
// and adds them to the batches being committed anyway. It reads no segment, does no work per overwritten record, and
// cannot restore a dropped record. It belongs to the committer.
type compactor struct {
	// full holds the segments before the active one, oldest first.
	full      []*segment
	fullBytes int64
	// The current pass covers full[:passSegmentCount], of passBytes in total.
	passSegmentCount int
	passBytes        int64
	sweep            table.Sweep
}

func (c *compactor) addSegment(full *segment) {
	c.full = append(c.full, full)
	c.fullBytes += full.fileBytes
}

func (c *compactor) hasUntrustedSegment() bool { return len(c.full) > 0 && c.full[0].isUntrusted }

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
	c.sweep = table.Sweep{Through: c.full[c.passSegmentCount-1].tableGeneration}
}

// copyLiveRecords performs one step of compaction, if any is due, for a batch that goes to a segment of at least
// generation. The step is in proportion to the batch unless isUrgent is set.
func (c *compactor) copyLiveRecords(source *table.Table, current *batch, generation table.Generation, usage usage, isUrgent bool) {
	if c.passSegmentCount == 0 {
		excessBytes := c.fullBytes
		if !isUrgent {
			excessBytes -= usage.compactionThresholdBytes()
		}
		if len(c.full) == 0 || excessBytes < 0 {
			return
		}
		c.startPass(min(excessBytes, c.fullBytes/maxPassFraction))
	}
	maxBytes, maxPartitionCount := usage.batchLimitBytes(), table.PartitionCount+1
	if !isUrgent {
		stepBytes := compactionSpeedFactor * vfs.RoundUpToBlock(len(current.buffer))
		maxBytes = min(maxBytes, stepBytes)
		maxPartitionCount = int(table.PartitionCount*int64(stepBytes)/max(c.passBytes, 1)) + 1
	}
	source.AdvanceSweep(&c.sweep, generation, maxPartitionCount, maxBytes, func(record register.Record) {
		current.appendRecords(record)
	})
}

// takeCompactedSegments ends the pass if its sweep is complete, and returns its segments. The caller has made every
// copy durable (R22).
func (c *compactor) takeCompactedSegments() (compacted []*segment) {
	if c.passSegmentCount == 0 || !c.sweep.IsComplete() {
		return nil
	}
	compacted, c.full = c.full[:c.passSegmentCount], c.full[c.passSegmentCount:]
	c.fullBytes -= c.passBytes
	c.passSegmentCount = 0
	return compacted
}
