package storage

// dropTracker follows the records that moves and sweeps have dropped from the table. Drops are not logged, so replay
// loads those records again until compaction has removed them.
type dropTracker struct {
	// seenBytes is the last value of usage.droppedBytes, and removedBytes its value when their removal last began.
	seenBytes, removedBytes int64
	// lastGeneration is the newest segment that may hold a dropped record.
	lastGeneration uint64
}

// trackDrops compacts the segments that hold dropped records before their replay would exceed the memory limit.
func (c *committer) trackDrops() {
	u, drops := &c.usage, &c.drops
	if u.droppedBytes > drops.seenBytes && c.active != nil {
		drops.seenBytes, drops.lastGeneration = u.droppedBytes, c.active.generation
	}
	loggedBytes := drops.seenBytes - drops.removedBytes
	if 100*loggedBytes > maxDroppedPercent*u.memoryLimitBytes &&
		100*(u.table.MemoryBytes+loggedBytes) > maxReplayPercent*u.memoryLimitBytes {
		drops.removedBytes = drops.seenBytes
		c.compactor.forcedGeneration = max(c.compactor.forcedGeneration, drops.lastGeneration)
	}
}
