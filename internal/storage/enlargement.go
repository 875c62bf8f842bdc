package storage

import (
	"cmp"
	"errors"
	"slices"
	"time"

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
	current, err := c.store.measureFreeSpace()
	if err != nil {
		return err
	}
	now := c.store.runtime.Now()
	canStart := func(recordBytes int64) bool {
		return (current.hasVolumeFor(recordBytes) || current.canStartEnlargement(recordBytes)) &&
			!current.enlargementBackoff.isDelayed(recordBytes, now)
	}
	for record := range register.Records(records) {
		if canStart(measureWithoutMark(record)) {
			recordBytes = max(recordBytes, measureWithoutMark(record))
		}
	}
	if computeFileBytes(recordBytes) <= current.smallestFileBytes || !canStart(recordBytes) {
		return nil
	}
	if err := c.evacuateAll(); err != nil {
		return err
	}
	return c.enlargeFiles(enlargementRequest{recordBytes: recordBytes, hasVolume: current.hasVolumeFor(recordBytes)})
}

// enlargementBackoff delays the repetition of a failed enlargement, which may have copied every record.
type enlargementBackoff struct {
	fileBytes      int64
	delay, endTime time.Duration
}

func (b *enlargementBackoff) isDelayed(recordBytes int64, now time.Duration) bool {
	return now < b.endTime && computeFileBytes(recordBytes) >= b.fileBytes
}

func (b *enlargementBackoff) recordFailure(recordBytes int64, now time.Duration) {
	b.delay = min(max(2*b.delay, minEnlargementDelay), maxEnlargementDelay)
	b.fileBytes, b.endTime = computeFileBytes(recordBytes), now+b.delay
}

// measureFreeSpace returns the usage with all free space of the volume. The last measurement may be a second old.
func (s *Store) measureFreeSpace() (usage, error) {
	current := s.getUsage()
	freeBytes, err := s.options.FileSystem.FreeBytes(s.directory.path)
	if err == nil {
		current.volumeFreeBytes = freeBytes
	} else if !isShortage(err) {
		return current, err
	}
	return current, nil
}

// enlargeFiles extends or replaces the files that cannot hold the record of request, as far as the volume allows.
func (c *committer) enlargeFiles(request enlargementRequest) error {
	store, fileBytes := c.store, computeFileBytes(request.recordBytes)
	isFinished, err := c.replaceSmallFiles(request)
	// An extended segment takes only one batch beyond its prepared size, so most of it is unusable until a further
	// round has recycled it. Without hasVolume, that could leave too few files for compaction.
	for count := 1; count < maxEnlargementRoundCount && request.hasVolume && !isFinished && err == nil; count++ {
		if err = c.skipSmallSegments(fileBytes); err == nil {
			isFinished, err = c.replaceSmallFiles(request)
		}
	}
	if err != nil {
		return err
	}
	if c.usage.smallestFileBytes < fileBytes {
		now := store.runtime.Now()
		store.updateState(func() { store.usage.enlargementBackoff.recordFailure(request.recordBytes, now) })
		c.clearPendingRecord()
	}
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool {
		c.usage = store.usage
		return !c.usage.needsSpareFile() || store.Err() != nil
	})
	return store.Err()
}

// replaceSmallFiles compacts each present segment at most once. isFinished reports that the files hold the record of
// request, or that another program has taken the space for that.
func (c *committer) replaceSmallFiles(request enlargementRequest) (isFinished bool, _ error) {
	compactor := &c.compactor
	var lastGeneration uint64
	if c.active != nil {
		lastGeneration = c.active.generation
	}
	for {
		request.isLastAttempt = len(compactor.full) == 0 || compactor.full[0].generation > lastGeneration
		canContinue := c.requestEnlargement(request)
		isFinished = !canContinue || computeFileBytes(request.recordBytes) <= c.usage.smallestFileBytes
		if err := c.store.Err(); isFinished || request.isLastAttempt || err != nil {
			return isFinished, err
		}
		compactor.forcedGeneration = max(compactor.forcedGeneration, compactor.full[0].generation)
		if err := c.commitRecords(nil); err != nil {
			return false, err
		}
	}
}

