package mirror

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// bankWriter maintains the index and allocates the cells of one bank. A cell keeps its address and capacity until the
// bank is discarded, so its sequence only increases.
type bankWriter struct {
	bank
	// offset is that of the bank in the region.
	offset int
	// usedSlotCount includes the slots of removed names.
	usedSlotCount int
	// usedBytes is the end of the last cell, and hugeBytes that of the pages that UseHugePages has been called for.
	usedBytes, hugeBytes int
	// expectedBytes is an upper bound on usedBytes for the records that the table had when the bank was created.
	expectedBytes int
	// freeCells holds, for each capacity, the offset of a free cell or 0. A free cell has the next one after its state.
	freeCells [maxCellLineCount + 1]uint32
	freeBytes int
}

func (b *bankWriter) getCapacityBytes() int { return (int(b.offsetMask) + 1) * lineBytes }

// getResidentBytes accepts nil.
func (b *bankWriter) getResidentBytes() int {
	if b == nil {
		return 0
	}
	return max(b.usedBytes, b.hugeBytes)
}

func (b *bankWriter) needsHugePage() bool {
	return b != nil && max(b.usedBytes, b.expectedBytes) >= minHugeBytes &&
		b.hugeBytes < b.usedBytes+hugePageMarginBytes && b.hugeBytes+hugepage.Bytes <= b.getCapacityBytes()
}

// needsReplacement reports whether the index is filling up, or a third of the bank is free.
func (b *bankWriter) needsReplacement() bool {
	return 100*b.usedSlotCount > growthLoadPercent*len(b.slots) ||
		3*b.freeBytes > max(b.usedBytes, min(hugepage.Bytes, b.getCapacityBytes()/16))
}

// prefetchCells starts to load the cells of hashes, so that their cache misses overlap.
func (b *bankWriter) prefetchCells(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Value(b.getSlot(hash))
	}
	for _, hash := range hashes {
		b.prefetchCell(hash, prefetchBytes)
	}
}

// find returns the slot of name and its cell, or nil and nil.
func (b *bankWriter) find(name []byte, hash uint64) (*atomic.Uint32, *cell) {
	for position := hash; ; position++ {
		var slot uint32
		if position, slot = b.probe(hash, position); slot == emptySlot || slot == removedSlot {
			return nil, nil
		}
		if found := b.getCell(slot); bytes.Equal(found.getName(found.loadState()), name) {
			return b.getSlot(position), found
		}
	}
}

// storeRecord makes record the answer for its name. It returns false if the bank is full, which then lacks the record.
func (b *bankWriter) storeRecord(record register.Record, hash uint64) bool {
	name, valueFlag := record.Name(), wire.AnswerHasValue
	cellBytes := cellStateBytes + len(record) - register.RecordHeaderBytes + wire.AnswerHeaderBytes
	if cellBytes > maxCellBytes {
		cellBytes, valueFlag = cellBytes-len(record.Value()), 0
	}
	lineCount := (cellBytes + lineBytes - 1) / lineBytes
	slot, previous := b.find(name, hash)
	if previous != nil {
		// A cell may be a line and a quarter too large, so that a value whose length varies usually stays in it.
		state := previous.loadState()
		if capacity := state.getLineCount(); lineCount <= capacity && capacity <= lineCount+lineCount/4+1 {
			previous.storeState(state + sequenceUnit)
			answer := wire.AppendRecordAnswer(previous.getAnswer(state)[:0], record, valueFlag)
			previous.storeState((state + sequenceUnit).advance(capacity, len(answer), len(name)))
			return true
		}
	} else if slot = b.claimSlot(hash); slot == nil {
		return false
	}
	offset := b.allocateCell(lineCount)
	if offset == 0 {
		return false
	}
	created := b.getCell(offset)
	answer := wire.AppendRecordAnswer(
		created[cellStateBytes+copy(created[cellStateBytes:], name):][:0], record, valueFlag)
	if previous != nil {
		b.freeCell(slot.Load())
	}
	slot.Store(b.computeSlotTag(hash) | offset)
	created.storeState(created.loadState().advance(lineCount, len(answer), len(name)))
	return true
}

// removeName removes the answer for name, if there is one.
func (b *bankWriter) removeName(name []byte, hash uint64) {
	if slot, _ := b.find(name, hash); slot != nil {
		b.freeCell(slot.Load())
		slot.Store(removedSlot)
	}
}

// claimSlot returns the slot for a new name, or nil if the index is full.
func (b *bankWriter) claimSlot(hash uint64) *atomic.Uint32 {
	for position := hash; 100*(b.usedSlotCount+1) <= maxLoadPercent*len(b.slots); position++ {
		switch slot := b.getSlot(position); slot.Load() {
		case emptySlot:
			b.usedSlotCount++
			return slot
		case removedSlot:
			return slot
		}
	}
	return nil
}

// allocateCell returns the offset in lines of a locked cell, or 0 if the bank is full.
func (b *bankWriter) allocateCell(lineCount int) (offset uint32) {
	if offset = b.freeCells[lineCount]; offset != 0 {
		b.freeCells[lineCount] = binary.LittleEndian.Uint32(b.getCell(offset)[cellStateBytes:])
		b.freeBytes -= lineCount * lineBytes
		return offset
	}
	if b.usedBytes+lineCount*lineBytes > b.getCapacityBytes() {
		return 0
	}
	offset = uint32(b.usedBytes / lineBytes)
	b.usedBytes += lineCount * lineBytes
	b.getCell(offset).storeState(sequenceUnit)
	return offset
}

// freeCell locks the cell of slot until it is used again.
func (b *bankWriter) freeCell(slot uint32) {
	freed := b.getCell(slot)
	state := freed.loadState()
	freed.storeState(state + sequenceUnit)
	binary.LittleEndian.PutUint32(freed[cellStateBytes:], b.freeCells[state.getLineCount()])
	b.freeCells[state.getLineCount()] = slot & b.offsetMask
	b.freeBytes += state.getLineCount() * lineBytes
}
