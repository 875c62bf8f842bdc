package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// logPhase is the state of a store's attachment to the host log. A store is attached while its manifest says that some
// of its records are in that log (docs/internals/host-log.md). The phases follow each other in this order and then
// start again. Any of them may lead directly to logDetaching.
type logPhase int

const (
	logDetached logPhase = iota
	// logRequested awaits a slot from the relay.
	logRequested
	// logGranted awaits the manifest that names the log, and then a batch whose marker does.
	logGranted
	// logAttached lets RunCycle stage batches.
	logAttached
	// logDetaching evacuates all records, clears the logMark, and then awaits the manifest that omits the log.
	logDetaching
)

// logMark is the part of the commit marker that tells how far the node has acknowledged stores from the host log. It is
// zero unless the durable manifest names generation.
type logMark struct{ generation, sequence uint64 }

// logState is the node's side of the host log. Store.mutex guards it.
type logState struct {
	// staging is nil without a connection to the relay, and after Close.
	staging *hostlog.Staging
	phase   logPhase
	// generation and groupKey are those of the last request for a slot.
	generation, groupKey uint64
	// next is the content of the next manifest, and durable that of the current one.
	next, durable logReference
	// releaseStaging is the area in which the sequences of next count, or nil if that has been closed.
	releaseStaging *hostlog.Staging
	mark           logMark
	// hasDemand is set by CommitInCycle, and cleared by each request for a slot.
	hasDemand bool

	// spans divide the unreleased entries, oldest first.
	spans           []logSpan
	lastSpanOrdinal uint64
	// evacuatedBytes is the size of the copies that the current evacuation has made.
	evacuatedBytes int64
	// isMostlyLive is set if the last evacuation before a release has copied over half of its spans.
	isMostlyLive bool
	// stagedSequence and stagedGeneration belong to the last batch that was staged.
	stagedSequence   uint64
	stagedGeneration table.Generation
	cycleCount       uint64
	// withdrawalTime is 0 unless a request from outside the cycle waits for the staged batch.
	withdrawalTime time.Duration
}

// LogAnnouncement returns the argument for hostlog.Writer.AddNode, or nil if the store cannot use the host log. The
// node calls it for each connection to its relay. That ends the attachment of the previous connection, so no relay
// continues the work of another.
func (s *Store) LogAnnouncement() []byte {
	options := &s.options.HostLog
	if options.Memory == nil {
		return nil
	}
	created, err := hostlog.NewStaging(s.runtime, options.Memory, options.Name, options.MaxBatchBytes)
	if err != nil {
		s.options.Logger.Warn("the node cannot use the host log", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceStaging(created)
	if s.isClosed {
		s.replaceStaging(nil)
	}
	if s.log.staging == nil {
		return nil
	}
	return created.Announcement()
}

// DisconnectLog ends the attachment, because the connection to the relay has ended.
func (s *Store) DisconnectLog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceStaging(nil)
}

// replaceStaging requires mutex.
func (s *Store) replaceStaging(next *hostlog.Staging) {
	log := &s.log
	if log.staging != nil {
		log.staging.Close()
	}
	log.staging, log.releaseStaging = next, nil
	s.startDetaching()
}

// startDetaching requires mutex.
func (s *Store) startDetaching() {
	if log := &s.log; log.phase != logDetached && log.phase != logDetaching {
		log.phase, log.hasDemand = logDetaching, false
		s.queue.stopAwaitingRelay()
		s.wakeCommitter()
	}
}

// IsAttached reports whether the manifest names the host log.
func (s *Store) IsAttached() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.log.durable.generation != 0
}

// publishLogReference runs once the manifest with durable is on the disk. Only then may the relay reuse the released
// entries. If it did so earlier and the node crashed, replay would miss entries that the old manifest requires.
func (m *maintainer) publishLogReference(durable logReference) {
	store, log := m.store, &m.store.log
	store.mutex.Lock()
	previous, isOriginal := log.durable, store.damage == nil
	store.mutex.Unlock()
	if previous == durable {
		return
	}
	if durable.generation == 0 && isOriginal { // The original of a copy may still need the entries.
		if err := hostlog.MarkDetached(store.options.FileSystem, previous.directory, previous.generation); err != nil {
			store.options.Logger.Warn("the host log keeps the node's entries for its grace period", "error", err)
		}
	}
	store.updateState(func() {
		log.durable = durable
		if log.releaseStaging != nil && durable.releasedSequence > 0 {
			log.releaseStaging.Release(durable.releasedSequence)
		}
	})
	store.committer.signal.Notify()
}

// GetLogDirectory returns the host log that a node with dataDirectory uses.
func GetLogDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "..", hostlog.DirectoryName)
}

// ReadLogGeneration implements hostlog.Options.ReadGeneration for the directory at path, whose node may be running.
func ReadLogGeneration(fileSystem vfs.FileSystem, path string) (uint64, error) {
	reader := fileReader{directory: &dataDirectory{fileSystem: fileSystem, path: path}}
	loaded, _, err := reader.readManifest()
	if errors.Is(err, errCorrupt) {
		return 0, fs.ErrNotExist
	} else if err != nil {
		return 0, err
	}
	return loaded.log.generation, reader.directory.sync()
}
