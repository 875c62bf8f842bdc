package storage

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// committer is the task that writes batches, one at a time. Other tasks use only its signal, stallTime and
// isSlow.
type committer struct {
	store     *Store
	signal    platform.Signal
	compactor compactor
	applier   applier
	marker    commitMarker
	policy    pacing.CommitPolicy
	// stallTime is the time from which the current commit counts as stalled, or 0 between commits.
	stallTime atomic.Int64
	// isSlow is the result of the last recordCommitDuration or probeDisk.
	isSlow atomic.Bool
	// lastCommitDuration is 0 once the committer has been idle.
	lastCommitDuration time.Duration
	// active is the segment of the last batch, or nil before the first.
	active *segment
	// nextBulkTime is the earliest start of the next bulk batch.
	nextBulkTime time.Duration
	// isBulkTurn makes bulk batches alternate with the others while both are due.
	isBulkTurn bool
	// usage and isRemovingDamage are copies of the fields of Store from the start of the current commit.
	usage            usage
	isRemovingDamage bool
	paddingBuffer    []byte
	// residualGarbageBytes is the garbage that the last compaction of all segments could not remove.
	residualGarbageBytes int64
	// bulkRefusal is the error for the next bulk request that ends, if an earlier slice of it was refused.
	bulkRefusal error
	drops       dropTracker
	attacher    attacher
	// progress is that of the last commit marker.
	progress   markedProgress
	evacuation evacuation
}

// run commits batches until the store is closed and the queue is empty.
func (c *committer) run() {
	if c.store.Err() == nil {
		c.store.recordFailure(c.resetMarker())
	}
	c.store.recordFailure(c.endGeneration())
	for next := c.waitForBatch(); next != nil; next = c.waitForBatch() {
		c.commitBatch(next)
		c.stallTime.Store(0)
	}
	c.applier.waitUntilIdle()
	c.store.recordFailure(c.detach())
}

// resetMarker makes the commit marker name the last replayed batch. In a damaged directory it may name a later one.
func (c *committer) resetMarker() error {
	store := c.store
	if err := c.writeMarker(store.CommitSequence(), c.attacher.durableMark); err != nil {
		return err
	}
	store.updateState(func() { store.isMarkerReset = true })
	return nil
}

func (c *committer) writeMarker(sequence uint64, mark logMark) error {
	content := markerContent{sequence: sequence, log: mark, progress: c.progress}
	content.hasSeenExpiry = c.store.table.HasSeenExpiry()
	if c.active != nil {
		content.segmentGeneration = c.active.generation
	}
	return c.store.retryDuringShortage(func() error { return c.marker.writeContent(c.store.directory, content) })
}

// waitForBatch returns the next batch when it is due, or nil after Close.
func (c *committer) waitForBatch() *commitBatch {
	store := c.store
	for {
		now, groupKey := store.runtime.Now(), store.options.HostLog.GetGroupKey()
		store.mutex.Lock()
		logDueTime, needsCycle := c.advanceLog(now, groupKey)
		c.usage, c.isRemovingDamage = store.usage, store.isRemovingDamage
		c.trackDrops()
		isClosed := store.isClosed
		if isClosed {
			now = platform.NoTimeout - 1 // Every queued batch is due.
		}
		next, dueTime := c.takeDueBatch(now)
		store.queue.isCommitterWaiting = next == nil
		isCycleRunning := store.queue.cycleBatch != nil
		store.mutex.Unlock()
		if needsCycle {
			store.options.HostLog.RequestCycle()
		}
		switch {
		case next != nil || (isClosed && !isCycleRunning):
			return next
		case isClosed:
			c.signal.Wait(platform.NoTimeout)
		case dueTime != platform.NoTimeout:
			c.signal.Wait(min(dueTime, logDueTime) - now)
		case c.isSlow.Load() && store.Err() == nil:
			store.recordFailure(c.probeDisk())
		case logDueTime != platform.NoTimeout:
			c.lastCommitDuration = 0
			c.signal.Wait(logDueTime - now)
		default:
			c.lastCommitDuration = 0
			c.signal.Wait(platform.NoTimeout)
		}
	}
}

