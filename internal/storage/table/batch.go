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

// prefetchCells loads the slots and records of a chunk into the cache. It sets each of cells to the first cell whose
// slot has the hash, or to nil.
func (t *Table) prefetchCells(lookups *chunk, cells []register.Record) {
	for index, owner := range lookups.partitions[:lookups.length] {
		if len(owner.slots) > 0 {
			prefetch.Range(unsafe.Pointer(owner.getSlot(lookups.hashes[index])), 2*int(slotBytes))
		}
	}
	for index, owner := range lookups.partitions[:lookups.length] {
		var cell []byte
		if hash := lookups.hashes[index]; len(owner.slots) > 0 {
			if probed := owner.getSlot(owner.probe(hash, hash)); !probed.isEmpty() {
				cell = t.arena.prefetchCell(probed)
			}
		}
		cells[index] = cell
	}
}

// FindBatch sets results[i] to Find(keys[i]), faster than separate calls. results is at least as long as keys.
func (t *Table) FindBatch(keys []Key, results []register.Record) {
	var lookups chunk
	for ; len(keys) > 0; keys, results = keys[lookups.length:], results[lookups.length:] {
		lookups.length = 0
		for index := range min(len(keys), chunkLength) {
			lookups.add(keys[index].Hash, t.getPartition(keys[index].Hash>>partitionShift))
		}
		t.prefetchCells(&lookups, results)
		for index, cell := range results[:lookups.length] {
			switch {
			case cell == nil:
			case bytes.Equal(cell.Name(), keys[index].Name):
				results[index] = register.FirstRecord(cell)
				if t.isVoid(cell, keys[index].Hash) {
					results[index] = nil
				}
			default: // Two names have the same hash.
				results[index] = t.Find(keys[index])
			}
		}
	}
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
			t.prefetchCells(&lookups, cells[:])
			for index, record := range incoming[:lookups.length] {
				t.mergeRecord(record, lookups.hashes[index], generation)
			}
			recordCount += lookups.length
		}
		t.mutex.Unlock()
	}
	return recordCount
}
