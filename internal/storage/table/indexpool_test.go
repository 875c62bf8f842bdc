package table

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func countIndexPages(table *Table) (pageCount int) {
	for _, class := range table.indexes {
		pageCount += len(class.pages)
	}
	return pageCount
}

func TestIndexesKeepTheirSlotsWhenOthersAreResized(t *testing.T) {
	table, random := New(), rand.New(rand.NewPCG(1, 2))
	partitions := make([]partition, 64)
	resize := func(index, recordCount int) {
		owner := &partitions[index]
		table.resizeIndex(owner, recordCount)
		if owner.recordCount == 0 {
			owner.insert(uint64(index)).pageNumber = 1
		}
	}
	highestPageCount := 0
	for range 300 {
		// The indexes have from 4 KiB to 4 MiB, so they are on the heap, share huge pages, fill one and exceed one.
		resize(random.IntN(len(partitions)), 128<<random.IntN(11))
		highestPageCount = max(highestPageCount, countIndexPages(table))
	}
	for _, index := range random.Perm(len(partitions)) {
		resize(index, 1)
		owner := &partitions[index]
		occupied := slices.Collect(owner.occupiedSlots)
		if len(occupied) != 1 || occupied[0].hash != uint64(index) {
			t.Fatalf("partition %d has %d slots, expected only the one with its hash", index, len(occupied))
		}
		owner.removeAt(uint64(index))
		table.resizeIndex(owner, 0)
	}
	if highestPageCount == 0 || countIndexPages(table) != 0 || table.Stats().MemoryBytes != 0 {
		t.Errorf("indexes had up to %d huge pages and end with %d and %d bytes, expected some and then none",
			highestPageCount, countIndexPages(table), table.Stats().MemoryBytes)
	}
}
