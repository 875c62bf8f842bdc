package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

var errNoNextSegment = errors.New("prepare the next segment")

// maintainer is the task that creates, recycles and removes segment files and writes the manifest. Other tasks use
// only its signal.
type maintainer struct {
	store  *Store
	signal platform.Signal
	// listed and startSequence are the content of the next manifest.
	listed        []*segment
	startSequence uint64
	// added and released are the differences between listed and the durable manifest.
	added    *segment
	released []*segment
	// recyclable and obsoleteFileNames hold files that the durable manifest does not list.
	recyclable        []*segment
	obsoleteFileNames []string
	// surplusFileNames become obsolete at one per poll.
	surplusFileNames []string

	lastGeneration  uint64
	lastOrdinal     uint64
	nextWarningTime time.Duration
	nextPollTime    time.Duration
}

// run maintains the files until the committer has ended or the store has failed.
func (m *maintainer) run() {
	store := m.store
	for store.Err() == nil {
		store.mutex.Lock()
		hasWork := len(store.compacted) > 0 || len(store.prepared) < preparedSegmentCount ||
			store.log.next != store.log.durable
		needsSpareFile, needsEnlargement := store.usage.needsSpareFile(), store.enlargement != nil
		isLastTask := store.runningTaskCount == 1
		store.mutex.Unlock()

		switch now := store.runtime.Now(); {
		case isLastTask:
			// The final commit sequence in the manifest makes damage to the last batch detectable. Without it, the
			// directory is as after a crash.
			if err := m.updateSegments(); !isShortage(err) {
				store.recordFailure(err)
			}
			return
		case hasWork:
			err := store.retryDuringShortage(m.updateSegments)
			if errors.Is(err, errNoNextSegment) && !store.isAwaitingSegment.Load() {
				m.signal.Wait(shortageRetryDelay) // The store is stopping, and may finish in the segments that it has.
			} else {
				store.recordFailure(err)
			}
		case needsEnlargement:
			store.recordFailure(store.retryDuringShortage(m.cleanDirectory))
		case now >= m.nextPollTime:
			m.nextPollTime = now + volumePollInterval
			if err := m.pollDirectory(); !isShortage(err) {
				store.recordFailure(err)
			}
		case needsSpareFile:
			store.recordFailure(store.retryDuringShortage(m.addSpareFile))
		default:
			if store.IsNearLimit() {
				m.warnOfLimit()
			}
			m.signal.Wait(m.nextPollTime - now)
		}
	}
}

// pollDirectory notices what other programs have done to the files and to the free space of the volume.
func (m *maintainer) pollDirectory() error {
	if len(m.recyclable) > maxRecyclableCount { // The target size can fall without a change of the manifest.
		m.store.mutex.Lock()
		segmentBytes := m.store.usage.computeNewFileBytes()
		m.store.mutex.Unlock()
		m.keepRecyclableFiles(nil, segmentBytes)
	}
	removedCount := len(m.surplusFileNames)
	if current := m.store.getUsage(); !current.isSpaceScarce() {
		removedCount = min(removedCount, 1)
	}
	m.obsoleteFileNames = append(m.obsoleteFileNames, m.surplusFileNames[:removedCount]...)
	m.surplusFileNames = m.surplusFileNames[removedCount:]
	m.store.updateState(func() { m.store.usage.isVolumeFull = false })
	return m.cleanDirectory()
}

// addSpareFile adds a recyclable file if one is needed and fits. Its header tells replay that it is allocated.
func (m *maintainer) addSpareFile() error {
	store := m.store
	if err := m.cleanDirectory(); err != nil {
		return err
	}
	store.mutex.Lock()
	isNeeded, segmentBytes := store.usage.needsSpareFile(), store.usage.computeNewFileBytes()
	store.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	err := m.addRecyclableFile(segmentBytes)
	if err == nil {
		m.lastGeneration++ // The next file needs another number.
		var file vfs.File
		if _, file, _, err = m.writeSegmentHeader(m.recyclable[len(m.recyclable)-1]); err == nil {
			err = file.Close()
		}
	}
	if err != nil && !isVolumeFull(err) {
		return err
	}
	return m.measureDisk()
}

