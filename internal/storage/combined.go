package storage

import (
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

// logCombinedRecords makes the log hold the merged tag and mark of the records of current (R28). It adds such records
// to current, or commits them before it if the volume has no file for both.
func (c *committer) logCombinedRecords(current *commitBatch) error {
	source := c.store.table
	if (len(current.records()) == 0 && !source.HasUnloggedRecords()) || !source.MayCombine(current.records()) {
		return nil
	}
	c.applier.waitUntilIdle()
	// The results of replay have to be in the first batch, because its step of compaction can release their parts.
	canDivide := !source.HasUnloggedRecords()
	combined := collectCombinedRecords(source, current.records())
	batchBytes := len(current.buffer) + len(combined)
	if canDivide && len(combined) > 0 && int64(batchBytes) > c.usage.smallestFileBytes-segmentHeaderBytes {
		if hasRoom, err := c.findRoom(batchBytes); err != nil {
			return err
		} else if !hasRoom {
			return c.commitCombinedRecords(combined, len(current.buffer))
		}
	}
	current.appendRecords(combined)
	return nil
}

func collectCombinedRecords(source *table.Table, records []byte) (combined []byte) {
	source.VisitCombined(records, func(record register.Record) { combined = append(combined, record...) })
	return combined
}

// commitCombinedRecords commits combined in parts, and then compacts for a batch of batchBytes. That batch has nothing
// left to combine, because a combined record supersedes both of its origins.
func (c *committer) commitCombinedRecords(combined []byte, batchBytes int) error {
	for len(combined) > 0 {
		part := cutPart(combined, int(c.computePartBytes())-batchHeaderBytes)
		if _, err := c.compactForSpace(batchHeaderBytes + len(part)); err != nil {
			return err
		}
		if err := c.commitRecords(part); err != nil {
			return err
		}
		combined = combined[len(part):]
	}
	_, err := c.compactForSpace(batchBytes)
	return err
}