// takeDueBatch returns a batch that is due at now, or else the time at which one will be. An empty bulk batch stands
// for compaction that no request carries. The caller holds the mutex of the store.
func (c *committer) takeDueBatch(now time.Duration) (next *commitBatch, dueTime time.Duration) {
	queue := &c.store.queue
	if withdrawn := queue.cycleBatch; withdrawn != nil && queue.cyclePhase == cycleWithdrawn {
		queue.cycleBatch = nil
		return queue.takeBatch(withdrawn), 0
	}
	dueTime, bulkDueTime := queue.getDueTime(), platform.NoTimeout
	hasBulkBatch := len(queue.bulkBatches) > 0 && queue.cycleBatch == nil
	if hasBulkBatch || c.hasBackgroundWork() {
		bulkDueTime = c.nextBulkTime
	} else if c.evacuation.spanCount > 0 && c.store.checkWritable() == nil {
		bulkDueTime = max(c.nextBulkTime, c.evacuation.stepTime)
	}
	switch {
	case dueTime <= now && (bulkDueTime > now || !c.isBulkTurn):
		c.isBulkTurn = true
		return queue.takeBatch(popBatch(&queue.batches)), 0
	case bulkDueTime > now:
		return nil, min(dueTime, bulkDueTime)
	case hasBulkBatch:
		next = queue.takeBatch(popBatch(&queue.bulkBatches))
	default:
		next = queue.allocateBatch()
	}
	c.isBulkTurn, next.isBulk = false, true
	return next, 0
}

// hasBackgroundWork reports whether a batch without requests is needed, other than for an evacuation. The caller holds
// the mutex of the store.
func (c *committer) hasBackgroundWork() bool {
	canCloseSegment := c.closesActiveEarly() && len(c.store.prepared) > 0
	hasWork := canCloseSegment || c.compactor.isBehind() || c.compactor.hasCleanup(&c.usage, c.isRemovingDamage) ||
		c.attacher.needsMark
	return hasWork && c.store.checkWritable() == nil
}

// closesActiveEarly reports whether the active segment is oversized, or holds dropped records that have to be removed.
func (c *committer) closesActiveEarly() bool {
	if c.active == nil {
		return false
	}
	isForced := c.active.generation <= c.compactor.forcedGeneration && !c.usage.isVolumeNearlyFull()
	return isForced || c.usage.isOversized(c.active.preparedBytes)
}

func (c *committer) commitBatch(current *commitBatch) {
	store := c.store
	written := writtenBatch{commitBatch: current}
	isBackground := len(current.callbacks) == 0 && len(current.records()) == 0
	c.forwardBulkRefusal(current)
	if store.Err() == nil && (isBackground || c.needsSync(current.records())) {
		err := c.payCompactionDebt()
		if err == nil {
			written, err = c.persistRequests(current)
		}
		store.recordFailure(err)
	}
	if !isBackground && c.active != nil {
		c.compactor.lastCleanupOrdinal = c.active.ordinal + preparedSegmentCount
	}
	c.applier.applyBatch(written, c.scheduleNextBatch(written))
}

// scheduleNextBatch applies the commit rule after written, and reports whether another batch is due already. A request
// that had a batch to itself, with none behind it, is no sign of load, so the next one starts at once.
func (c *committer) scheduleNextBatch(written writtenBatch) (hasBacklog bool) {
	if written.endTime == 0 {
		return false
	}
	sync := written.getSync()
	var pause time.Duration
	switch interval := c.store.options.CommitInterval; {
	case written.isBulk:
		c.nextBulkTime = max(c.nextBulkTime, written.endTime+c.policy.ComputeBulkPause(sync))
	case interval > 0:
		pause = interval - written.syncDuration
	default:
		pause = c.policy.RecordSync(sync)
	}
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	queue := &c.store.queue
	if pause > 0 && (len(written.callbacks) > 1 || len(queue.batches) > 0) {
		queue.pauseEndTime = written.endTime + pause
	}
	return queue.getDueTime() <= written.endTime || (len(queue.bulkBatches) > 0 && c.nextBulkTime <= written.endTime)
}

// needsSync reports whether records change the table. If they do not, their state is durable already (R1).
func (c *committer) needsSync(records []byte) bool {
	// A callback of the previous batch may be about to drop the stored records.
	return changesTable(c.store.table, records) || (c.applier.waitUntilIdle() && c.needsSync(records))
}

// payCompactionDebt delays the requests while compaction is too far behind them.
func (c *committer) payCompactionDebt() error {
	for c.compactor.stallsRequests(&c.usage) {
		if err := c.commitRecords(nil); err != nil {
			return err
		}
	}
	return nil
}

// commitRecords persists and applies a batch that holds records, which may be empty, and has no callback.
func (c *committer) commitRecords(records []byte) error {
	c.store.mutex.Lock()
	batch := c.store.queue.allocateBatch()
	c.store.mutex.Unlock()
	batch.appendRecords(records)
	written, err := c.persistBatch(batch)
	if err == nil {
		c.applier.applyBatch(written, false)
	}
	return err
}

func (c *committer) restartStallTimer() {
	c.stallTime.Store(int64(c.store.runtime.Now() + commitStallThreshold))
}

