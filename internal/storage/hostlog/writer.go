package hostlog

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// Options configure a Writer.
type Options struct {
	Runtime    platform.Runtime
	FileSystem vfs.FileSystem
	Memory     platform.SharedMemory
	// Directory is created when the first node attaches.
	Directory string
	// ReadGeneration returns the generation that the durable manifest in the data directory with name records, or 0.
	// Its error matches fs.ErrNotExist if the directory has no intact manifest.
	ReadGeneration func(name string) (uint64, error)
	// NewDirectoryCheck returns a function that fails once another program has removed, renamed or replaced the data
	// directory with name. That function precedes each acknowledgement of the node (R21).
	NewDirectoryCheck func(name string) (check func() error, _ error)
	// MaxBytes bounds the files. It defaults to 4 GiB.
	MaxBytes int64
	// MinFileBytes defaults to 1 MiB. There is no log while fewer than 16 such files fit.
	MinFileBytes int64
	// GracePeriod is the time for which the log keeps entries that no directory claims, and files that it does not use.
	// It defaults to one minute.
	GracePeriod time.Duration
	// Logger, unless it is nil, receives the failures of the log.
	Logger *slog.Logger
}

func (o *Options) fillDefaults() {
	o.MaxBytes = cmp.Or(o.MaxBytes, defaultMaxBytes)
	o.MinFileBytes = cmp.Or(o.MinFileBytes, defaultMinFileBytes)
	o.GracePeriod = cmp.Or(o.GracePeriod, defaultGracePeriod)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
}

// Stats describes a Writer.
type Stats struct {
	AttachedNodeCount int
	// FileBytes is the size of the files.
	FileBytes int64
	// CommitCount counts the writes of entries, and WrittenBytes is their size.
	CommitCount, WrittenBytes uint64
	// EntryCount counts the durable entries, and RefusalCount the batches that nodes had to write themselves.
	EntryCount, RefusalCount uint64
	// SyncTotal is the duration of all writes of entries, with their markers.
	SyncTotal time.Duration
}

// Writer writes the log of one host. The log is only an accelerator, so no method reports a failure: the writer
// refuses the requests, and opens the log again later.
type Writer struct {
	options    Options
	maintainer maintainer

	// These fields belong to the caller of Commit.
	entryBuffer, markerBuffer []byte
	// accepted holds the nodes whose requests the current write makes durable.
	accepted []*Node

	// mutex guards the remaining fields, and those of log.
	mutex sync.Mutex
	nodes []*Node
	// log is nil while the directory is not open.
	log *openLog
	// demandEndTime is the time until which the last request for an attachment keeps files prepared.
	demandEndTime time.Duration
	// isWriting is set while Commit uses the files of log.
	isWriting bool
	isClosed  bool
	stats     Stats
}

// NewWriter starts the task that maintains the files.
func NewWriter(options Options) *Writer {
	options.fillDefaults()
	w := &Writer{options: options}
	w.maintainer = maintainer{writer: w, signal: options.Runtime.NewSignal(), ended: options.Runtime.NewSignal()}
	options.Runtime.Go(w.maintainer.run)
	return w
}

// Close releases the directory, and leaves the files to the nodes that are still attached. Commit must not be running.
func (w *Writer) Close() {
	w.mutex.Lock()
	wasClosed, nodes := w.isClosed, slices.Clone(w.nodes)
	w.isClosed = true
	w.mutex.Unlock()
	for _, node := range nodes {
		node.Close()
	}
	if !wasClosed {
		w.maintainer.signal.Notify()
		w.maintainer.ended.Wait(platform.NoTimeout)
	}
}

// Stats returns the current statistics. It performs no I/O.
func (w *Writer) Stats() Stats {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	stats := w.stats
	for _, node := range w.nodes {
		if node.attachment != nil {
			stats.AttachedNodeCount++
		}
	}
	if w.log != nil {
		stats.FileBytes = w.log.sumFileBytes()
	}
	return stats
}

// Commit answers every staged request. It writes the batches with one write, and then the marker. Without the marker,
// replay would take damage to the last acknowledged entry for a torn write, and trust the disk (R18). Calls must not
// overlap.
func (w *Writer) Commit() {
	for hasMore := true; hasMore; {
		var write pendingWrite
		if write, hasMore = w.collectRequests(); len(w.accepted) > 0 {
			startTime := w.options.Runtime.Now()
			err := write.persist()
			for _, node := range w.accepted {
				node.hasDirectory = node.checkDirectory() == nil
			}
			w.answerRequests(write, err, w.options.Runtime.Now()-startTime)
		}
	}
}

// pendingWrite is the I/O of one commit, which needs no lock.
type pendingWrite struct {
	log *openLog
	// entries belong at offset in file. They are empty if the commit has only attachments.
	entries    []byte
	entryCount int
	file       *logFile
	offset     int64
	marker     []byte
}

func (p pendingWrite) persist() error {
	if len(p.entries) > 0 {
		if err := p.file.handle.WriteDurably(p.entries, p.offset); err != nil {
			return err
		}
		if err := p.log.checkFile(p.file.path, p.file.info); err != nil {
			return err
		}
	}
	return p.log.writeMarker(p.marker)
}

