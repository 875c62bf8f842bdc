package watch

import "github.com/korimo/quoreg/internal/protocol/directory"

// cleaner passes over the shards whose entries a sweep or the removal of a prefix has outdated.
type cleaner struct {
	*taskContext
	reader *reader
	// shards holds those whose element of passes is not zero.
	shards fifo[int]
	passes []pass
}

// pass is what the entries of one shard need.
type pass struct {
	isQueued bool
	// removesEntries removes the entries that no topic selects.
	removesEntries bool
	// The entries with a counter below minCounter are read again.
	minCounter uint64
}

func (c *cleaner) queueShard(shard int) *pass {
	if !c.passes[shard].isQueued {
		c.passes[shard].isQueued = true
		c.shards.push(shard)
	}
	return &c.passes[shard]
}

// removeTopic removes the entries that only removed has selected.
func (c *cleaner) removeTopic(removed *topic) {
	if !removed.IsPrefix {
		if found := c.reader.table.findEntry(c.reader.makeLookup(removed.Name), removed.Name); found != nil {
			c.removeIfUnselected(found)
		}
		return
	}
	for shard := removed.firstShard; shard <= removed.lastShard; shard++ {
		if c.reader.table.shards[shard].entryCount > 0 {
			c.queueShard(shard).removesEntries = true
		}
	}
}

func (c *cleaner) removeIfUnselected(candidate *entry) {
	if len(c.reader.topics.matchTopics(candidate.getName())) == 0 {
		c.reader.removeEntry(candidate)
	}
}

// followSweeps queues a read of the known names below each sweep that has risen since previous. Otherwise:
//  1. The engine is cut off from a group. A name is deleted, and a sweep removes its tombstone.
//  2. The engine reconnects. No member has a record of the name, so no listing mentions it.
//  3. The watcher keeps the deleted value.
func (c *cleaner) followSweeps(previous *directory.Directory) {
	for shard := range c.passes {
		if sweep := c.directory.GetPlacement(shard).Sweep; sweep > previous.GetPlacement(shard).Sweep {
			c.queueShard(shard).minCounter = sweep
		}
	}
}

// runPasses takes the next shards, up to maxScannedCount entries.
func (c *cleaner) runPasses() {
	var entries []*entry
	for scannedCount := 0; c.shards.len() > 0; scannedCount += 1 + len(entries) {
		if scannedCount >= maxScannedCount {
			c.wakeAt(c.now)
			return
		}
		shard := c.shards.pop()
		current := c.passes[shard]
		c.passes[shard], entries = pass{}, entries[:0]
		for candidate := range c.reader.table.entries(shard) {
			entries = append(entries, candidate)
		}
		for _, candidate := range entries {
			if current.removesEntries {
				c.removeIfUnselected(candidate)
			}
			isKnown := candidate.has(flagReading) || !candidate.tag.IsZero()
			if isKnown && candidate.tag.Counter < current.minCounter && !candidate.has(flagRemoved) {
				c.reader.requestRead(candidate, 0)
			}
		}
	}
}
