package table

import (
	"bytes"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// A lookup is a chain of cache misses: partition, slot, record. The batch operations take each step for a whole chunk
// of names before the next step, so that the misses of different names overlap.
const (
	chunkLength = 64
	// inputPrefetchBytes is the distance at which a pass over a batch prefetches it. A batch leaves the cache while it
	// waits for its commit, and again during the sync.
	inputPrefetchBytes = 2048
	// maxLockedBytes bounds the records that Merge copies before it lets readers run.
	maxLockedBytes = 32 << 10
)

// lookup is the search for one name hash.
type lookup struct {
	hash  uint64
	owner *partition
	// found is the first slot that has hash, and cell is its cell. Both are nil if there is none.
	found *slot
	cell  register.Record
}

// findCells completes lookups, whose hashes are set, and starts loading prefixBytes of each cell into the cache.
func (t *Table) findCells(lookups []lookup, prefixBytes int) {
	for index := range lookups {
		current := &lookups[index]
		current.owner = t.getPartition(current.hash >> partitionShift)
		prefetch.Value(current.owner)
	}
	for index := range lookups {
		current := &lookups[index]
		if current.owner.children != nil {
			current.owner, _ = current.owner.findLeaf(current.hash)
		}
		if len(current.owner.slots) > 0 {
			prefetch.Range(unsafe.Pointer(current.owner.getSlot(current.hash)), 4*int(slotBytes))
		}
	}
	for index := range lookups {
		current := &lookups[index]
		current.found, current.cell = nil, nil
		if owner := current.owner; len(owner.slots) > 0 {
			if probed := owner.getSlot(owner.probe(current.hash, current.hash)); !probed.isEmpty() {
				cell := t.arena.getCell(probed)
				current.found, current.cell = probed, cell
				prefetch.Slice(cell[:min(len(cell), prefixBytes)])
			}
		}
	}
}

// Reader looks up user records during a Merge, and waits only while that copies a chunk. No name is added or dropped,
// and no sweep changes, until its Close.
type Reader struct{ table *Table }

// OpenReader returns a Reader. Its caller calls no other method of the table before Close.
func (t *Table) OpenReader() Reader {
	t.layoutMutex.RLock()
	return Reader{t}
}

// Close releases the table.
func (r Reader) Close() { r.table.layoutMutex.RUnlock() }

// VisitBatch calls visit with the index of each of keys and the result of Find, faster than separate calls. The record
// is valid, and cannot change, during the call. needsValues only selects how much of each record is prefetched.
func (r Reader) VisitBatch(keys []Key, needsValues bool, visit func(index int, record register.Record)) {
	var lookups [chunkLength]lookup
	for firstIndex := 0; firstIndex < len(keys); firstIndex += chunkLength {
		chunkKeys := keys[firstIndex:min(firstIndex+chunkLength, len(keys))]
		for index := range chunkKeys {
			lookups[index].hash = chunkKeys[index].Hash
		}
		prefixBytes := maxPrefetchBytes
		if !needsValues {
			prefixBytes = min(prefixBytes, register.RecordHeaderBytes+len(chunkKeys[0].Name))
		}
		r.table.findCells(lookups[:len(chunkKeys)], prefixBytes)
		r.table.cellMutex.RLock()
		for index := range chunkKeys {
			visit(firstIndex+index, r.table.resolveCell(&chunkKeys[index], lookups[index].cell))
		}
		r.table.cellMutex.RUnlock()
	}
}

// resolveCell returns Find(key), given the first cell whose slot has the hash of key.
func (t *Table) resolveCell(key *Key, cell register.Record) register.Record {
	switch {
	case cell == nil:
		return nil
	case !bytes.Equal(cell.Name(), key.Name): // Two names have the same hash.
		return t.Find(*key)
	case t.isVoid(cell, key.Hash):
		return nil
	}
	return register.FirstRecord(cell)
}

// cutRecord splits concatenated, valid records after the first, and prefetches as many bytes further ahead.
func cutRecord(records []byte) (first register.Record, remaining []byte) {
	first = register.FirstRecord(records)
	if len(records) > inputPrefetchBytes {
		prefetch.Range(unsafe.Pointer(&records[inputPrefetchBytes]), min(len(first), inputPrefetchBytes))
	}
	return first, records[len(first):]
}

// Merge merges each of the concatenated, valid records into the table (R25, R28), gives generation to those that
// change, and returns the number of records. generation never decreases within its space.
// Merge takes the lock, for about maxLockedBytes at a time.
func (t *Table) Merge(records []byte, generation Generation) (recordCount int) {
	var lookups [chunkLength]lookup
	var chunk [chunkLength]register.Record
	prefetch.Slice(records[:min(len(records), inputPrefetchBytes)])
	for len(records) > 0 {
		t.arena.reservePage()
		t.mutex.Lock()
		for unlockLength := max(0, len(records)-maxLockedBytes); len(records) > unlockLength; {
			length := 0
			for ; length < chunkLength && len(records) > unlockLength; length++ {
				chunk[length], records = cutRecord(records)
				lookups[length].hash = t.hasher.HashName(chunk[length].Name())
			}
			t.mergeChunk(chunk[:length], lookups[:length], generation)
			recordCount += length
		}
		t.unlock()
	}
	return recordCount
}

// mergeChunk merges records in order. lookups holds their hashes. The caller holds the write lock.
func (t *Table) mergeChunk(records []register.Record, lookups []lookup, generation Generation) {
	t.findCells(lookups, maxPrefetchBytes)
	t.announceToObserver(lookups)
	index := 0
	t.cellMutex.Lock()
	for index < len(records) && t.tryOverwrite(&lookups[index], records[index], generation) {
		index++
	}
	t.notifyObserverOfOverwrites(records[:index])
	t.cellMutex.Unlock()
	for ; index < len(records); index++ { // Any of these merges may move the cells of the later lookups.
		t.lockLayout()
		t.mergeRecord(records[index], lookups[index].hash, generation)
	}
}

// tryOverwrite is mergeRecord for the usual case: record is newer than the stored one, has its flags, and fits its
// cell. In any other case it returns false and changes nothing.
func (t *Table) tryOverwrite(target *lookup, record register.Record, generation Generation) bool {
	stored, hash := target.cell, target.hash
	if !fitsCell(len(record), len(stored)) || stored.Flags() != record.Flags() ||
		!bytes.Equal(stored.Name(), record.Name()) || stored.Mark() >= record.Counter() || t.isVoid(record, hash) {
		return false
	}
	// The bound covers the deadline of a stored value that is not void, so a refresh need not load it.
	if record.IsExpiring() && (record.Deadline() < stored.Deadline() || t.isVoid(stored, hash)) {
		t.lowerDeadline(hash, record.Deadline())
	}
	growthBytes := int64(len(record) - len(register.FirstRecord(stored)))
	t.stats.RecordBytes += growthBytes
	target.owner.recordBytes += growthBytes
	if len(t.prefixCounters) > 0 && !record.IsSystem() {
		t.countPrefixBytes(hash, record.Name(), growthBytes)
	}
	t.addDigest(target.owner, computeDigest(hash, record)-computeDigest(hash, stored))
	t.generations.setGeneration(target.found, len(stored), generation)
	copy(stored, record)
	return true
}
