package gateway

import "github.com/korimo/quoreg/internal/platform/prefetch"

// Other requests evict the state of a request from the cache while it waits for the nodes, and again while it is in a
// pool. Loading that state at once overlaps the misses, which its links would otherwise cause one after another.

const (
	// maxPrefetchLength covers the usual requests. In longer arrays, the processor's sequential prefetching takes over.
	maxPrefetchLength = 64
	// prefetchedCommandCount is the distance at which a pipeline prefetches the accesses of its later commands.
	prefetchedCommandCount = 4
)

func prefetchStart[Item any](items []Item) {
	prefetch.Slice(items[:min(len(items), maxPrefetchLength)])
}

// prefetchCapacity loads the memory of the next count elements that are appended to items.
func prefetchCapacity[Item any](items []Item, count int) {
	prefetchStart(items[len(items):min(len(items)+count, cap(items))])
}

// prefetchForCommands loads what the first commands of an empty batch write.
func (b *batch) prefetchForCommands() {
	prefetchCapacity(b.commands, 1)
	prefetchCapacity(b.accesses, 1)
	prefetch.Bytes(b.arena[:cap(b.arena)])
}

// prefetchForOperations loads what count calls of addOperation write.
func (c *call) prefetchForOperations(count int) {
	prefetchCapacity(c.runs, count)
	prefetchCapacity(c.Operations, count)
}

// prefetchResults loads what finishCall and the encoding of the replies read.
func (c *call) prefetchResults(batches *batchQueue) {
	prefetch.Value(c)
	prefetch.Value(batches.first)
	prefetchStart(c.runs)
	prefetchStart(c.Operations)
	if batches.count == 1 {
		prefetchStart(batches.first.accesses[batches.accessIndex:])
		prefetchStart(batches.first.commands[batches.commandIndex:])
	}
}

// prefetchLaterRun continues prefetchResults for a long call, whose runs skip over the accesses of repeated names.
func (c *call) prefetchLaterRun(index int) {
	if later := index + maxPrefetchLength/4; later >= maxPrefetchLength && later < len(c.runs) {
		prefetch.Value(c.runs[later].first)
		prefetch.Value(c.runs[later].last)
		prefetch.Value(&c.Operations[later])
	}
}

// prefetchLaterTurns loads the state of the next two of later during the system calls of the current turn. No other
// goroutine may run their turns.
func prefetchLaterTurns(later []*connection) {
	if len(later) > 0 && later[0].socket.stream != nil {
		prefetch.Value(later[0].socket.stream)
	}
	if len(later) > 1 {
		prefetch.Value(later[1])
	}
}