func (m *maintainer) warnOfLimit() {
	now := m.store.runtime.Now()
	if now < m.nextWarningTime {
		return
	}
	m.nextWarningTime = now + spaceWarningInterval
	m.store.mutex.Lock()
	current := m.store.usage
	m.store.mutex.Unlock()
	m.store.options.Logger.Warn("node is near or above a space limit; writes that add data fail once 3 members are",
		"memory_bytes", current.table.MemoryBytes, "max_memory_bytes", current.memoryLimitBytes,
		"required_disk_bytes", current.table.RecordBytes*100/liveDataPercent, "max_disk_bytes", current.diskLimitBytes)
}

// cleanDirectory precedes the creation of a file, which may get the number of an obsolete one.
func (m *maintainer) cleanDirectory() error {
	if err := m.store.directory.checkRequiredFiles(); err != nil {
		return err
	}
	m.store.mutex.Lock()
	minFileBytes := m.store.usage.computeMinFileBytes() // It rises with the largest record.
	m.store.mutex.Unlock()
	m.recyclable = slices.DeleteFunc(m.recyclable, func(file *segment) bool {
		if file.fileBytes < minFileBytes {
			m.obsoleteFileNames = append(m.obsoleteFileNames, file.fileName())
		}
		return file.fileBytes < minFileBytes
	})
	if err := m.removeObsoleteFiles(); err != nil {
		return err
	}
	if err := m.measureDisk(); err != nil {
		return err
	}
	return m.serveEnlargement() // The committer also waits for it while the creation of a file is being repeated.
}

// updateSegments writes a manifest without the compacted segments and, if one is missing, with a new segment. After a
// shortage, the next call continues the work.
func (m *maintainer) updateSegments() error {
	store := m.store
	if err := m.cleanDirectory(); err != nil {
		return err
	}
	store.mutex.Lock()
	compacted, segmentBytes := store.compacted, store.usage.computeNewFileBytes()
	needsSegment := len(store.prepared) < preparedSegmentCount && store.runningTaskCount > 1 && m.added == nil
	hasLogChange := store.log.next != store.log.durable
	store.compacted = nil
	store.mutex.Unlock()

	for _, released := range compacted {
		m.releaseSegment(released)
	}
	if needsSegment {
		// If the volume is full, releasing segments provides the next one. A detachment must not wait for that.
		switch err := m.prepareSegment(segmentBytes); {
		case err == nil:
		case !isVolumeFull(err):
			return err
		case len(m.released) == 0 && !hasLogChange:
			return fmt.Errorf("%w: %w", errNoNextSegment, err)
		}
	}
	if err := m.writeManifest(); err != nil {
		return err
	}
	return m.publishSegments(segmentBytes)
}

// publishSegments passes the added segment to the committer and frees the released files. The manifest that lists the
// former and omits the latter is durable (R22).
func (m *maintainer) publishSegments(segmentBytes int64) error {
	store := m.store
	if m.added != nil {
		store.updateState(func() { store.prepared = append(store.prepared, m.added) })
		store.committer.signal.Notify() // It may be waiting to close an oversized segment.
	}
	for _, released := range m.released {
		store.directory.required.removeFile(released.fileName())
	}
	m.keepRecyclableFiles(m.released, segmentBytes)
	m.added, m.released = nil, nil
	if err := m.removeObsoleteFiles(); err != nil {
		return err
	}
	store.updateState(func() {
		store.hasDamagedSegments = len(m.listed) > 0 && m.listed[0].isUntrusted
		store.usage.pendingGapBytes = min(store.usage.pendingGapBytes, sumFileBytes(store.compacted))
	})
	return m.measureDisk()
}

