package storage

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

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
