package hostlog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// filePlan is the next file operation of the maintainer.
type filePlan struct {
	// fullHandles are to be closed.
	fullHandles []vfs.File
	// At most one of reused, removed, expired and createdBytes is set.
	reused, removed, expired *logFile
	createdBytes             int64
	// silentNames holds the nodes whose old entries leave the log no file.
	silentNames []string
	// isIdle is set if the log has nothing to poll.
	isIdle bool
}

// maintainFiles performs the next file operation, or waits for one.
func (m *maintainer) maintainFiles(log *openLog, now time.Duration) {
	plan := m.planFiles(log, now)
	for _, handle := range plan.fullHandles {
		m.recordFailure(handle.Close())
	}
	if len(plan.silentNames) > 0 {
		m.logWarning(fmt.Errorf("it is full at its limit, and waits for %s to release entries",
			strings.Join(plan.silentNames, ", ")))
	}
	switch {
	case plan.removed != nil:
		m.recordFailure(m.removeFile(log, plan.removed))
	case plan.expired != nil && now < m.nextShrinkTime:
		m.signal.Wait(min(m.nextShrinkTime, m.nextPollTime) - now)
	case plan.expired != nil:
		m.recordFailure(m.shrinkFile(log, plan.expired))
	case plan.reused != nil:
		m.recordFailure(m.prepareFile(log, plan.reused))
	case plan.createdBytes > 0:
		m.recordFailure(m.createFile(log, plan.createdBytes))
	case plan.isIdle:
		m.signal.Wait(platform.NoTimeout)
	default:
		m.signal.Wait(m.nextPollTime - now)
	}
}

func (m *maintainer) planFiles(log *openLog, now time.Duration) (plan filePlan) {
	w := m.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if m.limitBytes < minFileCount*w.options.MinFileBytes {
		w.revokeAttachments()
		w.demandEndTime = 0
	}
	isInUse := m.releaseFiles(log, now) || now < w.demandEndTime || w.isWriting
	if !isInUse {
		log.active, log.prepared = nil, nil
		log.resetFileSize(w.options.MinFileBytes)
	}
	var freeFiles []*logFile
	for _, file := range log.files {
		if log.isFree(file, now) {
			freeFiles = append(freeFiles, file)
		} else {
			file.lastUseTime = now
		}
		if file.handle != nil && !log.isWritable(file) {
			plan.fullHandles, file.handle = append(plan.fullHandles, file.handle), nil
		}
	}
	plan.isIdle = !isInUse && len(log.files) == 0 && len(log.listAttachments()) == 0
	if log.failure != nil || now < m.retryTime {
		return plan
	}

	fileBytes := max(min(log.newFileBytes, maxFileBytes, m.limitBytes/minFileCount), w.options.MinFileBytes)
	fileBytes &^= vfs.BlockBytes - 1
	excessBytes := log.sumFileBytes() - m.limitBytes
	if isInUse && len(log.prepared) < preparedFileCount && excessBytes <= 0 {
		// Reusing the newest file lets the others expire once the load has fallen.
		for _, file := range slices.Backward(freeFiles) {
			if size := file.info.Size; size >= max(fileBytes/maxSizeRatio, w.options.MinFileBytes) &&
				size <= fileBytes*maxSizeRatio {
				plan.reused = file
				return plan
			}
		}
		if excessBytes += fileBytes; excessBytes <= 0 {
			plan.createdBytes = fileBytes
			return plan
		}
		if len(log.prepared)+len(freeFiles) == 0 {
			plan.silentNames = log.listSilentNames(now)
		}
	}
	// Removing a file can stall every commit on a volume that discards freed blocks, so free files are kept at first.
	for _, file := range freeFiles {
		if excessBytes > 0 {
			plan.removed = file
			break
		} else if now >= file.lastUseTime+w.options.GracePeriod {
			plan.expired = file
			break
		}
	}
	return plan
}

// releaseFiles removes the pins of released entries, and asks for the release of those beyond the working set. The
// caller holds Writer.mutex.
func (m *maintainer) releaseFiles(log *openLog, now time.Duration) (hasAttachedNode bool) {
	firstWorkingOrdinal := m.findFirstWorkingOrdinal(log, now)
	for _, file := range log.files {
		if file.releaseTime == 0 && file.header.ordinal < firstWorkingOrdinal {
			file.releaseTime = now
		}
	}
	for _, node := range m.writer.nodes {
		if node.attachment != nil {
			hasAttachedNode = true
			node.attachment.removeReleasedPins()
			node.attachment.requestRelease(firstWorkingOrdinal)
		}
	}
	return hasAttachedNode
}