// keepRecyclableFiles divides unlisted and recyclable into the files that are worth reusing and obsolete ones. Removing
// a segment can stall the commits of every node on a volume that discards freed blocks, for 10 to 100 ms. A node that
// shares its disk and has space to spare therefore spreads the removals over time.
func (m *maintainer) keepRecyclableFiles(unlisted []*segment, segmentBytes int64) {
	m.store.mutex.Lock()
	// The listed files would grow by spareBytes before compaction has to start.
	spareBytes := m.store.usage.compactionThresholdBytes() + (1+preparedSegmentCount)*segmentBytes
	current := m.store.usage
	missingBytes := current.computeTargetDiskBytes()
	for _, listed := range m.listed {
		spareBytes -= listed.fileBytes
		missingBytes -= listed.fileBytes
	}
	m.store.mutex.Unlock()
	unused := slices.Concat(m.recyclable, unlisted)
	m.recyclable = nil
	maxCount := minRecyclableCount + int(min(max(spareBytes, 0)/segmentBytes,
		maxRecyclableCount-minRecyclableCount+current.computeScanBytes()/segmentBytes))
	defersRemovals := m.store.options.NodesPerDisk > 1 && !current.isSpaceScarce()
	for _, file := range unused {
		hasSimilarSize := 3*file.fileBytes >= 2*segmentBytes && 2*file.fileBytes <= 3*segmentBytes
		// Another program may take the space of a removed file, so a file of any size is kept while it is needed.
		isNeeded := missingBytes > 0 ||
			(current.isVolumeNearlyFull() && len(m.listed)+len(m.recyclable) < minRetainedFileCount)
		isUsable := !file.isUntrusted && file.fileBytes >= current.computeMinFileBytes() &&
			!current.isOversized(file.fileBytes)
		switch {
		case isUsable && (isNeeded || (hasSimilarSize && len(m.recyclable) < maxCount)):
			missingBytes -= file.fileBytes
			m.recyclable = append(m.recyclable, file)
		case isUsable && defersRemovals && len(m.surplusFileNames) < maxSurplusFileCount:
			m.surplusFileNames = append(m.surplusFileNames, file.fileName())
		default:
			m.obsoleteFileNames = append(m.obsoleteFileNames, file.fileName())
			continue
		}
		m.lastGeneration = max(m.lastGeneration, file.fileNumber) // A new file must get another number.
	}
}

// listSegment appends a segment to the next manifest.
func (m *maintainer) listSegment(descriptor segmentDescriptor) *segment {
	m.lastGeneration = max(m.lastGeneration, descriptor.generation, descriptor.fileNumber)
	m.lastOrdinal++
	added := &segment{
		segmentDescriptor: descriptor,
		tableGeneration:   table.SegmentGeneration(m.lastOrdinal),
		ordinal:           m.lastOrdinal,
		fileBytes:         descriptor.preparedBytes,
		appendOffset:      segmentHeaderBytes,
	}
	m.listed = append(m.listed, added)
	return added
}

// releaseSegment removes a compacted segment from the next manifest, in which its batches become a gap.
func (m *maintainer) releaseSegment(compacted *segment) {
	index, resumeSequence := slices.Index(m.listed, compacted), max(compacted.lastSequence, compacted.resumeSequence)
	if index == 0 {
		m.startSequence = resumeSequence
	} else {
		m.listed[index-1].resumeSequence = resumeSequence
	}
	m.listed, m.released = slices.Delete(m.listed, index, index+1), append(m.released, compacted)
}

// prepareSegment sets added to a durable, empty segment in a recycled file, or else in a new file of about
// segmentBytes.
func (m *maintainer) prepareSegment(segmentBytes int64) error {
	if len(m.recyclable) == 0 {
		if err := m.addRecyclableFile(segmentBytes); err != nil {
			return err
		}
	}
	reused := m.recyclable[0]
	descriptor, file, info, err := m.writeSegmentHeader(reused)
	if err != nil {
		return err
	}
	m.recyclable = slices.Delete(m.recyclable, 0, 1)
	m.added = m.listSegment(descriptor)
	m.added.file, m.added.unwrittenBytes = file, reused.unwrittenBytes
	m.added.required = m.store.directory.required.addFile(descriptor.fileName(), info, nil)
	return nil
}

// addRecyclableFile creates a file of about segmentBytes.
func (m *maintainer) addRecyclableFile(segmentBytes int64) error {
	store := m.store
	if segmentBytes >= defaultMinSegmentBytes {
		// Nodes under equal load would otherwise all rotate and compact at the same instant.
		segmentBytes += vfs.RoundUpToBlock(int64(store.runtime.Random() % uint64(segmentBytes/4)))
	}
	created := &segment{segmentDescriptor: segmentDescriptor{fileNumber: m.lastGeneration + 1}, fileBytes: segmentBytes}
	created.unwrittenBytes = segmentBytes
	err := m.createSegmentFile(created)
	store.updateState(func() {
		u := &store.usage
		u.isVolumeFull, u.firstFullTime = isVolumeFull(err), cmp.Or(u.firstFullTime, store.runtime.Now())
		if err == nil {
			u.firstFullTime = 0
		}
	})
	if err == nil {
		m.recyclable = append(m.recyclable, created)
	}
	return err
}

