package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/table"
)

// writtenBatch is a batch that the committer has finished with. Only commitBatch is set if it needed no write, or if
// the store has failed.
type writtenBatch struct {
	*commitBatch
	// requested holds the durable records of the requests, without the copies that compaction added.
	requested             []byte
	generation            table.Generation
	endTime, syncDuration time.Duration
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
		a.mergeAndReply(written)
		return
	}
	a.isRunning = true
	a.store.runtime.Go(func() {
		a.mergeAndReply(written)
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

func (a *applier) mergeAndReply(written writtenBatch) {
	store := a.store
	recordCount := store.table.Merge(written.requested, written.generation)

	store.mutex.Lock()
	if written.endTime != 0 {
		store.metrics.recordCommit(recordCount, written.syncDuration)
	}
	store.queue.growthBytes -= written.growthBytes
	store.refreshUsage()
	store.mutex.Unlock()

	for _, done := range written.callbacks {
		done(store.Err())
	}
	store.options.AfterCallbacks()

	store.mutex.Lock()
	store.queue.releaseBatch(written.commitBatch)
	store.refreshUsage() // A callback may have dropped a range.
	store.mutex.Unlock()
}
