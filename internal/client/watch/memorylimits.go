package watch

import (
	"cmp"
	"fmt"
	"slices"
)

func (e *Engine) countTableBytes() int {
	return e.reader.table.countBytes() + e.topics.subscriptionCount*subscriptionOverheadBytes
}

// enforceLimits ends the watchers that use the most memory while all together use too much.
func (e *Engine) enforceLimits() {
	config := &e.task.config
	for len(e.watchers) > 0 && e.publisher.totalBytes.Load() > int64(config.MaxTotalPendingBytes) {
		largest := slices.MaxFunc(e.watchers, func(a, b *Watcher) int {
			return cmp.Compare(a.queue.pendingBytes.Load(), b.queue.pendingBytes.Load())
		})
		if largest.queue.pendingBytes.Load() == 0 { // A concurrent Take has yet to update the total.
			break
		}
		largest.fail(fmt.Errorf("%w: the pending events of all watchers exceed %d bytes, and this one has the most",
			ErrLimit, config.MaxTotalPendingBytes))
	}
	// The limit applies once the entries of the removed prefixes are gone.
	if e.countTableBytes() > config.MaxTableBytes && e.cleaner.shards.len() == 0 && e.topics.topics.Len() > 0 {
		failWatchers(e.findLargestTopic(), fmt.Errorf("%w: the watched names need over %d bytes, at %d each and "+
			"their length", ErrLimit, config.MaxTableBytes, entryOverheadBytes))
	}
}

// findLargestTopic returns the topic whose entries and subscriptions have the most bytes.
func (e *Engine) findLargestTopic() (largest *topic) {
	sizes := make(map[*topic]int)
	for shard := range e.reader.table.shards {
		for counted := range e.reader.table.entries(shard) {
			for _, matching := range e.topics.matchTopics(counted.getName()) {
				sizes[matching] += entryOverheadBytes + len(counted.getName())
			}
		}
	}
	for _, candidate := range e.topics.topics.All() {
		sizes[candidate] += len(candidate.subscriptions) * subscriptionOverheadBytes
		if sizes[candidate] >= sizes[largest] {
			largest = candidate
		}
	}
	return largest
}