// writeSegmentHeader opens a recyclable file, and makes it an empty segment of the next generation.
func (m *maintainer) writeSegmentHeader(
	reused *segment,
) (descriptor segmentDescriptor, file vfs.File, info vfs.FileInfo, err error) {
	directory, preparedBytes := m.store.directory, reused.fileBytes&^(vfs.BlockBytes-1)
	descriptor = segmentDescriptor{reused.fileNumber, m.lastGeneration + 1, m.store.runtime.Random(), preparedBytes}
	if file, err = directory.openFile(descriptor.fileName()); err != nil {
		return descriptor, nil, info, err
	}
	info, err = file.Stat()
	if err == nil && info.Size < preparedBytes {
		err = newTruncationError(directory.joinPath(descriptor.fileName()), info.Size, preparedBytes)
	}
	if err == nil {
		err = file.WriteDurably(segmentHeader{descriptor, info.Identity}.encode(), 0)
	}
	if err != nil {
		return descriptor, nil, info, errors.Join(err, file.Close())
	}
	return descriptor, file, info, nil
}

func (m *maintainer) createSegmentFile(created *segment) error {
	directory := m.store.directory
	hasSpace, err := directory.hasFreeSpace(created.fileBytes)
	if err == nil && !hasSpace {
		err = vfs.WrapPathError("create", directory.joinPath(created.fileName()), syscall.ENOSPC)
	}
	if err == nil {
		err = directory.restoreReserve(min(vfs.RoundUpToBlock(created.fileBytes/2), reserveFileBytes))
	}
	if err == nil {
		err = directory.createZeroFile(created.fileName(), created.fileBytes)
	}
	if err != nil {
		return err
	}
	return directory.sync()
}

func (m *maintainer) writeManifest() error {
	next := manifest{
		startSequence:   m.startSequence,
		durableSequence: m.store.CommitSequence(),
		hasMetadata:     m.store.Metadata() != nil,
	}
	for index, listed := range m.listed {
		next.segments = append(next.segments, listed.segmentDescriptor)
		if listed.resumeSequence != 0 {
			next.gaps = append(next.gaps, sequenceGap{index, listed.lastSequence, listed.resumeSequence})
		}
	}
	m.store.mutex.Lock()
	next.log = m.store.log.next
	m.store.mutex.Unlock()
	if err := m.store.directory.replaceFile(manifestFileName, next.encode()); err != nil {
		return err
	}
	m.publishLogReference(next.log)
	return nil
}

func (m *maintainer) removeObsoleteFiles() error {
	if len(m.obsoleteFileNames) == 0 {
		return nil
	}
	for _, name := range m.obsoleteFileNames {
		if err := m.store.directory.removeFile(name); err != nil {
			return err
		}
	}
	m.obsoleteFileNames = nil
	return m.store.directory.sync()
}

// measureDisk publishes the size of the segment files and the free space of the volume.
func (m *maintainer) measureDisk() error {
	store := m.store
	volumeFreeBytes, err := store.options.FileSystem.FreeBytes(store.directory.path)
	if err != nil {
		return err
	}
	volumeUsedBytes, err := store.options.FileSystem.UsedBytes(store.directory.path)
	if err != nil {
		return err
	}
	store.updateState(func() {
		u := &store.usage
		u.volumeUsedBytes = volumeUsedBytes
		u.volumeFreeBytes = volumeFreeBytes / int64(max(store.options.NodesPerDisk, 1))
		u.diskBytes, u.smallestFileBytes, u.largestFileBytes, u.largestRecordBytes = 0, unlimitedBytes, 0, 0
		for _, counted := range slices.Concat(m.listed, m.released, m.recyclable) {
			u.diskBytes += counted.fileBytes
			if !counted.isUntrusted { // Those are never written.
				u.smallestFileBytes = min(u.smallestFileBytes, counted.fileBytes)
			}
			u.largestFileBytes = max(u.largestFileBytes, counted.fileBytes)
		}
		for _, listed := range m.listed {
			u.largestRecordBytes = max(u.largestRecordBytes, listed.largestRecordBytes)
		}
		store.refreshUsage()
	})
	return nil
}
