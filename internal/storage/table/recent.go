package table

import "github.com/korimo/quoreg/internal/protocol/register"

// RecentGenerations selects the records that were written last. It includes the copies of compaction, and so is only
// a hint of what has changed.
type RecentGenerations struct {
	// first is the oldest selected generation of each space.
	first [2]Generation
	// CellBytes is the size of the selected cells, in the space that has more of them.
	CellBytes int64
}

// SelectRecentGenerations returns, of each space, the fewest newest generations whose cells have at least minBytes, or
// else all. It takes the lock.
func (t *Table) SelectRecentGenerations(minBytes int64) (recent RecentGenerations) {
	t.mutex.Lock() // AdvancePass writes generations under the read lock.
	defer t.unlock()
	for spaceIndex, space := range t.generations {
		index, cellBytes := len(space.cellBytes), int64(0)
		for index > 0 && cellBytes < minBytes {
			index--
			cellBytes += space.cellBytes[index]
		}
		recent.first[spaceIndex], recent.CellBytes = space.first+Generation(index), max(recent.CellBytes, cellBytes)
	}
	return recent
}

// AppendRecentHashes appends, in no order, the hashes within hashes of the user records that recent selects or that
// were written after it. It reads only the indexes, and takes the lock.
func (t *Table) AppendRecentHashes(selected []uint64, hashes register.HashRange, recent RecentGenerations) []uint64 {
	t.mutex.Lock() // AdvancePass writes generations under the read lock.
	defer t.unlock()
	for leaf := range t.nonemptyLeaves(hashes) {
		slots := leaf.slots
		for index := range slots {
			candidate := &slots[index]
			distance := candidate.generation.subtract(recent.first[candidate.generation>>generationSpaceShift])
			if candidate.isEmpty() { // This compiles to a conditional move. A branch would often mispredict.
				distance = -1
			}
			if distance >= 0 && containsHash(hashes, candidate.hash) {
				selected = append(selected, candidate.hash)
			}
		}
	}
	return selected
}

// HashSummary describes the user records with one hash, of which there is usually one.
type HashSummary struct {
	Hash uint64
	// Digest is the RangeSummary.Digest of the hash.
	Digest      uint64
	RecordBytes int
}

// SummarizeRemainder visits the summary of each of excluded, which are distinct and within hashes. It returns the
// RangeSummary.Digest that the other hashes of hashes have at the same instant. It takes the lock.
func (t *Table) SummarizeRemainder(
	hashes register.HashRange, excluded []uint64, visit func(index int, summary HashSummary),
) (remainderDigest uint64) {
	t.RLock()
	defer t.RUnlock()
	remainderDigest = t.summarizeLeaves(hashes).Digest
	var lookups [chunkLength]lookup
	for index, hash := range excluded {
		if index%chunkLength == 0 {
			next := excluded[index:min(index+chunkLength, len(excluded))]
			for offset := range next {
				lookups[offset].hash = next[offset]
			}
			t.findCells(lookups[:len(next)], versionPrefetchBytes)
		}
		summary := HashSummary{Hash: hash}
		for record := range t.recordsWithHash(hash) {
			summary.Digest += computeDigest(hash, record)
			summary.RecordBytes += len(record)
		}
		remainderDigest -= summary.Digest
		visit(index, summary)
	}
	return remainderDigest
}

// versionPrefetchBytes covers the tag of a record, and the mark that follows a short name.
const versionPrefetchBytes = 64
