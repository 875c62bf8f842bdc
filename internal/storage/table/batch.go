package table

import (
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// lookupDistance is the number of names between two steps of one lookup. They take about as long as a cache miss.
	lookupDistance = 10
	// maxLookupCount bounds the names of one pass of lookups, and chunkLength the cells that a scan prefetches at once.
	maxLookupCount = 256
	chunkLength    = 64
	// inputPrefetchBytes is the distance at which a pass over a batch prefetches it. A batch leaves the cache while it
	// waits for its commit, and again during the sync.
	inputPrefetchBytes = 2048
	// maxLockedBytes bounds the records that Merge copies before it lets readers run.
	maxLockedBytes = 32 << 10
)

// prefetchLookups is called before the lookup of each of hashes, in order. A lookup is a chain of cache misses:
// partition, slot, and prefixBytes of the cell. Each call starts one step for each of three later names, so that their
// misses overlap each other and the work on the current name.
func (t *Table) prefetchLookups(hashes []uint64, index, prefixBytes int) {
	step := index
	if index == 0 {
		step = -3 * lookupDistance
	}
	for ; step <= index; step++ {
		if later := uint(step + 3*lookupDistance); later < uint(len(hashes)) {
			prefetch.Value(t.getPartition(hashes[later] >> partitionShift))
		}
		if later := uint(step + 2*lookupDistance); later < uint(len(hashes)) {
			if owner := t.getPartition(hashes[later] >> partitionShift); len(owner.slots) > 0 {
				prefetch.Range(unsafe.Pointer(owner.getSlot(hashes[later])), 3*int(slotBytes))
			}
		}
		if later := uint(step + lookupDistance); later < uint(len(hashes)) {
			hash := hashes[later]
			if owner := t.getPartition(hash >> partitionShift); len(owner.slots) > 0 {
				if probed := owner.getSlot(owner.probe(hash, hash)); !probed.isEmpty() {
					cell := t.arena.getCell(probed)
					prefetch.Slice(cell[:min(len(cell), prefixBytes)])
				}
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
// is valid until Close. needsValues only selects how much of each record is prefetched.
func (r Reader) VisitBatch(keys []Key, needsValues bool, visit func(index int, record register.Record)) {
	var hashes [maxLookupCount]uint64
	for firstIndex := 0; firstIndex < len(keys); firstIndex += maxLookupCount {
		chunk := keys[firstIndex:min(firstIndex+maxLookupCount, len(keys))]
		for index := range chunk {
			hashes[index] = chunk[index].Hash
		}
		prefixBytes := maxPrefetchBytes
		if !needsValues {
			prefixBytes = min(prefixBytes, register.RecordHeaderBytes+len(chunk[0].Name))
		}
		for index, key := range chunk {
			r.table.prefetchLookups(hashes[:len(chunk)], index, prefixBytes)
			visit(firstIndex+index, r.table.Find(key))
		}
	}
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
// change, and returns the number of records. generation never decreases between calls.
// Merge takes the lock, for about maxLockedBytes at a time.
func (t *Table) Merge(records []byte, generation Generation) (recordCount int) {
	hashes := make([]uint64, 0, maxLookupCount)
	prefetch.Slice(records[:min(len(records), inputPrefetchBytes)])
	for ; len(records) > 0; recordCount += len(hashes) {
		hashes = fillHashes(hashes, records)
		t.arena.reserveHugePage()
		t.mutex.Lock()
		t.lockLayout()
		for index, hash := range hashes {
			t.prefetchLookups(hashes, index, maxPrefetchBytes)
			record := register.FirstRecord(records)
			t.mergeRecord(record, hash, generation)
			records = records[len(record):]
		}
		t.unlock()
	}
	return recordCount
}

// fillHashes returns the name hashes of about the first maxLockedBytes of records, within the capacity of hashes.
func fillHashes(hashes []uint64, records []byte) []uint64 {
	hashes = hashes[:0]
	for endLength := max(0, len(records)-maxLockedBytes); len(records) > endLength && len(hashes) < cap(hashes); {
		var record register.Record
		record, records = cutRecord(records)
		hashes = append(hashes, register.HashName(record.Name()))
	}
	return hashes
}
