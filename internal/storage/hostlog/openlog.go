package hostlog

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// logFile is one file of the log. It is free if it is neither active, prepared nor pinned.
type logFile struct {
	number uint64
	path   string
	info   vfs.FileInfo
	// header is zero until this run has prepared the file.
	header fileHeader
	// handle is open from the preparation of the file until the maintainer finds it full.
	handle   vfs.File
	pinCount int
	// lastUseTime is the last time at which the maintainer found the file not to be free.
	lastUseTime time.Duration
	// releaseTime is 0 until the nodes have been asked to release the file.
	releaseTime time.Duration
}

// isKept reports whether a silent node pins the file.
func (f *logFile) isKept(now time.Duration) bool {
	return f.pinCount > 0 && f.releaseTime != 0 && now >= f.releaseTime+releaseTimeout
}

// openLog is one run of a writer: from taking the lock of the directory until a failure or Close. A run appends to no
// file of an earlier one, whose last write may be torn.
type openLog struct {
	directory
	lock io.Closer
	run  uint64

	// marker and markerInfo belong to the caller of Commit. The identity is immutable.
	marker     vfs.File
	markerPath string
	markerInfo vfs.FileInfo

	// Writer.mutex guards the remaining fields.
	failure error
	// attachments has the indexes of the slots, and nil for a free one.
	attachments []*attachment
	// files holds all files, in the order of their last preparation. Only the maintainer changes it.
	files    []*logFile
	prepared []*logFile
	active   *logFile
	// tail is the position of the next write.
	tail position
	// salvageEndTime keeps the files of earlier runs until then, because the marker may have lost slots.
	salvageEndTime time.Duration
	// newFileBytes follows the rate of the writes. rotationTime is the time at which active was started.
	newFileBytes int64
	rotationTime time.Duration
}

// openDirectory locks the log and loads the slots of the earlier runs.
func openDirectory(options *Options) (_ *openLog, err error) {
	l := &openLog{directory: directory{options.FileSystem, options.Directory}, run: options.Runtime.Random()}
	l.markerPath = l.joinPath(markerFileName)
	if err := l.fileSystem.CreateDirectory(l.path); err != nil {
		return nil, err
	}
	l.lock, err = l.fileSystem.Lock(l.path)
	if err != nil {
		return nil, err
	}
	if err := l.loadFiles(options); err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	return l, nil
}

func (l *openLog) loadFiles(options *Options) error {
	names, err := l.listNames()
	if err != nil {
		return err
	}
	for _, number := range parseFileNumbers(logFilePrefix, names) {
		now := options.Runtime.Now()
		loaded := &logFile{number: number, path: l.getLogPath(number), lastUseTime: now, releaseTime: now}
		loaded.info, err = l.fileSystem.Stat(loaded.path)
		if err != nil {
			return err
		}
		l.files = append(l.files, loaded)
	}
	l.resetFileSize(options.MinFileBytes)
	content, err := l.openMarker()
	if err != nil {
		return err
	}
	slots, hasCorruptSlot := decodeMarker(content)
	l.attachments = make([]*attachment, len(slots))
	for index, loaded := range slots {
		if loaded.generation != 0 {
			l.attachments[index] = &attachment{slot: loaded}
		}
	}
	if hasCorruptSlot || len(l.listAttachments()) == 0 {
		l.salvageEndTime = options.Runtime.Now() + options.GracePeriod
	}
	return l.pinEarlierFiles()
}

// pinEarlierFiles keeps the files that the slots of earlier runs need. Replay needs no header, so a file
// without one stays too.
func (l *openLog) pinEarlierFiles() (err error) {
	reader, attachments := rangeReader{directory: l.directory}, l.listAttachments()
	defer func() { err = errors.Join(err, reader.closeFile()) }()
	for _, file := range l.files {
		content, err := reader.readRange(file.number, 0, fileHeaderBytes)
		if err != nil {
			return err
		}
		header, isValid := decodeFileHeader(content)
		for _, earlier := range attachments {
			if earlier.last.sequence > 0 && (!isValid || earlier.needsFile(header)) {
				earlier.pinFile(file, earlier.last.sequence)
			}
		}
	}
	return nil
}

