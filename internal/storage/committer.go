package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// maxUnusedFraction bounds the unused end of a full segment to 1/8 of it. A batch that does not fit in a larger
// remainder extends the file instead.
const maxUnusedFraction = 8

// committer is the task that writes batches. Other tasks use only its signal.
type committer struct {
	store     *Store
	signal    platform.Signal
	compactor compactor
	// active is the segment of the last batch, or nil before the first.
	active *segment
	// nextStartTime is the earliest start of the next commit.
	nextStartTime time.Duration
	// usage is a copy of Store.usage from the start of the current commit.
	usage usage
}

// run commits batches until the store is closed and the queue is empty.
func (c *committer) run() {
	for {
		next, isRemovingDamage := c.waitForBatch()
		if next == nil {
			return
		}
		c.commitBatch(next, isRemovingDamage)
	}
}

// waitForBatch returns the next batch when it is due, or nil after Close. While RemoveDamage has segments to compact,
// an empty batch stands in for an empty queue.
func (c *committer) waitForBatch() (next *batch, isRemovingDamage bool) {
	store, queue := c.store, &c.store.queue
	for {
		timeout := c.nextStartTime - store.runtime.Now()
		store.mutex.Lock()
		isClosed, batchCount := store.isClosed, len(queue.batches)
		isRemovingDamage = store.isRemovingDamage && c.compactor.hasUntrustedSegment() && store.checkWritable() == nil
		switch {
		case batchCount > 1 || (batchCount == 1 && (timeout <= 0 || isClosed)):
			next = queue.popBatch()
		case timeout > 0:
		case isRemovingDamage:
			next = queue.allocateBatch()
		default:
			timeout = platform.NoTimeout
		}
		queue.isCommitterIdle, c.usage = timeout == platform.NoTimeout, store.usage
		store.mutex.Unlock()
		if next != nil || isClosed {
			return next, isRemovingDamage
		}
		c.signal.Wait(timeout)
	}
}

func (c *committer) commitBatch(current *batch, isRemovingDamage bool) {
	store, startTime := c.store, c.store.runtime.Now()
	needsWrite := store.Err() == nil && (isRemovingDamage || c.changesTable(current.records()))
	if needsWrite {
		err := c.reclaimSpace()
		if err == nil {
			err = c.persistBatch(current, isRemovingDamage)
		}
		store.recordFailure(err)
	}

	store.mutex.Lock()
	if needsWrite && (len(current.callbacks) > 1 || len(store.queue.batches) > 0) {
		c.nextStartTime = startTime + store.options.CommitInterval
	}
	store.queue.growthBytes -= current.growthBytes
	store.refreshUsage()
	store.mutex.Unlock()

	for _, done := range current.callbacks {
		done(store.Err())
	}

	store.mutex.Lock()
	store.queue.releaseBatch(current)
	store.refreshUsage() // A callback may have dropped a range.
	store.mutex.Unlock()
}

// changesTable reports whether any of records is above its durable tag. If none is, no sync is needed (R1).
func (c *committer) changesTable(records []byte) (isChanged bool) {
	c.store.table.VisitChanges(records, func(_, _ register.Record) bool {
		isChanged = true
		return false
	})
	return isChanged
}

// reclaimSpace delays the requests while the full segments exceed their share of the disk limit. It compacts each
// segment at most once, so it ends even if every record is live.
func (c *committer) reclaimSpace() error {
	lastSequence := c.store.CommitSequence()
	for c.compactor.fullBytes > c.usage.stallThresholdBytes() && c.compactor.full[0].lastSequence <= lastSequence {
		c.store.mutex.Lock()
		empty := c.store.queue.allocateBatch()
		c.store.mutex.Unlock()
		if err := c.persistBatch(empty, true); err != nil {
			return err
		}
	}
	return nil
}

// persistBatch adds one step of compaction to a batch, makes it durable and merges its requests into the table.
func (c *committer) persistBatch(current *batch, isCompactionUrgent bool) error {
	store, requestBytes := c.store, len(current.records())
	if err := c.selectSegment(len(current.buffer)); err != nil {
		return err
	}
	c.compactor.copyLiveRecords(store.table, current, c.active.tableGeneration, c.usage, isCompactionUrgent)
	if len(current.records()) > 0 {
		// If the copies move the batch to the next segment, they keep the older generation and are only copied early.
		if err := c.selectSegment(len(current.buffer)); err != nil {
			return err
		}
		requested := current.records()[:requestBytes]
		startTime := store.runtime.Now()
		if err := c.writeBatch(current); err != nil {
			return err
		}
		syncDuration := store.runtime.Now() - startTime
		recordCount := store.table.Merge(requested, c.active.tableGeneration)
		store.mutex.Lock()
		store.metrics.recordCommit(recordCount, syncDuration)
		store.mutex.Unlock()
	}
	if compacted := c.compactor.takeCompactedSegments(); len(compacted) > 0 {
		store.updateState(func() { store.compacted = append(store.compacted, compacted...) })
		// Otherwise the next rotation wakes the maintainer, and one manifest update serves both.
		if isCompactionUrgent || compacted[0].isUntrusted {
			store.maintainer.signal.Notify()
		}
	}
	return nil
}

func (c *committer) writeBatch(current *batch) error {
	active, sequence := c.active, c.store.CommitSequence()+1
	encoded := active.encodeBatch(current.buffer, sequence)
	write := vfs.File.WriteDurably
	if active.appendOffset+int64(len(encoded)) > active.fileBytes {
		write = vfs.WriteAndSync
	}
	if err := write(active.file, encoded, active.appendOffset); err != nil {
		return err
	}
	active.appendOffset += int64(len(encoded))
	active.lastSequence = sequence
	if active.appendOffset > active.fileBytes {
		c.store.updateState(func() { active.fileBytes = active.appendOffset })
	}
	c.store.commitSequence.Store(sequence)
	return nil
}

// selectSegment rotates to the next prepared segment unless a batch of batchBytes belongs in the active one.
func (c *committer) selectSegment(batchBytes int) error {
	store := c.store
	if c.active != nil {
		remainingBytes := c.active.preparedBytes - c.active.appendOffset
		if remainingBytes >= min(int64(vfs.RoundUpToBlock(batchBytes)), c.active.preparedBytes/maxUnusedFraction) {
			return nil
		}
		if err := c.active.closeFile(); err != nil {
			return err
		}
		c.compactor.addSegment(c.active)
	}
	store.waitUntil(func() bool {
		if len(store.prepared) == 0 {
			return store.Err() != nil
		}
		c.active, store.prepared = store.prepared[0], store.prepared[1:]
		return true
	})
	store.maintainer.signal.Notify()
	return store.Err()
}
