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
	// inputPrefetchBytes is how far ahead Merge prefetches its input, which has left the cache during the sync.
	inputPrefetchBytes = 2048
	// maxLockedBytes bounds the records that Merge copies before it lets readers run.
	maxLockedBytes = 32 << 10
)

// chunk holds the lookups in progress.
type chunk struct {
	length     int
	hashes     [chunkLength]uint64
	partitions [chunkLength]*partition
}

func (c *chunk) add(hash uint64, owner *partition) {
	c.hashes[c.length], c.partitions[c.length] = hash, owner
	c.length++
	prefetch.Range(unsafe.Pointer(owner), int(unsafe.Sizeof(*owner)))
}

// prefetchCells loads the slots of a chunk, and prefixBytes of each record, into the cache. It sets each of cells to
// the first cell whose slot has the hash, or to nil.
func (t *Table) prefetchCells(lookups *chunk, cells []register.Record, prefixBytes int) {
	for index, owner := range lookups.partitions[:lookups.length] {
		if len(owner.slots) > 0 {
			prefetch.Range(unsafe.Pointer(owner.getSlot(lookups.hashes[index])), 2*int(slotBytes))
		}
	}
	for index, owner := range lookups.partitions[:lookups.length] {
		var cell []byte
		if hash := lookups.hashes[index]; len(owner.slots) > 0 {
			if probed := owner.getSlot(owner.probe(hash, hash)); !probed.isEmpty() {
				cell = t.arena.prefetchPrefix(probed, prefixBytes)
			}
		}
		cells[index] = cell
	}
}

// Reader looks up user records while Merge overwrites others. No name is added or dropped, and no sweep changes, until
// its Close.
type Reader struct{ table *Table }

// OpenReader returns a Reader. Its caller calls no other method of the table before Close.
func (t *Table) OpenReader() Reader {
	t.layoutMutex.RLock()
	return Reader{t}
}

// Close releases the table.
func (r Reader) Close() { r.table.layoutMutex.RUnlock() }

// VisitBatch calls visit with the index of each of keys and the result of Find, faster than separate calls. The record
// is valid during the call. needsValues only selects how much of each record is prefetched.
func (r Reader) VisitBatch(keys []Key, needsValues bool, visit func(index int, record register.Record)) {
	var lookups chunk
	var cells [chunkLength]register.Record
	for firstIndex := 0; firstIndex < len(keys); firstIndex += chunkLength {
		chunkKeys := keys[firstIndex:min(firstIndex+chunkLength, len(keys))]
		lookups.length = 0
		for _, key := range chunkKeys {
			lookups.add(key.Hash, r.table.getPartition(key.Hash>>partitionShift))
		}
		prefixBytes := maxPrefetchBytes
		if !needsValues {
			prefixBytes = min(prefixBytes, register.RecordHeaderBytes+len(chunkKeys[0].Name))
		}
		r.table.prefetchCells(&lookups, cells[:], prefixBytes)
		for index, key := range chunkKeys {
			if cells[index] == nil {
				visit(firstIndex+index, nil)
				continue
			}
			lookups.partitions[index].cellMutex.Lock()
			visit(firstIndex+index, r.table.resolveCell(key, cells[index]))
			lookups.partitions[index].cellMutex.Unlock()
		}
	}
}

// resolveCell returns Find(key), given the first cell whose slot has the hash of key.
func (t *Table) resolveCell(key Key, cell register.Record) register.Record {
	switch {
	case !bytes.Equal(cell.Name(), key.Name): // Two names have the same hash.
		return t.Find(key)
	case t.isVoid(cell, key.Hash):
		return nil
	}
	return register.FirstRecord(cell)
}

// Merge merges each of the concatenated, valid records into the table (R25, R28), gives generation to those that
// change, and returns the number of records. generation never decreases between calls.
// Merge takes the lock, for about maxLockedBytes at a time.
func (t *Table) Merge(records []byte, generation Generation) (recordCount int) {
	var lookups chunk
	var incoming, cells [chunkLength]register.Record
	for len(records) > 0 {
		t.arena.reserveHugePage()
		t.mutex.Lock()
		for unlockLength := max(0, len(records)-maxLockedBytes); len(records) > unlockLength; {
			for lookups.length = 0; lookups.length < chunkLength && len(records) > unlockLength; {
				record := register.FirstRecord(records)
				if len(records) > inputPrefetchBytes {
					prefetch.Range(unsafe.Pointer(&records[inputPrefetchBytes]), min(len(record), maxPrefetchBytes))
				}
				hash := register.HashName(record.Name())
				incoming[lookups.length], records = record, records[len(record):]
				lookups.add(hash, t.getPartition(selectPartition(record, hash)))
			}
			t.prefetchCells(&lookups, cells[:], maxPrefetchBytes)
			for index, record := range incoming[:lookups.length] {
				t.mergeRecord(record, lookups.hashes[index], generation)
			}
			recordCount += lookups.length
		}
		t.unlock()
	}
	return recordCount
}
