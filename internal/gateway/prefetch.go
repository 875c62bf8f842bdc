package gateway

import (
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// Other requests evict the state of a request from the cache while it waits for the nodes. Loading that state at once
// overlaps the misses, which the links between accesses would otherwise cause one after another.

func prefetchSlice[Item any](items []Item) {
	var item Item
	prefetch.Range(unsafe.Pointer(unsafe.SliceData(items)), len(items)*int(unsafe.Sizeof(item)))
}

// prefetchCall loads what finishCall reads.
func (c *connection) prefetchCall(ended *call) {
	prefetchSlice(ended.runs)
	prefetchSlice(ended.Operations)
	// The call may cover only a small part of its batch and of the table.
	const maxItemsPerRun = 8
	maxItemCount := maxItemsPerRun * len(ended.runs)
	if accesses := ended.runs[0].first.batch.accesses; len(accesses) <= maxItemCount {
		prefetchSlice(accesses)
	}
	if c.names != nil && len(c.names.buckets) <= maxItemCount {
		prefetchSlice(c.names.buckets)
	}
}
