// Package mirror keeps a complete copy of a node's table in shared memory, from which its relay answers queries without
// waking the node. The node has the Writer, and the relay a Reader. docs/internals/relay.md has the rules (R31).
//
// Each answer must be one that the node could give at the same instant. The node therefore changes an entry while its
// table lock hides that change from its own queries, and so before it acknowledges the store. Otherwise a read that
// begins after a completed write could get the old value from the mirrors of the members that acknowledged it.
//
// The two processes share no mutex, because either may be paused or killed. The header and each cell have a sequence
// lock instead: the Writer increments a counter before and after a change. A Reader discards what it has read unless
// that counter was even and is unchanged.
//
// A region is sparse. It consists of a header and two banks, each of which can hold a complete copy. Readers use one
// bank, and the node fills the other when it needs an index of another size or has too many free cells. A bank consists
// of an index with linear probing, and of one cell of whole cache lines per record:
//
//	slot: bits of the name's hash | offset of the cell in lines
//	cell: cellState (8) | name | wire.Answer, with its value if that fits
package mirror

import (
	"sync/atomic"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// LayoutVersion changes with the layout, because a supervisor can restart a node from another executable.
const LayoutVersion = 4

// Address is what a Reader needs to find a mirror.
type Address struct {
	RegionName string
	// ID is random, because a later region can have the same name.
	ID uint64
}

// header is the start of a region. Fields with different writers are in different cache lines.
type header struct {
	_ [platform.RegionOwnerBytes]byte

	// sequence is odd while the Writer changes settings or shards.
	sequence atomic.Uint64
	id       uint64
	settings settings
	_        [lineBytes - 16 - unsafe.Sizeof(settings{})]byte

	// reservedBytes is growth of the table that the node has reserved, and that Readers have not yet granted.
	reservedBytes atomic.Int64
	// sampleCount is the number of samples since the last Writer.TakeSamples.
	sampleCount atomic.Uint64
	_           [lineBytes - 16]byte

	// counts has one element for each Session of the relay.
	counts  [sessionCount]answerCounts
	shards  [directory.MaxShardCount]shardState
	samples [maxSampleCount]sample
	// quotaPrefixes has settings.quotaCount elements in use.
	quotaPrefixes [directory.MaxQuotaCount]quotaPrefix
}

// settings is what a Reader needs to answer a query.
type settings struct {
	// stampHash is that of the node's replies (R15), or 0 while the node answers all queries itself.
	stampHash                        uint64
	bankOffset, bankBytes, slotCount uint64
	shardCount                       uint32
	quotaCount                       uint16
	usesHashTags                     bool
}

// answerCounts counts what one Session has answered.
type answerCounts struct {
	QueryCounts
	_ [lineBytes - unsafe.Sizeof(QueryCounts{})]byte
}

// shardState is zero for a shard whose placement does not name the node's group.
type shardState struct{ fingerprint, sweep uint64 }

// cellState is the first word of a cell:
//
//	sequence (37 bits) | capacity in lines (5 bits) | answer length (11 bits) | name length (11 bits)
//
// The sequence is even only while a slot refers to the cell, and the cell holds the current record of its name.
type cellState uint64

const (
	cellStateBytes = 8
	lengthBitCount = 11
	lengthMask     = 1<<lengthBitCount - 1
	sequenceUnit   = cellState(1) << (2*lengthBitCount + 5)
)

func (s cellState) isLocked() bool      { return s&sequenceUnit != 0 }
func (s cellState) getNameBytes() int   { return int(s & lengthMask) }
func (s cellState) getAnswerBytes() int { return int(s >> lengthBitCount & lengthMask) }
func (s cellState) getLineCount() int   { return int(s % sequenceUnit >> (2 * lengthBitCount)) }

// advance returns the state that follows s for a cell with these lengths.
func (s cellState) advance(lineCount, answerBytes, nameBytes int) cellState {
	return s&^(sequenceUnit-1) + sequenceUnit +
		cellState((lineCount<<lengthBitCount|answerBytes)<<lengthBitCount|nameBytes)
}

// cell is the memory from the start of a cell on. It extends beyond the cell, as far as any cellState can refer.
type cell [cellStateBytes + 2*lengthMask]byte

func (c *cell) getStateWord() *uint64 { return (*uint64)(unsafe.Pointer(c)) }
func (c *cell) loadState() cellState  { return cellState(atomic.LoadUint64(c.getStateWord())) }

func (c *cell) getName(state cellState) []byte { return c[cellStateBytes:][:state.getNameBytes()] }

func (c *cell) getAnswer(state cellState) []byte {
	return c[cellStateBytes+state.getNameBytes():][:state.getAnswerBytes()]
}

// A removed name leaves removedSlot, and not emptySlot. A probe ends at an empty slot, so it would otherwise report the
// names behind that one as absent.
const (
	emptySlot   = 0
	removedSlot = 1
	slotBytes   = 4
)

// bank is the view of a bank. No content makes its methods panic.
type bank struct {
	slots []atomic.Uint32
	start unsafe.Pointer
	// offsetMask selects the offset in a slot.
	offsetMask uint32
}

// setBounds makes b the bank that described refers to, unless that is outside content.
func (b *bank) setBounds(content []byte, described *settings) (isValid bool) {
	offset, byteCount, slotCount := described.bankOffset, described.bankBytes, described.slotCount
	limit := uint64(len(content)) - uint64(len(cell{}))
	if offset > limit || byteCount > limit-offset || slotCount == 0 || slotCount > byteCount/slotBytes {
		return false
	}
	b.start = unsafe.Pointer(&content[offset])
	b.slots, b.offsetMask = unsafe.Slice((*atomic.Uint32)(b.start), slotCount), uint32(byteCount/lineBytes-1)
	return true
}

func (b *bank) getSlot(position uint64) *atomic.Uint32 {
	return &b.slots[position&uint64(len(b.slots)-1)]
}

// computeSlotTag returns the high bits of the slots of hash. They are not 0, and do not depend on the hash tag.
func (b *bank) computeSlotTag(hash uint64) uint32 {
	return max(uint32(hash>>(32-register.HashTagBits))&^b.offsetMask, b.offsetMask+1)
}

func (b *bank) getCell(slot uint32) *cell {
	return (*cell)(unsafe.Add(b.start, uintptr(slot&b.offsetMask)*lineBytes))
}

// probe returns the first position from start whose slot is empty or has the tag of hash, and that slot. If there is
// none, which only a Reader of a discarded bank can find, it returns removedSlot.
func (b *bank) probe(hash, start uint64) (position uint64, slot uint32) {
	tag := b.computeSlotTag(hash)
	for position = start; position-hash < uint64(len(b.slots)); position++ {
		if slot = b.getSlot(position).Load(); slot&^b.offsetMask == tag || slot == emptySlot {
			return position, slot
		}
	}
	return position, removedSlot
}

// prefetchCell starts to load byteCount bytes of the cell that hash probably selects.
func (b *bank) prefetchCell(hash uint64, byteCount int) {
	if _, slot := b.probe(hash, hash); slot != emptySlot {
		prefetch.Range(unsafe.Pointer(b.getCell(slot)), byteCount)
	}
}
