// Package table holds the registers of one node in memory.
//
// The table has no Go pointer per record. Each of PartitionCount hash ranges has its own open-addressing index, so a
// resize, a range visit and a range drop touch one small array at a time. An index slot holds the name hash and the
// location of the record in an arena of size classes.
package table

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// PartitionCount is the number of equal hash ranges that the user namespace is divided into.
const PartitionCount = 1 << (64 - partitionShift)

const (
	partitionShift = 52
	// systemPartitionIndex holds the records with register.FlagSystem, whatever their hash.
	systemPartitionIndex = PartitionCount
	// Partitions are allocated in groups on first use, so a nearly empty table is small.
	partitionsPerGroup = 16
)

// Key is a name with its hash under the register.Hasher of the table.
type Key struct {
	Hash uint64
	Name []byte
}

// Stats describes the content of a Table.
type Stats struct {
	// RecordCount counts the user names that exist, and TombstoneCount the deleted ones.
	RecordCount, TombstoneCount int64
	// ExpiringCount is the part of RecordCount that has a deadline.
	ExpiringCount int64
	// ReclaimedTombstoneCount counts the tombstones that DropVoid has removed.
	ReclaimedTombstoneCount int64
	// RecordBytes is the encoded size of all records, system records included.
	RecordBytes int64
	// MemoryBytes is the size of the indexes and of the occupied arena cells.
	MemoryBytes int64
}

// Table maps each name to the merge of its records (R25). A method that returns or visits records requires the caller
// to hold RLock unless it says otherwise, and the records are valid until RUnlock.
type Table struct {
	mutex sync.RWMutex
	// After mutex, tryOverwrite requires cellMutex and every other change layoutMutex. A Reader holds layoutMutex, and
	// cellMutex only once the cells are in the cache, so the cache misses of queries and overwrites run in parallel.
	layoutMutex sync.RWMutex
	cellMutex   sync.RWMutex
	// hasLayoutLock is guarded by mutex.
	hasLayoutLock bool

	hasher      register.Hasher
	digest      uint64
	stats       Stats
	arena       arena
	generations generationUsage
	groups      [PartitionCount/partitionsPerGroup + 1][]partition

	// sweeps is nil until SetSweeps. No record whose mark is at least highestSweep is void.
	sweeps       Sweeps
	highestSweep uint64

	// observer is nil until SetObserver.
	observer       Observer
	observation    observation
	prefixCounters []*PrefixCounter
	// droppedBytes is the result of CountDroppedBytes.
	droppedBytes int64
	// deadlines is nil until the first expiring value. VisitOverdue changes it under RLock.
	deadlines     *Deadlines
	hasSeenExpiry atomic.Bool

	// The remaining fields belong to the task that replays or writes the log.

	// highestRaisedMark is the highest mark of the records with register.FlagMarked in the log.
	highestRaisedMark uint64
	isReplaying       bool
	// conflictingRecords await FinishReplay, and the results of their merges, unloggedRecords, await VisitCombined.
	conflictingRecords, unloggedRecords []byte
}

// emptyGroup stands in for every unallocated group. It is never modified.
var emptyGroup [partitionsPerGroup]partition

// New returns an empty table.
func New() *Table {
	t := &Table{}
	t.clearGroups()
	return t
}

func (t *Table) clearGroups() {
	for index := range t.groups {
		t.groups[index] = emptyGroup[:]
	}
}

// RLock locks the table for reading. It is not reentrant.
func (t *Table) RLock() { t.mutex.RLock() }

// RUnlock releases RLock.
func (t *Table) RUnlock() { t.mutex.RUnlock() }

// lockLayout excludes every Reader until unlock. The caller holds the write lock.
func (t *Table) lockLayout() {
	if !t.hasLayoutLock {
		t.layoutMutex.Lock()
		t.hasLayoutLock = true
	}
}

// unlock releases the write lock, and the lock of lockLayout if it is held.
func (t *Table) unlock() {
	if t.hasLayoutLock {
		t.hasLayoutLock = false
		t.layoutMutex.Unlock()
	}
	t.mutex.Unlock()
}

// Find returns the user record of key, or nil if the name was never written or its record is void.
func (t *Table) Find(key Key) register.Record {
	return t.findInPartition(key.Hash>>partitionShift, key)
}

func (t *Table) findInPartition(partitionIndex uint64, key Key) register.Record {
	_, record := t.getLeaf(partitionIndex, key.Hash).find(key, &t.arena)
	if record == nil || t.isVoid(record, key.Hash) {
		return nil
	}
	return record
}

// Digest returns the RangeSummary.Digest of all hashes. The caller holds RLock.
func (t *Table) Digest() uint64 { return t.digest }

// Stats returns the current totals. It takes the lock.
func (t *Table) Stats() Stats {
	t.RLock()
	defer t.RUnlock()
	stats := t.stats
	stats.MemoryBytes += t.arena.occupiedBytes
	return stats
}

// AppendSystemRecords appends every record with register.FlagSystem to buffer. It takes the lock.
func (t *Table) AppendSystemRecords(buffer []byte) []byte {
	t.RLock()
	defer t.RUnlock()
	for occupied := range t.getPartition(systemPartitionIndex).occupiedSlots {
		buffer = append(buffer, t.arena.getRecord(occupied)...)
	}
	return buffer
}

func (t *Table) makeKey(record register.Record) Key {
	return Key{t.hasher.HashName(record.Name()), record.Name()}
}

func selectPartition(record register.Record, hash uint64) (partitionIndex uint64) {
	if record.IsSystem() {
		return systemPartitionIndex
	}
	return hash >> partitionShift
}

