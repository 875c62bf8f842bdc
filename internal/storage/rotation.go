package storage

import (
	"slices"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// selectSegment makes the active segment one that holds current, which is not divided, or the record at which
// compaction or evacuation has stopped if current is empty.
func (c *committer) selectSegment(current *commitBatch) error {
	batchBytes := len(current.buffer)
	if len(current.records()) == 0 {
		// A pass that has nothing to copy needs no space, and may be the only way to obtain some.
		blockedBytes := max(c.compactor.pass.BlockedBytes, c.evacuation.pass.BlockedBytes)
		if blockedBytes == 0 && c.active != nil && !c.closesActiveEarly() && !c.attacher.needsMark {
			return nil
		}
		batchBytes += blockedBytes
	}
	return c.waitForRoom(batchBytes)
}

// waitForRoom is findRoom for a batch that cannot be divided. It waits for free space if no prepared file holds it.
func (c *committer) waitForRoom(batchBytes int) error {
	for {
		if hasRoom, err := c.findRoom(batchBytes); hasRoom || err != nil {
			return err
		}
		if c.active.appendOffset == segmentHeaderBytes {
			err := c.store.retryDuringShortage(func() error {
				if c.hasPreparedFile(batchBytes) {
					return nil
				}
				return c.extendFile(c.active, int64(batchBytes))
			})
			if err != nil || c.active.computeRoomBytes() >= int64(batchBytes) {
				return err
			}
		}
		if err := c.rotateSegment(); err != nil {
			return err
		}
	}
}

// hasPreparedFile reports whether a prepared segment holds a batch of batchBytes.
func (c *committer) hasPreparedFile(batchBytes int) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return slices.ContainsFunc(c.store.prepared, func(prepared *segment) bool {
		return prepared.computeRoomBytes() >= int64(batchBytes)
	})
}

// findRoom rotates to the next segment if little of the active one remains, and extends the file if a batch of
// batchBytes does not fit. It reports false if the volume lacks the space for that.
func (c *committer) findRoom(batchBytes int) (hasRoom bool, err error) {
	if c.active == nil || c.closesActiveEarly() || c.isActiveExhausted(int64(batchBytes)) {
		if err := c.rotateSegment(); err != nil {
			return false, err
		}
	}
	if err := c.extendFile(c.active, int64(batchBytes)); !isShortage(err) {
		return true, err
	}
	return false, nil
}

func (c *committer) isActiveExhausted(batchBytes int64) bool {
	active := c.active
	return active.computeRoomBytes() < batchBytes && active.appendOffset > segmentHeaderBytes &&
		active.preparedBytes-active.appendOffset < max(active.preparedBytes/maxUnusedFraction, 1)
}

// extendFile allocates the blocks that an open segment lacks for a batch of batchBytes. Doing so before the write
// leaves the committer free to use another file if the volume is full.
func (c *committer) extendFile(extended *segment, batchBytes int64) error {
	store, fileBytes := c.store, extended.appendOffset+vfs.RoundUpToBlock(batchBytes)
	if fileBytes <= extended.fileBytes {
		return nil
	}
	// In its next use, the file then holds the same records also if they are divided among several padded batches.
	fileBytes += min(fileBytes/maxUnusedFraction, extensionSlackBytes) &^ (vfs.BlockBytes - 1)
	err := store.directory.extendFile(extended.fileName(), extended.file, extended.fileBytes, fileBytes)
	if err == nil {
		store.updateState(func() {
			u, addedBytes := &store.usage, fileBytes-extended.fileBytes
			u.diskBytes, u.volumeFreeBytes = u.diskBytes+addedBytes, max(0, u.volumeFreeBytes-addedBytes)
			extended.fileBytes, c.usage = fileBytes, *u
		})
	}
	return err
}

// rotateSegment closes the active segment, and waits for a prepared one.
func (c *committer) rotateSegment() error {
	store := c.store
	if c.active != nil {
		c.applier.waitUntilIdle() // A sweep must see every record of a full segment.
		if err := c.active.closeFile(); err != nil {
			return err
		}
		c.active.lastSequence = store.CommitSequence()
		c.compactor.addSegment(c.active)
	}
	store.waitUntil(func() bool {
		store.isAwaitingSegment.Store(len(store.prepared) == 0)
		if len(store.prepared) == 0 {
			return store.Err() != nil
		}
		c.active, store.prepared = store.prepared[0], store.prepared[1:]
		return true
	})
	store.maintainer.signal.Notify()
	return store.Err()
}

// recordLargestRecord notes the size of the largest of records, which go to the active segment. It extends the
// prepared files to that size as far as the volume allows, so that compaction can copy the record later.
func (c *committer) recordLargestRecord(records []byte) error {
	store, active := c.store, c.active
	if int64(len(records)) <= active.largestRecordBytes {
		return nil
	}
	largestBytes := measureLargestRecord(records)
	if largestBytes <= active.largestRecordBytes {
		return nil
	}
	store.mutex.Lock()
	active.largestRecordBytes = largestBytes
	store.usage.largestRecordBytes = max(store.usage.largestRecordBytes, largestBytes)
	minFileBytes, prepared := store.usage.computeMinFileBytes(), slices.Clone(store.prepared)
	store.mutex.Unlock()
	for _, extended := range prepared {
		if err := c.extendFile(extended, minFileBytes-segmentHeaderBytes); err != nil && !isShortage(err) {
			return err
		}
	}
	return nil
}
