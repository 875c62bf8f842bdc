package storage

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// preparedSegmentCount is the number of empty segments kept ahead of the committer.
	preparedSegmentCount = 2
	// maxRecyclableCount bounds the compacted files kept for reuse. The committer can fill, and so compact, this many
	// segments during one update.
	maxRecyclableCount = preparedSegmentCount + 1
	// zeroFillBytes is the size of one write to a new segment. A commit may wait behind one in the device queue.
	zeroFillBytes = 256 << 10
	// volumePollInterval is the period at which a store that is near a limit measures the free space of the volume.
	volumePollInterval = time.Second
)

var getZeroBuffer = sync.OnceValue(func() []byte { return vfs.NewAlignedBuffer(zeroFillBytes) })

// maintainer is the task that creates, recycles and removes segment files and writes the manifest. Other tasks use
// only its signal.
type maintainer struct {
	store  *Store
	signal platform.Signal
	// listed and compactedSequence are the content of the next manifest.
	listed            []*segment
	compactedSequence uint64
	// recyclable and obsoleteFileNames hold files that the durable manifest does not list.
	recyclable        []*segment
	obsoleteFileNames []string

	lastGeneration      uint64
	lastTableGeneration table.Generation
}

// run maintains the files until the committer has ended or the store has failed.
func (m *maintainer) run() {
	store := m.store
	for store.Err() == nil {
		store.mutex.Lock()
		compacted, missingCount := store.compacted, preparedSegmentCount-len(store.prepared)
		segmentBytes, isLastTask := store.usage.segmentBytes, store.runningTaskCount == 1
		store.compacted = nil
		store.mutex.Unlock()

		switch {
		case isLastTask:
			// The final commit sequence in the manifest makes damage to the last batch detectable.
			store.recordFailure(m.updateSegments(compacted, false, segmentBytes))
			return
		case missingCount > 0 || len(compacted) > 0:
			store.recordFailure(m.updateSegments(compacted, missingCount > 0, segmentBytes))
		case store.IsNearLimit():
			m.signal.Wait(volumePollInterval)
			store.recordFailure(m.measureDisk())
		default:
			m.signal.Wait(platform.NoTimeout)
		}
	}
}

// updateSegments writes a manifest without the compacted segments and, if needsSegment is set, with one new segment.
// Only then does it pass the new segment to the committer and release the compacted files (R22).
func (m *maintainer) updateSegments(compacted []*segment, needsSegment bool, segmentBytes int64) (err error) {
	if err := m.removeObsoleteFiles(); err != nil {
		return err
	}
	var added *segment
	if needsSegment {
		if added, err = m.prepareSegment(segmentBytes); err != nil {
			return err
		}
	}
	if len(compacted) > 0 {
		m.listed, m.compactedSequence = slices.Delete(m.listed, 0, len(compacted)), compacted[len(compacted)-1].lastSequence
	}
	if err := m.writeManifest(); err != nil {
		return err
	}
	if added != nil {
		m.store.updateState(func() { m.store.prepared = append(m.store.prepared, added) })
	}
	for _, released := range compacted {
		hasSimilarSize := 3*released.fileBytes >= 2*segmentBytes && 2*released.fileBytes <= 3*segmentBytes
		if hasSimilarSize && !released.isUntrusted && len(m.recyclable) < maxRecyclableCount {
			m.recyclable = append(m.recyclable, released)
		} else {
			m.obsoleteFileNames = append(m.obsoleteFileNames, released.fileName())
		}
	}
	if err := m.removeObsoleteFiles(); err != nil {
		return err
	}
	m.store.updateState(func() { m.store.hasDamagedSegments = len(m.listed) > 0 && m.listed[0].isUntrusted })
	return m.measureDisk()
}

// listSegment appends a segment to the next manifest.
func (m *maintainer) listSegment(descriptor segmentDescriptor) *segment {
	m.lastGeneration = max(m.lastGeneration, descriptor.generation, descriptor.fileNumber)
	m.lastTableGeneration++
	added := &segment{
		segmentDescriptor: descriptor,
		tableGeneration:   m.lastTableGeneration,
		fileBytes:         descriptor.preparedBytes,
		appendOffset:      segmentHeaderBytes,
	}
	m.listed = append(m.listed, added)
	return added
}

// prepareSegment returns a durable, empty segment in a recycled file, or else in a new file of segmentBytes.
func (m *maintainer) prepareSegment(segmentBytes int64) (added *segment, err error) {
	directory, generation := m.store.directory, m.lastGeneration+1
	descriptor := segmentDescriptor{generation, generation, m.store.runtime.Random(), segmentBytes}
	if len(m.recyclable) > 0 {
		descriptor.fileNumber = m.recyclable[0].fileNumber
		descriptor.preparedBytes = m.recyclable[0].fileBytes &^ (vfs.BlockBytes - 1)
		m.recyclable = slices.Delete(m.recyclable, 0, 1)
	} else if err := m.createSegmentFile(descriptor); err != nil {
		return nil, err
	}
	added = m.listSegment(descriptor)
	if added.file, err = directory.fileSystem.Open(directory.joinPath(added.fileName())); err != nil {
		return nil, err
	}
	info, err := added.file.Stat()
	if err != nil {
		return nil, err
	}
	return added, vfs.WriteAndSync(added.file, segmentHeader{descriptor, info.Identity}.encode(), 0)
}

// createSegmentFile writes every block of a new file, so that the sync of a batch updates no file system metadata.
func (m *maintainer) createSegmentFile(added segmentDescriptor) (err error) {
	directory := m.store.directory
	file, err := directory.fileSystem.Create(directory.joinPath(added.fileName()))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for offset := int64(0); offset < added.preparedBytes; offset += zeroFillBytes {
		if _, err := file.WriteAt(getZeroBuffer()[:min(zeroFillBytes, added.preparedBytes-offset)], offset); err != nil {
			return err
		}
	}
	return directory.sync()
}

func (m *maintainer) writeManifest() error {
	next := manifest{
		compactedSequence: m.compactedSequence,
		durableSequence:   m.store.CommitSequence(),
		hasMetadata:       m.store.Metadata() != nil,
	}
	for _, listed := range m.listed {
		next.segments = append(next.segments, listed.segmentDescriptor)
	}
	return m.store.directory.replaceFile(manifestFileName, next.encode())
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
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.usage.diskBytes, store.usage.volumeFreeBytes = 0, volumeFreeBytes
	for _, counted := range slices.Concat(m.listed, m.recyclable) {
		store.usage.diskBytes += counted.fileBytes
	}
	store.refreshUsage()
	return nil
}