func (t *Table) getPartition(index uint64) *partition {
	return &t.groups[index/partitionsPerGroup][index%partitionsPerGroup]
}

func (t *Table) hasGroup(partitionIndex uint64) bool {
	return &t.groups[partitionIndex/partitionsPerGroup][0] != &emptyGroup[0]
}

// mergeRecord applies R25 and R28 to one record. The caller holds the write lock, and has called lockLayout.
func (t *Table) mergeRecord(record register.Record, hash uint64, generation Generation) {
	if t.isVoid(record, hash) {
		return
	}
	partitionIndex := selectPartition(record, hash)
	owner := t.getLeaf(partitionIndex, hash)
	found, stored := owner.find(Key{hash, record.Name()}, &t.arena)
	if found == nil {
		owner, found = t.insertSlot(partitionIndex, hash)
		owner.nameMask |= computeNameMask(record.Name())
		t.allocateCell(found, len(record), generation)
	} else {
		if t.isReplaying && bytes.Equal(stored, record) {
			// An interrupted pass of compaction has copied the record, and must not need the space for it again.
			t.generations.setGeneration(found, len(t.arena.getCell(found)), generation)
			return
		}
		record = t.selectReplacement(stored, record, hash)
		if record == nil {
			return
		}
		t.countRecord(owner, hash, stored, -1)
		if len(stored) != len(record) && !fitsCell(len(record), len(t.arena.getCell(found))) {
			t.freeCell(found)
			t.allocateCell(found, len(record), generation)
		}
	}
	cell := t.arena.getCell(found)
	t.generations.setGeneration(found, len(cell), generation)
	copy(cell, record)
	t.countRecord(owner, hash, record, 1)
	if record.IsExpiring() {
		t.lowerDeadline(hash, record.Deadline())
	}
	t.notifyObserver(record, hash)
}

// selectReplacement returns the record that replaces stored when received is merged, or nil if stored remains.
func (t *Table) selectReplacement(stored, received register.Record, hash uint64) register.Record {
	switch {
	case stored.Mark() < received.Counter() || t.isVoid(stored, hash):
		return received
	case stored.Version().Supersedes(received.Version()):
		return nil
	}
	merged, isCombined := register.MergeRecords(stored, received)
	if isCombined && t.isReplaying {
		return t.deferConflict(stored, received)
	}
	return merged
}

// allocateCell gives a slot without a cell a new one of generation. It invalidates all records and cells.
func (t *Table) allocateCell(owner *slot, recordBytes int, generation Generation) {
	t.arena.allocateCell(owner, recordBytes)
	owner.generation = generation
	t.generations.addBytes(generation, len(t.arena.getCell(owner)))
}

// freeCell releases the cell of a slot by moving the last record of its size class into it. The slot keeps its stale
// location until the caller reassigns or removes it.
func (t *Table) freeCell(freed *slot) {
	t.generations.addBytes(freed.generation, -len(t.arena.getCell(freed)))
	last := t.arena.locateLastCell(freed)
	if !freed.hasLocationOf(&last) {
		t.prefetchMovedSlot(last)
		moved := t.arena.getRecord(&last)
		hash := t.hasher.HashName(moved.Name())
		movedSlot := t.getLeaf(selectPartition(moved, hash), hash).findByLocation(hash, &last)
		copy(t.arena.getCell(freed), moved)
		movedSlot.pageNumber, movedSlot.cellIndex = freed.pageNumber, freed.cellIndex
	}
	t.arena.releaseLastCell(&last)
}

// prefetchMovedSlot loads the slot of a record that freeCell moves some calls after the one at last. In a large table
// that cache miss would otherwise be most of the cost of a drop, and of a mark.
func (t *Table) prefetchMovedSlot(last slot) {
	const distance = 4
	if last.cellIndex < distance {
		return
	}
	last.cellIndex -= distance
	hash := t.hasher.HashName(register.Record(t.arena.getCell(&last)).Name())
	if leaf := t.getLeaf(hash>>partitionShift, hash); len(leaf.slots) > 0 {
		prefetch.Range(unsafe.Pointer(leaf.getSlot(hash)), 4*int(slotBytes))
	}
}

// countRecord adds a record to the totals and digests (sign 1) or subtracts it (sign -1).
func (t *Table) countRecord(owner *partition, hash uint64, record register.Record, sign int64) {
	t.stats.RecordBytes += sign * int64(len(record))
	switch {
	case record.IsSystem():
		return
	case record.IsTombstone():
		t.stats.TombstoneCount += sign
	default:
		t.stats.RecordCount += sign
		if len(t.prefixCounters) > 0 {
			t.countPrefixBytes(hash, record.Name(), sign*prefix.CountBytes(record))
		}
		if record.IsExpiring() {
			t.stats.ExpiringCount += sign
		}
	}
	owner.recordBytes += sign * int64(len(record))
	t.addDigest(owner, uint64(sign)*computeDigest(hash, record))
}

func (t *Table) addDigest(owner *partition, digest uint64) {
	owner.digest += digest
	t.digest += digest
}

func computeDigest(hash uint64, record register.Record) uint64 {
	tag := record.Tag()
	return mixBits(mixBits(mixBits(hash^tag.Counter)^tag.Sequence) ^ tag.WriterID ^ mixBits(record.Mark()))
}

// mixBits is the folded multiplication of wyhash. Nodes compare digests, so it is part of the protocol.
func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value^0xa0761d6478bd642f, value^0xe7037ed1a0b428db)
	return high ^ low
}
