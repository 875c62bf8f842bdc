package hostlog

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// maintainer is the task that opens the log, and prepares, checks and removes its files, so that a commit is always two
// durable writes. Other tasks use only its signals.
type maintainer struct {
	writer        *Writer
	signal, ended platform.Signal
	// hasEarlierFiles is set if the directory may hold files of an earlier run.
	hasEarlierFiles bool
	// limitBytes is the size that Options.MaxBytes and the volume allowed the files at the last poll.
	limitBytes  int64
	lastOrdinal uint64
	// retryTime is the earliest repetition of a failed operation.
	nextPollTime, retryTime, nextWarningTime, nextShrinkTime time.Duration
}

func (m *maintainer) run() {
	w := m.writer
	defer m.ended.Notify()
	names, _ := directory{w.options.FileSystem, w.options.Directory}.listNames() // An attachment repeats it.
	m.hasEarlierFiles = len(parseFileNumbers(logFilePrefix, names)) > 0
	for {
		now := w.options.Runtime.Now()
		w.mutex.Lock()
		log, isClosed, hasDemand := w.log, w.isClosed, now < w.demandEndTime
		isEnded := log != nil && (isClosed || (log.failure != nil && !w.isWriting))
		if isEnded {
			w.log = nil
		}
		w.mutex.Unlock()

		switch {
		case isEnded:
			m.hasEarlierFiles = true
			m.recordFailure(errors.Join(log.failure, log.closeFiles()))
		case isClosed:
			return
		case log == nil && !hasDemand && !m.hasEarlierFiles:
			m.signal.Wait(platform.NoTimeout)
		case log == nil && now < m.retryTime:
			m.signal.Wait(m.retryTime - now)
		case log == nil:
			m.recordFailure(m.openLog())
		case now >= m.nextPollTime:
			m.nextPollTime = now + pollInterval
			m.recordFailure(m.pollDirectory(log))
		default:
			m.maintainFiles(log, now)
		}
	}
}

func (m *maintainer) recordFailure(err error) {
	if err != nil {
		m.retryTime = m.writer.options.Runtime.Now() + pollInterval
		m.logWarning(err)
	}
}

func (m *maintainer) logWarning(err error) {
	options := &m.writer.options
	if now := options.Runtime.Now(); now >= m.nextWarningTime {
		m.nextWarningTime = now + warningInterval
		options.Logger.Warn("the host log is impaired, and nodes may commit to their own segments", "error", err)
	}
}

func (m *maintainer) openLog() error {
	w := m.writer
	opened, err := openDirectory(&w.options)
	m.nextPollTime, m.limitBytes = 0, 0
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.log = opened
	return err
}

// pollDirectory notices what nodes and other programs have done to the files and to the free space of the volume.
func (m *maintainer) pollDirectory(log *openLog) error {
	w := m.writer
	w.mutex.Lock()
	attachments, markerInfo := log.listAttachments(), vfs.FileInfo{
		Identity: log.markerInfo.Identity, Device: log.markerInfo.Device,
	}
	usedFiles := slices.DeleteFunc(slices.Clone(log.files), func(file *logFile) bool {
		return file.pinCount == 0 && !log.isWritable(file)
	})
	w.mutex.Unlock()
	err := log.checkFile(log.markerPath, markerInfo)
	for _, file := range usedFiles {
		err = cmp.Or(err, log.checkFile(file.path, file.info))
	}
	if err != nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.failLog(log, err)
		return nil
	}
	freeBytes, err := log.fileSystem.FreeBytes(log.path)
	if err != nil {
		return err
	}
	m.limitBytes = min(w.options.MaxBytes, (freeBytes+log.sumFileBytes())/volumeFraction)
	for _, checked := range attachments {
		m.discardIfUnclaimed(checked)
	}
	return m.discardDetached(log)
}

// discardIfUnclaimed discards the attachment of a directory that has been wiped or removed. The grace period lets
// a directory that was only renamed read its entries first.
func (m *maintainer) discardIfUnclaimed(checked *attachment) {
	w := m.writer
	w.mutex.Lock()
	isConnected := checked.node != nil
	w.mutex.Unlock()
	if isConnected {
		return
	}
	generation, err := w.options.ReadGeneration(checked.name)
	now := w.options.Runtime.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !checked.isUnclaimed(generation, err):
		checked.discardTime = 0
	case checked.discardTime == 0:
		checked.discardTime = now + w.options.GracePeriod
	case now >= checked.discardTime:
		checked.discard()
	}
}

// discardDetached discards the attachments for which MarkDetached has created a file. The file stays until a marker has
// omitted the slot.
func (m *maintainer) discardDetached(log *openLog) error {
	w := m.writer
	names, err := log.listNames()
	for _, generation := range parseFileNumbers(detachedFilePrefix, names) {
		w.mutex.Lock()
		index := slices.IndexFunc(log.attachments, func(a *attachment) bool {
			return a != nil && a.generation == generation
		})
		if index >= 0 {
			log.attachments[index].discard()
		}
		w.mutex.Unlock()
		if index < 0 {
			err = errors.Join(err, log.removeFile(log.joinPath(formatFileName(detachedFilePrefix, generation))))
		}
	}
	return err
}
