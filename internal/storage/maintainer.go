package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/table"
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
