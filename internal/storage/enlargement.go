package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Compaction can copy a record to any file, so every file has to hold the largest one. Where segments are smaller than
// a value, the files are enlarged before such a record is written. Until then the small ones remain usable, so the
// store can still refuse the record and continue if another program takes the space.

// prepareFiles enlarges the files if one is too small for a stored record or for one of records, and the volume has the
// space to start. The caller calls clearPendingRecord once it has written or refused records.
func (c *committer) prepareFiles(records []byte) error {
	current := c.usage
	recordBytes := current.largestRecordBytes
	if computeFileBytes(max(recordBytes, int64(len(records)))) <= current.smallestFileBytes ||
		computeFileBytes(max(recordBytes, measureLargestRecord(records))) <= current.smallestFileBytes {
		return nil
	}
	// The last measurement may be a second old.
	freeBytes, err := c.store.options.FileSystem.FreeBytes(c.store.directory.path)
	if err != nil && !isShortage(err) {
		return err
	} else if err == nil {
		current.volumeFreeBytes = freeBytes
	}
	for record := range register.Records(records) {
		if current.canStartEnlargement(measureWithoutMark(record)) {
			recordBytes = max(recordBytes, measureWithoutMark(record))
		}
	}
	if computeFileBytes(recordBytes) <= current.smallestFileBytes || !current.canStartEnlargement(recordBytes) {
		return nil
	}
	return c.enlargeFiles(recordBytes)
}

// enlargeFiles extends or replaces the files that cannot hold a record of recordBytes, as far as the volume allows.
func (c *committer) enlargeFiles(recordBytes int64) error {
	store, compactor := c.store, &c.compactor
	var lastGeneration uint64
	if c.active != nil {
		lastGeneration = c.active.generation
	}
	for store.Err() == nil {
		canCompact := len(compactor.full) > 0 && compactor.full[0].generation <= lastGeneration
		c.requestEnlargement(recordBytes, !canCompact)
		if computeFileBytes(recordBytes) <= c.usage.smallestFileBytes {
			break
		} else if !canCompact || store.Err() != nil {
			c.clearPendingRecord()
			break
		}
		compactor.forcedGeneration = max(compactor.forcedGeneration, compactor.full[0].generation)
		if err := c.commitRecords(nil); err != nil {
			return err
		}
	}
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool {
		c.usage = store.usage
		return !c.usage.needsSpareFile() || store.Err() != nil
	})
	return store.Err()
}

func (c *committer) clearPendingRecord() {
	if c.usage.pendingRecordBytes > 0 {
		c.store.updateState(func() { c.store.usage.pendingRecordBytes, c.usage.pendingRecordBytes = 0, 0 })
	}
}

// requestEnlargement waits until the maintainer has released the compacted segments and has served the request.
func (c *committer) requestEnlargement(recordBytes int64, isLastAttempt bool) {
	store := c.store
	store.updateState(func() {
		store.usage.pendingRecordBytes, store.usage.writtenBytes = recordBytes, c.computeWrittenBytes()
	})
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool { return len(store.compacted) == 0 || store.Err() != nil })
	store.updateState(func() { store.enlargement = &enlargementRequest{isLastAttempt} })
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool {
		c.usage = store.usage
		c.compactor.measureSegments()
		return store.enlargement == nil || store.Err() != nil
	})
}

// enlargementRequest asks the maintainer to extend the files for usage.pendingRecordBytes. The committer waits for it,
// so the maintainer may change the size of every segment.
type enlargementRequest struct {
	// isLastAttempt is set if compaction cannot remove a further small file.
	isLastAttempt bool
}

// serveEnlargement serves the committer's request, if there is one.
func (m *maintainer) serveEnlargement() error {
	store := m.store
	store.mutex.Lock()
	request, fileBytes := store.enlargement, computeFileBytes(store.usage.pendingRecordBytes)
	store.mutex.Unlock()
	if request == nil {
		return nil
	}
	var open, full []*segment
	var addedBytes int64
	for _, listed := range slices.Concat(m.listed, m.released) {
		switch {
		case listed.isUntrusted || listed.fileBytes >= fileBytes:
		case listed.file != nil:
			open = append(open, listed)
		default:
			full, addedBytes = append(full, listed), addedBytes+fileBytes-listed.fileBytes
		}
	}
	if err := m.enlargeSegments(open, fileBytes); err != nil {
		return err
	}
	if err := m.enlargeRecyclableFiles(fileBytes); err != nil {
		return err
	}
	// Extending a full segment is faster than compacting it, but the added space is unusable until it is recycled.
	current := store.getUsage()
	maxAddedBytes := min(current.diskBytes, current.diskBudgetBytes()*softLimitPercent/100-current.diskBytes)
	if addedBytes <= maxAddedBytes || request.isLastAttempt {
		if err := m.enlargeSegments(full, fileBytes); err != nil {
			return err
		}
	}
	store.updateState(func() { store.enlargement = nil })
	return nil
}

// enlargeRecyclableFiles extends the needed files that are below fileBytes, and removes the others. It keeps a file
// that it can neither extend nor do without.
func (m *maintainer) enlargeRecyclableFiles(fileBytes int64) error {
	for _, unused := range slices.Clone(m.recyclable) {
		current := m.store.getUsage()
		isNeeded := !current.canContinueWithout(unused.fileBytes)
		if isNeeded || current.diskBytes-unused.fileBytes < current.computeTargetDiskBytes() {
			if err := m.enlargeSegments([]*segment{unused}, fileBytes); err != nil {
				return err
			}
			// Stores leave space for their small files. A program that takes it would also take that of this file.
			freeBytes, err := m.store.options.FileSystem.FreeBytes(m.store.directory.path)
			if err != nil {
				return err
			}
			isNeeded = isNeeded || freeBytes < reserveFileBytes/2
		}
		if unused.fileBytes < fileBytes && !isNeeded {
			m.recyclable = slices.DeleteFunc(m.recyclable, func(file *segment) bool { return file == unused })
			m.obsoleteFileNames = append(m.obsoleteFileNames, unused.fileName())
			if err := cmp.Or(m.removeObsoleteFiles(), m.measureDisk()); err != nil {
				return err
			}
		}
	}
	return nil
}

// canContinueWithout reports whether compaction has its reserve without an unused file of fileBytes.
func (u *usage) canContinueWithout(fileBytes int64) bool {
	remaining := *u
	remaining.diskBytes -= fileBytes
	return remaining.canCopyRecords(0) && remaining.diskBytes >= u.writtenBytes+u.computeCompactionReserveBytes()
}

// enlargeSegments extends files to fileBytes as far as the volume allows. Replay takes the zeros for unused blocks.
func (m *maintainer) enlargeSegments(segments []*segment, fileBytes int64) error {
	directory := m.store.directory
	for _, enlarged := range segments {
		if enlarged.fileBytes >= fileBytes {
			continue
		}
		file, err := directory.openFile(enlarged.fileName())
		if err != nil {
			return err
		}
		err = directory.extendFile(enlarged.fileName(), file, enlarged.fileBytes, fileBytes)
		if err == nil {
			m.store.updateState(func() { enlarged.fileBytes = fileBytes })
		}
		if err := errors.Join(ignoreFullVolume(err), file.Close()); err != nil {
			return err
		}
	}
	return m.measureDisk()
}

// computeFileBytes returns the size of the smallest file that holds a record of recordBytes, and its mark.
func computeFileBytes(recordBytes int64) int64 {
	return segmentHeaderBytes + vfs.RoundUpToBlock(batchHeaderBytes+recordBytes+register.MarkBytes)
}