// findFirstWorkingOrdinal returns the oldest file of the working set. The files that silent nodes keep reduce that set,
// so that the other nodes release theirs before the log is full. The caller holds Writer.mutex.
func (m *maintainer) findFirstWorkingOrdinal(log *openLog, now time.Duration) uint64 {
	var keptBytes int64
	for _, file := range log.files {
		if file.isKept(now) {
			keptBytes += file.info.Size
		}
	}
	remainingBytes := min(maxWorkingBytes, (m.limitBytes-keptBytes)/2)
	for _, file := range slices.Backward(log.files) {
		remainingBytes -= file.info.Size
		if remainingBytes < 0 && !log.isWritable(file) {
			return file.header.ordinal + 1
		}
	}
	return 0
}

// unlistFile makes the log forget a free file.
func (m *maintainer) unlistFile(log *openLog, unlisted *logFile) {
	m.writer.mutex.Lock()
	defer m.writer.mutex.Unlock()
	log.files = slices.DeleteFunc(log.files, func(file *logFile) bool { return file == unlisted })
}

func (m *maintainer) removeFile(log *openLog, removed *logFile) error {
	m.unlistFile(log, removed)
	return log.removeFile(removed.path)
}

// shrinkFile takes one step of the removal of a free file. After a failure it removes the remainder.
func (m *maintainer) shrinkFile(log *openLog, free *logFile) error {
	w := m.writer
	defer func() { m.nextShrinkTime = w.options.Runtime.Now() + removalInterval }()
	remainingBytes := free.info.Size&^(vfs.BlockBytes-1) - removalStepBytes
	if remainingBytes <= 0 {
		return m.removeFile(log, free)
	}
	handle, err := log.fileSystem.Open(free.path)
	if err == nil {
		// Without the sync, a file system with a journal would discard the blocks of many steps together.
		err = errors.Join(handle.Truncate(remainingBytes), handle.Sync(), handle.Close())
	}
	if err != nil {
		return errors.Join(ignoreMissingFile(err), m.removeFile(log, free))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	free.info.Size = remainingBytes
	return nil
}

// createFile allocates and prepares a file with the lowest unused number.
func (m *maintainer) createFile(log *openLog, fileBytes int64) error {
	created := &logFile{number: 1}
	for slices.ContainsFunc(log.files, func(file *logFile) bool { return file.number == created.number }) {
		created.number++
	}
	created.path, created.info.Size = log.getLogPath(created.number), fileBytes
	handle, err := log.fileSystem.Create(created.path)
	if err == nil {
		err = errors.Join(vfs.AllocateDurably(handle, 0, fileBytes), handle.Close())
	}
	if err == nil {
		err = log.fileSystem.SyncDirectory(log.path)
	}
	if err != nil {
		return errors.Join(err, log.removeFile(created.path))
	}
	return m.prepareFile(log, created)
}

// prepareFile gives a free or new file another salt, which invalidates its entries. A failure removes the file.
func (m *maintainer) prepareFile(log *openLog, free *logFile) (err error) {
	w := m.writer
	m.lastOrdinal++
	prepared := &logFile{
		number: free.number, path: free.path, header: fileHeader{log.run, m.lastOrdinal, w.options.Runtime.Random()},
	}
	prepared.handle, err = log.fileSystem.Open(free.path)
	if err != nil {
		return errors.Join(err, m.removeFile(log, free))
	}
	prepared.info, err = prepared.handle.Stat()
	if err == nil && prepared.info.Size < free.info.Size {
		err = newReplacementError(free.path)
	}
	if err == nil {
		err = prepared.handle.WriteDurably(prepared.header.encode(), 0)
	}
	if err != nil {
		return errors.Join(err, prepared.handle.Close(), m.removeFile(log, free))
	}
	m.unlistFile(log, free)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	log.files, log.prepared = append(log.files, prepared), append(log.prepared, prepared)
	return nil
}