// collectRequests sets accepted, and refuses the requests that the log cannot take. hasMore reports that it has left a
// request for the next write, because the file is full.
func (w *Writer) collectRequests() (write pendingWrite, hasMore bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.accepted = w.accepted[:0]
	w.rotateIfFull()
	write = pendingWrite{log: w.log, entries: w.entryBuffer[:0]}
	for _, node := range w.nodes {
		switch {
		case !node.area.IsStaged():
		case node.area.header.groupKey.Load() != 0:
			if w.attachNode(node) {
				w.accepted = append(w.accepted, node)
			} else {
				node.answerRequest(false)
			}
		case node.attachment != nil && w.appendEntry(&write, node):
			w.accepted = append(w.accepted, node)
		case node.attachment != nil && write.entryCount > 0:
			hasMore = true
		default:
			w.stats.RefusalCount++
			w.maintainer.signal.Notify() // Nodes may have released a file since the last rotation.
			node.answerRequest(false)
		}
	}
	if len(w.accepted) == 0 {
		return write, false
	}
	if write.entryCount > 0 {
		length := len(write.entries)
		write.entries = write.entries[:vfs.RoundUpToBlock(length)]
		clear(write.entries[length:])
		write.file, write.offset = w.log.active, w.log.tail.offset
		w.log.tail.offset += int64(len(write.entries))
	}
	w.markerBuffer = w.log.encodeMarker(w.markerBuffer)
	w.isWriting, write.marker = true, w.markerBuffer
	return write, hasMore
}

// rotateIfFull starts a prepared file, unless the active one is empty or holds all staged batches.
func (w *Writer) rotateIfFull() {
	var stagedBytes int64
	for _, node := range w.nodes {
		if node.attachment != nil && node.area.IsStaged() {
			stagedBytes += entryHeaderBytes + int64(node.area.header.recordBytes.Load())
		}
	}
	log := w.log
	if stagedBytes == 0 || len(log.prepared) == 0 ||
		(log.active != nil && (log.tail.offset == firstEntryOffset || stagedBytes <= log.computeRoomBytes())) {
		return
	}
	log.rotateFile(w.options.Runtime.Now())
	w.maintainer.signal.Notify()
}

// appendEntry adds the staged batch of an attached node to write, if the active file has the room.
func (w *Writer) appendEntry(write *pendingWrite, node *Node) (isAppended bool) {
	log, request, owner := w.log, node.area.header, node.attachment
	records := node.area.records[:min(request.recordBytes.Load(), uint64(len(node.area.records)))]
	length := len(write.entries) + entryHeaderBytes + len(records)
	if int64(length) > log.computeRoomBytes() {
		return false
	}
	if length > cap(write.entries) {
		w.entryBuffer = vfs.NewAlignedBuffer(vfs.RoundUpToBlock(2 * length))
		write.entries = append(w.entryBuffer[:0], write.entries...)
	}
	header := entryHeader{
		location: location{
			sequence: request.requestSequence.Load(), salt: log.active.header.salt, fileNumber: log.active.number,
			offset: log.tail.offset + int64(len(write.entries)), recordBytes: int64(len(records)),
		},
		generation: owner.generation, recordChecksum: request.recordChecksum.Load(), previous: owner.last,
		commitSequence: request.commitSequence.Load(),
	}
	write.entries = append(header.appendTo(write.entries), records...)
	write.entryCount++
	owner.last = header.location
	owner.pinFile(log.active, header.sequence)
	return true
}

// attachNode gives node a slot for the generation of its request, unless the log has to refuse that.
func (w *Writer) attachNode(node *Node) (isAttached bool) {
	if node.attachment != nil { // The node has detached, and the maintainer has not noticed yet.
		node.attachment.discard()
	}
	w.demandEndTime = w.options.Runtime.Now() + w.options.GracePeriod
	log, request := w.log, node.area.header
	if log == nil || log.failure != nil || (log.active == nil && len(log.prepared) == 0) {
		w.maintainer.signal.Notify()
		return false
	}
	// The node checks its files before it writes the manifest that names the log, so this is its own directory.
	check, err := w.options.NewDirectoryCheck(node.name)
	if err != nil {
		return false
	}
	node.checkDirectory = check
	return log.addAttachment(node, request.generation.Load(), request.groupKey.Load())
}

func (w *Writer) answerRequests(write pendingWrite, err error, syncDuration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isWriting = false
	w.failLog(write.log, err)
	isDurable := write.log.failure == nil
	if !isDurable {
		w.stats.RefusalCount += uint64(write.entryCount)
		w.maintainer.signal.Notify()
	} else if write.entryCount > 0 {
		w.stats.CommitCount++
		w.stats.EntryCount += uint64(write.entryCount)
		w.stats.WrittenBytes += uint64(len(write.entries))
		w.stats.SyncTotal += syncDuration
	}
	for _, node := range w.accepted {
		node.answerRequest(isDurable && node.hasDirectory)
	}
}

// failLog ends all writes to log, unless err is nil. A failed write is not repeated, because the second attempt can
// succeed although data of the first is lost (R21). The nodes detach by copying their records from their tables, so
// they need not read the log. The caller holds mutex.
func (w *Writer) failLog(log *openLog, err error) {
	if err != nil && log.failure == nil {
		log.failure = err
		w.revokeAttachments()
	}
}

func (w *Writer) revokeAttachments() {
	for _, node := range w.nodes {
		node.revokeAttachment()
	}
}