// skipSmallSegments passes the open segments below fileBytes to compaction, as far as its reserve allows.
func (c *committer) skipSmallSegments(fileBytes int64) error {
	if c.active == nil {
		return nil
	}
	c.store.mutex.Lock()
	open := append([]*segment{c.active}, c.store.prepared...)
	c.store.mutex.Unlock()
	isSmall := func(listed *segment) bool { return listed.fileBytes < fileBytes }
	for ; len(open) > 1 && slices.ContainsFunc(open, isSmall); open = open[1:] {
		if c.lacksCompactionSpace(int(c.active.fileBytes - c.active.appendOffset)) {
			break
		}
		if err := c.rotateSegment(); err != nil {
			return err
		}
	}
	return nil
}

func (c *committer) clearPendingRecord() {
	if c.usage.pendingRecordBytes > 0 {
		c.store.updateState(func() { c.store.usage.pendingRecordBytes, c.usage.pendingRecordBytes = 0, 0 })
	}
}

// requestEnlargement waits until the maintainer has released the compacted segments and has served the request.
func (c *committer) requestEnlargement(request enlargementRequest) (canContinue bool) {
	store := c.store
	store.updateState(func() {
		store.usage.pendingRecordBytes, store.usage.writtenBytes = request.recordBytes, c.computeWrittenBytes()
	})
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool { return len(store.compacted) == 0 || store.Err() != nil })
	store.updateState(func() { store.enlargement = &request })
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool {
		c.usage, canContinue = store.usage, request.canContinue
		c.compactor.measureSegments()
		return store.enlargement == nil || store.Err() != nil
	})
	return canContinue
}

// enlargementRequest asks the maintainer to extend the files for a record of recordBytes. The committer waits for it,
// so the maintainer may change the size of every segment.
type enlargementRequest struct {
	recordBytes int64
	// hasVolume is the result of usage.hasVolumeFor at the start of the enlargement.
	hasVolume bool
	// isLastAttempt is set if compaction cannot remove a further small file in this round.
	isLastAttempt bool
	// canContinue is the result of checkVolume once the request has been served.
	canContinue bool
}

// checkVolume reports whether other programs have left the space on which the enlargement of request counts.
func (m *maintainer) checkVolume(request *enlargementRequest) (canContinue bool, _ error) {
	current, err := m.store.measureFreeSpace()
	return !current.isVolumeContended() && (!request.hasVolume || current.hasVolumeFor(request.recordBytes)), err
}

// serveEnlargement serves the committer's request, if there is one.
func (m *maintainer) serveEnlargement() error {
	store := m.store
	store.mutex.Lock()
	request := store.enlargement
	store.mutex.Unlock()
	if request == nil {
		return nil
	}
	fileBytes := computeFileBytes(request.recordBytes)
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
	if err := m.enlargeRecyclableFiles(request); err != nil {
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
	canContinue, err := m.checkVolume(request)
	if err == nil {
		store.updateState(func() { request.canContinue, store.enlargement = canContinue, nil })
	}
	return err
}

// enlargeRecyclableFiles extends the needed files that are too small for request, and removes the others. It keeps a
// file that it can neither extend nor do without.
func (m *maintainer) enlargeRecyclableFiles(request *enlargementRequest) error {
	fileBytes := computeFileBytes(request.recordBytes)
	for _, unused := range slices.Clone(m.recyclable) {
		current := m.store.getUsage()
		isNeeded := !current.canContinueWithout(unused.fileBytes)
		if isNeeded || current.diskBytes-unused.fileBytes < current.computeTargetDiskBytes() {
			if err := m.enlargeSegments([]*segment{unused}, fileBytes); err != nil {
				return err
			}
			canContinue, err := m.checkVolume(request)
			if err != nil {
				return err
			}
			isNeeded = isNeeded || !canContinue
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