// persistBatch adds a step of evacuation and one of compaction to a batch and makes it durable.
func (c *committer) persistBatch(current *commitBatch) (writtenBatch, error) {
	store, written, commitStartTime := c.store, writtenBatch{commitBatch: current}, c.store.runtime.Now()
	c.restartStallTimer()
	if err := c.logCombinedRecords(current); err != nil {
		return written, err
	}
	requestBytes := len(current.records())
	if err := c.selectSegment(current); err != nil {
		return written, err
	}
	evacuatedBytes := c.evacuateRecords(current)
	addedBytes := requestBytes + evacuatedBytes
	if c.attacher.needsMark {
		addedBytes += batchHeaderBytes
	}
	if c.compactor.needsSelection(&c.usage, c.isRemovingDamage) {
		c.compactor.selectPass(store.table, &c.usage, c.isRemovingDamage, c.allowsGaps(addedBytes > 0))
	}
	if !c.reserveGapStep(len(current.buffer)) {
		// The pass turns to the oldest segment. Only that may use the reserve, because a drop or a start can make it
		// the only one that may leave.
		c.compactor.selectPass(store.table, &c.usage, c.isRemovingDamage, false)
	}
	c.compactor.addDebt(addedBytes, &c.usage, c.isRemovingDamage)
	if c.lacksCompactionSpace(0) {
		c.compactor.narrowPass()
	}
	c.compactor.copyLiveRecords(store.table, current, c.active.tableGeneration, int(c.active.computeRoomBytes()))
	if len(current.records()) > 0 || c.attacher.needsMark {
		if err := c.recordLargestRecord(current.records()); err != nil {
			return written, err
		}
		requested := current.records()[:requestBytes]
		startTime := store.runtime.Now()
		if err := c.writeBatch(current, requestBytes > 0); err != nil {
			return written, err
		}
		written.endTime = store.runtime.Now()
		written.syncDuration = written.endTime - startTime
		c.recordCommitDuration(written.endTime - commitStartTime)
		written.requested, written.generation = requested, c.active.tableGeneration
	}
	c.finishEvacuationStep(written, evacuatedBytes)
	if c.compactor.isPassComplete() {
		c.releaseSegments(c.compactor.finishPass(c.allowsGaps(false)), requestBytes > 0)
	}
	return written, nil
}

// releaseSegments passes compacted segments to the maintainer.
func (c *committer) releaseSegments(compacted []*segment, hasRequests bool) {
	if len(compacted) == 0 {
		return
	}
	store := c.store
	isUrgent := compacted[0].isUntrusted || c.usage.isOversized(compacted[0].fileBytes)
	full := c.compactor.full
	leavesGap := len(full) > 0 && full[0].ordinal < compacted[len(compacted)-1].ordinal
	store.updateState(func() {
		if leavesGap {
			store.usage.pendingGapBytes += sumFileBytes(compacted)
			c.usage.pendingGapBytes = store.usage.pendingGapBytes
		}
		store.compacted = append(store.compacted, compacted...)
		store.usage.writtenBytes = c.computeWrittenBytes()
	})
	// Otherwise the next rotation wakes the maintainer, and one manifest update serves both.
	if !hasRequests || isUrgent {
		store.maintainer.signal.Notify()
	}
}

func (c *committer) writeBatch(current *commitBatch, hasRequests bool) error {
	active, sequence := c.active, c.store.CommitSequence()+1
	encoded := active.encodeBatch(current.buffer, sequence)
	padded := c.padWithZeros(encoded)
	err := c.store.retryDuringShortage(func() error {
		if err := active.file.WriteDurably(padded, active.appendOffset); err != nil {
			return err
		}
		return c.store.directory.checkFile(active.required)
	})
	if err == nil {
		err = c.writeBatchMarker(sequence, hasRequests)
	}
	if err != nil {
		return err
	}
	active.appendOffset += int64(len(encoded))
	return nil
}

// padWithZeros extends a small batch that would be the first write to its blocks. The sync of such a write also updates
// the metadata of the file system, which the next batches then do not have to.
func (c *committer) padWithZeros(encoded []byte) []byte {
	active := c.active
	remainingBytes := active.preparedBytes - active.appendOffset
	if remainingBytes-int64(len(encoded)) >= active.unwrittenBytes {
		return encoded
	}
	if len(encoded) <= maxPaddedBatchBytes && int64(len(encoded)) < remainingBytes {
		if c.paddingBuffer == nil {
			c.paddingBuffer = vfs.NewAlignedBuffer(paddedWriteBytes)
		}
		clear(c.paddingBuffer[copy(c.paddingBuffer, encoded):maxPaddedBatchBytes])
		encoded = c.paddingBuffer[:min(remainingBytes, paddedWriteBytes)]
	}
	active.unwrittenBytes = max(remainingBytes-int64(len(encoded)), 0)
	return encoded
}
