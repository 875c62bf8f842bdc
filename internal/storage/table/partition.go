package table

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// slot is one entry of an index. Four fit in a cache line.
type slot struct {
	hash uint64
	// pageNumber is 1 plus the index in arena.pages, or 0 if the slot is empty.
	pageNumber uint32
	cellIndex  uint16
	generation Generation
}

const slotBytes = int64(unsafe.Sizeof(slot{}))

func (s *slot) isEmpty() bool { return s.pageNumber == 0 }

func (s *slot) hasLocationOf(other *slot) bool {
	return s.pageNumber == other.pageNumber && s.cellIndex == other.cellIndex
}

// partition indexes one hash range by linear probing on the low bits of the hash. It fills one cache line.
//
// Invariant: len(slots) is 0 or a power of two above recordCount, so every probe ends at an empty slot.
type partition struct {
	slots       []slot
	digest      uint64
	recordCount int
	recordBytes int64
	// nameMask is the union of computeNameMask for the names that the partition has held since it was last empty.
	nameMask uint64
	// children is nil for a leaf. Otherwise the other fields are zero.
	children *[childCount]partition
}

// computeNameMask sets one of 16 bits for each of the first 1, 2, 4 and 8 bytes of name, as far as it has them. The
// mask of a prefix is therefore a subset of that of the name.
func computeNameMask(name []byte) (mask uint64) {
	var padded [8]byte
	copy(padded[:], name)
	start := binary.LittleEndian.Uint64(padded[:])
	for level := 0; level < 4 && 1<<level <= len(name); level++ {
		mask |= 1 << (16*level + int(mixBits(start<<(64-8<<level))%16))
	}
	return mask
}

// getSlot returns the slot at position modulo the slot count.
func (p *partition) getSlot(position uint64) *slot { return &p.slots[position&uint64(len(p.slots)-1)] }

// probe returns the first position from start whose slot is empty or has hash. The partition has slots.
func (p *partition) probe(hash, start uint64) uint64 {
	for position := start; ; position++ {
		if probed := p.getSlot(position); probed.hash == hash || probed.isEmpty() {
			return position
		}
	}
}

// find returns the slot and record of key, or nil and nil.
func (p *partition) find(key Key, records *arena) (*slot, register.Record) {
	if len(p.slots) == 0 {
		return nil, nil
	}
	for position := key.Hash; ; position++ {
		position = p.probe(key.Hash, position)
		probed := p.getSlot(position)
		if probed.isEmpty() {
			return nil, nil
		}
		if record := records.getRecord(probed); bytes.Equal(record.Name(), key.Name) {
			return probed, record
		}
	}
}

// findByLocation returns the slot of the record with hash that is stored at location.
func (p *partition) findByLocation(hash uint64, location *slot) *slot {
	position := hash
	for !p.getSlot(position).hasLocationOf(location) {
		position++
	}
	return p.getSlot(position)
}

// insert claims a slot for hash. The caller has called resizeIndex, and sets the location.
func (p *partition) insert(hash uint64) *slot {
	position := hash
	for !p.getSlot(position).isEmpty() {
		position++
	}
	p.recordCount++
	claimed := p.getSlot(position)
	claimed.hash = hash
	return claimed
}

// removeAt empties the slot at position, and moves later slots back so that no probe ends early.
func (p *partition) removeAt(position uint64) {
	mask := uint64(len(p.slots) - 1)
	for next := position + 1; !p.getSlot(next).isEmpty(); next++ {
		if displacement := (next - p.getSlot(next).hash) & mask; displacement >= next-position {
			*p.getSlot(position), position = *p.getSlot(next), next
		}
	}
	*p.getSlot(position) = slot{}
	p.recordCount--
}

// resizeIndex keeps the load factor of owner at recordCount records from 1/8 to 2/3. It invalidates the slot pointers
// of owner.
func (t *Table) resizeIndex(owner *partition, recordCount int) {
	if 3*recordCount <= 2*len(owner.slots) && 8*recordCount >= len(owner.slots) {
		return
	}
	previous := *owner
	owner.slots, owner.recordCount = nil, 0
	if recordCount > 0 {
		owner.slots = make([]slot, 1<<bits.Len(uint(3*recordCount/2)))
	} else {
		owner.nameMask = 0
	}
	for occupied := range previous.occupiedSlots {
		*owner.insert(occupied.hash) = *occupied
	}
	t.stats.MemoryBytes += int64(len(owner.slots)-len(previous.slots)) * slotBytes
}

// occupiedSlots iterates over the slots that hold a record.
func (p *partition) occupiedSlots(yield func(*slot) bool) {
	for index := range p.slots {
		if !p.slots[index].isEmpty() && !yield(&p.slots[index]) {
			return
		}
	}
}
