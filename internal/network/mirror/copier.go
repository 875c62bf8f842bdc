package mirror

import (
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// copier fills the next bank of a Writer from its table.
type copier struct {
	writer *Writer
	// records and hashes are reusable memory.
	records []register.Record
	hashes  []uint64
}

// planStep returns the next step, which needs no lock of its caller. The caller holds the mutex of the Writer.
func (c *copier) planStep() (step func()) {
	s := &c.writer.banks
	source, target, hashes := s.table, s.next, register.HashRange{First: s.nextHash, Last: math.MaxUint64}
	// The cost depends on the number of records, because large values are not copied.
	meanRecordBytes := int(s.usage.RecordBytes / max(s.usage.RecordCount, 1))
	maxBytes := c.writer.scaleLimit(copyStepRecordCount * max(meanRecordBytes, lineBytes))
	return func() {
		source.RLock()
		defer source.RUnlock()
		c.records, c.hashes = c.records[:0], c.hashes[:0]
		lastHash := source.VisitRange(hashes, maxBytes, func(record register.Record) {
			// A bank uses no bit of the hash that a hash tag determines.
			c.records, c.hashes = append(c.records, record), append(c.hashes, register.HashName(record.Name()))
		})
		c.writer.withLock(func() { c.storeRecords(target, lastHash) })
	}
}

// storeRecords adds the records up to lastHash to target, unless it has been retired, and publishes it once it is
// complete.
func (c *copier) storeRecords(target *bankWriter, lastHash uint64) {
	s := &c.writer.banks
	for index := 0; index < len(c.records) && s.next == target; index++ {
		if index%copyChunkLength == 0 {
			target.prefetchCells(c.hashes[index:min(index+copyChunkLength, len(c.hashes))])
		}
		c.writer.storeInNextBank(c.records[index], c.hashes[index])
	}
	if s.next != target {
		return
	}
	s.nextHash = lastHash + 1
	if lastHash == math.MaxUint64 {
		s.next = nil
		c.writer.replaceCurrentBank(target)
	}
}
