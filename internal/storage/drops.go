package storage

// dropTracker follows the records that moves and sweeps have dropped from the table. Drops are not logged, so replay
// loads those records again until compaction has removed them.
type dropTracker struct {
	// seenBytes is the last value of usage.droppedBytes, and removedBytes its value when their removal last began.
	seenBytes, removedBytes int64
}

// trackDrops compacts the segments that hold dropped records before their replay would exceed the memory limit.
func (c *committer) trackDrops() {
	u, drops := &c.usage, &c.drops
	if u.droppedBytes > drops.seenBytes && c.active != nil {
		drops.seenBytes, c.compactor.droppedGeneration = u.droppedBytes, c.active.generation
	}
	loggedBytes := drops.seenBytes - drops.removedBytes
	if 100*loggedBytes > maxDroppedPercent*u.memoryLimitBytes &&
		100*(u.table.MemoryBytes+loggedBytes) > maxReplayPercent*u.memoryLimitBytes {
		drops.removedBytes = drops.seenBytes
		c.compactor.forcedGeneration = max(c.compactor.forcedGeneration, c.compactor.droppedGeneration)
	}
}

// allowsGaps reports whether compaction may remove a segment before an older one. hasRecords tells that the active
// segment is about to receive a batch. It needs one: a start continues in the last segment that has a batch, and would
// reuse the sequences of the gap if that segment preceded it. A drop that trackDrops has not seen yet also forbids a
// gap, because its segments are not pinned yet.
func (c *committer) allowsGaps(hasRecords bool) bool {
	full := c.compactor.full
	return (hasRecords || c.active.appendOffset > segmentHeaderBytes) && len(full) > 0 && !full[0].isUntrusted &&
		c.store.table.CountDroppedBytes() == c.drops.seenBytes
}
