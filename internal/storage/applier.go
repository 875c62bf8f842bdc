package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/table"
)

// writtenBatch is a batch that is ready to be applied. Only commitBatch is set if it needed no write, or if the store
// has failed.
type writtenBatch struct {
	*commitBatch
	// requested holds the durable records of the requests, without the copies that compaction added.
	requested  []byte
	generation table.Generation
	// endTime is 0 unless the committer has written the batch.
	endTime, syncDuration time.Duration
}

func (b writtenBatch) getSync() pacing.Sync {
	return pacing.Sync{EndTime: b.endTime, Duration: b.syncDuration, ByteCount: len(b.buffer)}
}

// applier is the second stage of a commit: it merges a batch into the table and calls its callbacks. It handles one
// batch at a time, in order. The committer calls its methods.
type applier struct {
	store *Store
	// isRunning is set from the start of a background task until the committer has consumed finished.
	isRunning bool
	finished  platform.Signal
}

// applyBatch applies written. With a backlog it does so in the background, so that the next sync overlaps it. Without
// one it saves the wakeup of another thread.
func (a *applier) applyBatch(written writtenBatch, hasBacklog bool) {
	a.waitUntilIdle()
	if !hasBacklog {
		a.finishBatch(written)
		return
	}
	a.isRunning = true
	a.store.runtime.Go(func() {
		a.finishBatch(written)
		a.finished.Notify()
	})
}

// waitUntilIdle returns when every batch has been applied, and reports whether one was in the background.
func (a *applier) waitUntilIdle() (wasRunning bool) {
	wasRunning, a.isRunning = a.isRunning, false
	if wasRunning {
		a.finished.Wait(platform.NoTimeout)
	}
	return wasRunning
}

// finishBatch applies written, and then lets RunCycle stage the requests that have waited for it.
func (a *applier) finishBatch(written writtenBatch) {
	store, queue, isTaken := a.store, &a.store.queue, written.isTaken
	store.mergeAndReply(written)
	if !isTaken {
		return
	}
	store.mutex.Lock()
	queue.takenBatchCount--
	needsCycle := queue.takenBatchCount == 0 && queue.awaitsCycle
	store.mutex.Unlock()
	if needsCycle {
		store.options.HostLog.RequestCycle()
	}
}

func (s *Store) mergeAndReply(written writtenBatch) {
	recordCount := s.table.Merge(written.requested, written.generation)

	s.mutex.Lock()
	s.metrics.recordCount += uint64(recordCount)
	if written.endTime != 0 {
		s.metrics.recordCommit(written.syncDuration)
	}
	s.queue.growthBytes -= written.growthBytes
	s.refreshUsage()
	s.mutex.Unlock()

	for _, done := range written.callbacks {
		done(s.Err())
	}
	if len(written.callbacks) > 0 || recordCount > 0 { // Any other batch may overlap the callbacks of RunCycle.
		s.options.AfterCallbacks()
	}

	s.mutex.Lock()
	s.queue.releaseBatch(written.commitBatch)
	s.refreshUsage() // A callback may have dropped a range.
	s.mutex.Unlock()
}
