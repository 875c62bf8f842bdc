// Package mirror keeps a node's answers to recent queries in shared memory, from which its relay repeats them (R31).
//
// The node is the only writer of entries. It changes an entry under the table lock that hides the change from its own
// queries, so the relay can give only an answer that the node would give at the same instant. A region consists of a
// header, an index with linear probing, and the entries in the order of their allocation:
//
//	slot:  high bits of the name's hash (10 bits) | offset of the entry / entryAlignment (22 bits)
//	entry: sequence (8) | placement fingerprint (8) | capacity (2) | name length (2) | answer length (2) |
//	       record length (2) | name | wire.Answer with its value
package mirror

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

const (
	// LayoutVersion changes with the layout, because a supervisor can restart a node from another executable.
	LayoutVersion = 2

	regionBytes = 32 << 20
	headerBytes = 64
	// bytesPerSlot gives the index a sixteenth of the region. At most half of the slots are occupied.
	bytesPerSlot     = 64
	offsetBitCount   = 22
	offsetMask       = 1<<offsetBitCount - 1
	entryAlignment   = 8
	entryHeaderBytes = 24
	// maxEntryBytes excludes the values for which a node's wakeup is a small part of the cost.
	maxEntryBytes = 1024
	// chunkLength is the number of names whose cache misses overlap.
	chunkLength = 64
	// prefetchBytes covers an entry with a short name and a value of about 100 bytes.
	prefetchBytes = 192
)

type header struct {
	// sequence is odd while the Writer changes the index or stampHash. A Reader ends with an atomic addition of 0 to
	// it, which unlike a load cannot precede the reads that it validates.
	sequence atomic.Uint64
	id       atomic.Uint64
	// stampHash is that of the node's replies (R15), or 0 while the node answers all queries itself.
	stampHash atomic.Uint64
	// reservedBytes is growth of the table that the node has reserved, and that the Reader has not yet granted.
	reservedBytes atomic.Int64
	// frameCount and queryCount count what Readers have answered.
	frameCount, queryCount atomic.Uint64
}

// layout is the view of a region. No content of the region makes its methods panic.
type layout struct {
	header  *header
	slots   []uint32
	content []byte
}

func newLayout(content []byte) layout {
	return layout{
		header:  (*header)(unsafe.Pointer(&content[0])),
		slots:   unsafe.Slice((*uint32)(unsafe.Pointer(&content[headerBytes])), len(content)/bytesPerSlot),
		content: content,
	}
}

func (l *layout) getSlot(position uint64) *uint32 { return &l.slots[position&uint64(len(l.slots)-1)] }

func encodeSlot(hash uint64, offset int) uint32 {
	return uint32(hash>>32)&^offsetMask | uint32(offset/entryAlignment)
}

// getTail returns the content from the entry of slot on.
func (l *layout) getTail(slot uint32) []byte {
	return l.content[min(int(slot&offsetMask)*entryAlignment, len(l.content)-entryHeaderBytes):]
}

// prefetchEntries starts to load the entries that hashes probably select, so that their cache misses overlap.
func (l *layout) prefetchEntries(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Value(l.getSlot(hash))
	}
	for _, hash := range hashes {
		tail := l.getTail(*l.getSlot(hash))
		prefetch.Slice(tail[:min(len(tail), prefetchBytes)])
	}
}

// entry is a decoded entry. Its slices alias the region.
type entry struct {
	sequence, fingerprint uint64
	capacity, recordBytes int
	// answer is empty if the record is too large.
	name, answer []byte
}

// getEntrySequence returns the counter that is odd while the Writer overwrites the entry. A commit thus invalidates
// only the replies that contain one of its names.
func getEntrySequence(tail []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&tail[0])) }

func (e *entry) decode(tail []byte) {
	e.sequence = getEntrySequence(tail).Load()
	e.fingerprint = binary.LittleEndian.Uint64(tail[8:])
	lengths := binary.LittleEndian.Uint64(tail[16:])
	e.capacity, e.recordBytes = int(uint16(lengths)), int(lengths>>48)
	nameEnd := min(entryHeaderBytes+int(uint16(lengths>>16)), len(tail))
	e.name, e.answer = tail[entryHeaderBytes:nameEnd], tail[nameEnd:min(nameEnd+int(uint16(lengths>>32)), len(tail))]
}

func (e *entry) encode(tail []byte) {
	binary.LittleEndian.PutUint64(tail[8:], e.fingerprint)
	binary.LittleEndian.PutUint64(tail[16:],
		uint64(e.capacity)|uint64(len(e.name))<<16|uint64(len(e.answer))<<32|uint64(e.recordBytes)<<48)
	copy(tail[entryHeaderBytes+copy(tail[entryHeaderBytes:], e.name):], e.answer)
}

// find decodes the entry of name into found, and returns its slot. Without such an entry, it returns the empty slot
// for it. A Reader that races with the Writer can see no empty slot, and then gets nil.
func (l *layout) find(name []byte, hash uint64, found *entry) (slot *uint32, isFound bool) {
	for distance := range uint64(len(l.slots)) {
		slot = l.getSlot(hash + distance)
		value := *slot
		if value == 0 {
			return slot, false
		}
		if value&^offsetMask == encodeSlot(hash, 0) {
			if found.decode(l.getTail(value)); bytes.Equal(found.name, name) {
				return slot, true
			}
		}
	}
	return nil, false
}