// openMarker creates the marker if it is missing, and returns its content.
func (l *openLog) openMarker() (content []byte, err error) {
	created, err := l.fileSystem.Create(l.markerPath)
	if err == nil {
		err = errors.Join(created.Sync(), created.Close())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := l.fileSystem.SyncDirectory(l.path); err != nil {
		return nil, err
	}
	l.marker, err = l.fileSystem.Open(l.markerPath)
	if err != nil {
		return nil, err
	}
	content, l.markerInfo, err = readMarker(l.marker)
	return content, err
}

// writeMarker overwrites the marker durably, and extends it if content has more slots.
func (l *openLog) writeMarker(content []byte) (err error) {
	if size := int64(len(content)); size > l.markerInfo.Size {
		l.markerInfo.Size = size
		err = vfs.WriteAndSync(l.marker, content, 0)
	} else {
		err = l.marker.WriteDurably(content, 0)
	}
	if err != nil {
		return err
	}
	return l.checkFile(l.markerPath, l.markerInfo)
}

func (l *openLog) closeFiles() (err error) {
	for _, file := range l.files {
		if file.handle != nil {
			err = errors.Join(err, file.handle.Close())
		}
	}
	if l.marker != nil {
		err = errors.Join(err, l.marker.Close())
	}
	return errors.Join(err, l.lock.Close())
}

// computeRoomBytes returns the size of the largest write that the active file can take.
func (l *openLog) computeRoomBytes() int64 {
	if l.active == nil {
		return 0
	}
	return l.active.info.Size&^(vfs.BlockBytes-1) - l.tail.offset
}

// resetFileSize lets the log continue in the files that it has, as after a restart.
func (l *openLog) resetFileSize(minFileBytes int64) {
	l.newFileBytes = minFileBytes
	for _, file := range l.files {
		l.newFileBytes = max(l.newFileBytes, file.info.Size)
	}
}

// rotateFile makes the first prepared file the active one.
func (l *openLog) rotateFile(now time.Duration) {
	switch fillDuration := now - l.rotationTime; {
	case l.active == nil:
	case fillDuration < minFillDuration:
		l.newFileBytes = max(l.newFileBytes, 2*l.active.info.Size)
	case fillDuration > maxFillDuration:
		l.newFileBytes = min(l.newFileBytes, vfs.RoundUpToBlock(l.active.info.Size/2))
	}
	l.active, l.prepared, l.rotationTime = l.prepared[0], l.prepared[1:], now
	l.tail = position{l.active.header.ordinal, firstEntryOffset}
}

func (l *openLog) isWritable(file *logFile) bool {
	return file == l.active || slices.Contains(l.prepared, file)
}

func (l *openLog) isFree(file *logFile, now time.Duration) bool {
	return file.pinCount == 0 && !l.isWritable(file) && (file.header.run == l.run || now >= l.salvageEndTime)
}

func (l *openLog) sumFileBytes() (totalBytes int64) {
	for _, file := range l.files {
		totalBytes += file.info.Size
	}
	return totalBytes
}

// ListAttachedNames returns the names of the directories that were attached when the log was last written, and have not
// detached. No node of the log may be running.
func ListAttachedNames(options Options) (attachedNames []string, err error) {
	return inspectLog(options, func(*openLog, []uint64) error { return nil })
}

// RemoveIfUnused is ListAttachedNames that removes the files of the log if no directory is attached.
func RemoveIfUnused(options Options) (attachedNames []string, err error) {
	return inspectLog(options, func(l *openLog, detachedGenerations []uint64) error {
		err := l.removeFile(l.markerPath)
		for _, file := range l.files {
			err = errors.Join(err, l.removeFile(file.path))
		}
		for _, generation := range detachedGenerations {
			err = errors.Join(err, l.removeFile(l.joinPath(formatFileName(detachedFilePrefix, generation))))
		}
		return err
	})
}

// inspectLog calls handleUnused, with the lock held, if the log exists and has no attachedNames.
func inspectLog(
	options Options, handleUnused func(l *openLog, detachedGenerations []uint64) error,
) (attachedNames []string, err error) {
	options.fillDefaults()
	names, err := directory{options.FileSystem, options.Directory}.listNames()
	if len(names) == 0 || err != nil {
		return nil, err
	}
	l, err := openDirectory(&options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.closeFiles()) }()
	detachedGenerations := parseFileNumbers(detachedFilePrefix, names)
	for _, loaded := range l.listAttachments() {
		if slices.Contains(detachedGenerations, loaded.generation) {
			continue
		}
		// An intact directory that does not name the generation has detached, unless it has taken the name of another.
		generation, err := options.ReadGeneration(loaded.name)
		if err != nil || generation == loaded.generation || (generation != 0 && loaded.last.sequence > 0) {
			attachedNames = append(attachedNames, loaded.name)
		}
	}
	if len(attachedNames) > 0 {
		return attachedNames, nil
	}
	return nil, handleUnused(l, detachedGenerations)
}
