// Package storage makes the register table of a node durable: group commit to checksummed segment files, compaction,
// replay, and the detection of damage (R1, R18, R21, R22). docs/internals/storage.md describes the formats and limits.
//
// A started Store runs two tasks. The committer appends batches, copies the live records of old segments into them and
// passes them to the applier, which merges them into the table.
// The maintainer prepares segments ahead of the committer, writes the manifest and recycles compacted segments, so
// that a commit is always two durable writes: the batch, and then the commit marker.
//
// On a host with a relay, RunCycle passes most batches to the log of package hostlog instead (R32).
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

// Store is the durable state of one node. It is safe for concurrent use. No method may be called with the lock of
// its table held, except CommitSequence, Err, IsNearLimit and Table.
type Store struct {
	runtime   platform.Runtime
	options   Options
	directory *dataDirectory
	lock      io.Closer
	table     *table.Table

	committer  committer
	maintainer maintainer

	commitSequence atomic.Uint64
	progress       progressState
	failure        atomic.Pointer[error]
	isNearLimit    atomic.Bool
	// isAwaitingSegment is set while the committer cannot continue without a prepared segment.
	isAwaitingSegment atomic.Bool
	// areRetriesEnabled is set from Start until StopRetries or Close.
	areRetriesEnabled atomic.Bool

	// mutex guards the remaining fields. It is acquired before the lock of the table.
	mutex            sync.Mutex
	isStarted        bool
	isClosed         bool
	runningTaskCount int
	// waiters are notified when the state that waitUntil conditions read has changed.
	waiters []platform.Signal

	metadata         []byte
	damage           error
	isRemovingDamage bool
	// hasDamagedSegments is set while a reopen could find damage in the manifest or a segment.
	hasDamagedSegments bool
	// isMarkerReset is set once the commit marker no longer names a batch that replay has missed.
	isMarkerReset bool

	queue batchQueue
	log   logState
	// prepared holds the empty segments that the durable manifest lists, oldest first.
	prepared []*segment
	// compacted holds the segments whose live records are durable in later segments.
	compacted []*segment
	// enlargement is set while the committer waits for the maintainer to serve it.
	enlargement *enlargementRequest

	usage   usage
	metrics commitMetrics
	// reservedBytes is the growth that ReserveGrowth has granted and the table has not yet had. It was last halved at
	// reservationTime.
	reservedBytes   int64
	reservationTime time.Duration

	// retryingTaskCount counts the tasks that repeat a file operation. lastShortage is the error of the latest one.
	retryingTaskCount int
	lastShortage      error
	// lastRefusal is the ErrNoSpace that a commit received at lastRefusalTime.
	lastRefusal     error
	lastRefusalTime time.Duration
}

// Open locks the data directory and replays it into the table. Damage is not an error: the readable records are
// loaded and Damage reports it. Open changes no file that holds a record.
func Open(runtime platform.Runtime, options Options) (*Store, error) {
	s := &Store{
		runtime:   runtime,
		options:   options,
		directory: &dataDirectory{fileSystem: options.FileSystem, path: options.Directory},
		table:     table.New(),
	}
	s.table.DeferHugePages(true)
	s.committer = committer{store: s, signal: runtime.NewSignal()}
	s.committer.applier = applier{store: s, finished: runtime.NewSignal()}
	s.committer.policy = pacing.CommitPolicy{
		Parameters: cmp.Or(options.Pacing, pacing.DefaultParameters), SharingNodeCount: options.NodesPerDisk,
	}
	s.maintainer = maintainer{store: s, signal: runtime.NewSignal()}
	if err := s.lockAndReplay(); err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", options.Directory, err)
	}
	return s, nil
}

func (s *Store) lockAndReplay() (err error) {
	if err := s.options.normalize(); err != nil {
		return err
	}
	if err := s.options.FileSystem.CreateDirectory(s.directory.path); err != nil {
		return err
	}
	s.lock, err = s.options.FileSystem.Lock(s.directory.path)
	if err != nil {
		return err
	}
	if err := replayDirectory(s); err != nil {
		return errors.Join(err, s.closeFiles())
	}
	return nil
}

// Start starts commits and compaction. They can remove evidence of damage, so the caller first persists its
// untrusted mark (R18).
func (s *Store) Start() {
	s.mutex.Lock()
	if s.isStarted || s.isClosed {
		s.mutex.Unlock()
		return
	}
	s.isStarted, s.runningTaskCount = true, 2
	s.areRetriesEnabled.Store(true)
	s.mutex.Unlock()
	for _, runTask := range []func(){s.committer.run, s.maintainer.run} {
		s.runtime.Go(func() {
			runTask()
			s.updateState(func() { s.runningTaskCount-- })
			s.maintainer.signal.Notify()
		})
	}
}

// Close finishes the queued commits, detaches from the host log and releases the data directory. It returns the sticky
// failure, if any. A store that was never started stays attached, and its queued commits fail with ErrClosed. Close
// must not be called from a commit callback.
func (s *Store) Close() error {
	var wasClosed, wasStarted bool
	s.updateState(func() { wasClosed, wasStarted, s.isClosed = s.isClosed, s.isStarted, true })
	if wasClosed {
		return nil
	}
	s.StopRetries()
	s.committer.signal.Notify()
	s.waitUntil(func() bool { return s.runningTaskCount == 0 })
	err := s.Err()
	if !wasStarted {
		s.recordFailure(register.ErrClosed)
		s.committer.run()
	}
	s.updateState(func() { s.replaceStaging(nil) })
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() error {
	err := s.committer.marker.closeFile()
	for _, listed := range s.maintainer.listed {
		err = errors.Join(err, listed.closeFile())
	}
	return errors.Join(err, s.lock.Close())
}

// Table returns the durable records (R1).
func (s *Store) Table() *table.Table { return s.table }

// CommitSequence returns the sequence of the last durable batch. On an undamaged disk it never decreases, across
// restarts too. A commit that changes no record writes no batch.
func (s *Store) CommitSequence() uint64 { return s.commitSequence.Load() }

// Err returns the first failure of a file operation. After it, every commit fails (R21).
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure makes err the sticky failure, unless err is nil or there is one already.
func (s *Store) recordFailure(err error) {
	if err != nil {
		s.options.BeforeFailure()
		failure := fmt.Errorf("storage failed: %w", err)
		s.updateState(func() { s.failure.CompareAndSwap(nil, &failure) })
	}
}

// Metadata returns the last value of SetMetadata, or nil if it is absent or corrupt. The caller must not modify it.
func (s *Store) Metadata() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.metadata
}

// SetMetadata replaces the metadata atomically and blocks until it is durable. The caller serializes its calls.
func (s *Store) SetMetadata(metadata []byte) error {
	if limit := maxEnvelopeBytes - envelopeHeaderBytes; len(metadata) > limit {
		return fmt.Errorf("%w: metadata has %d bytes, the limit is %d",
			register.ErrInvalidArgument, len(metadata), limit)
	}
	s.mutex.Lock()
	err := s.checkWritable()
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	envelope := encodeEnvelope(metadataMagic, metadata)
	err = s.retryDuringShortage(func() error {
		if err := s.directory.checkRequiredFiles(); err != nil {
			return err
		}
		return s.directory.replaceFile(metadataFileName, envelope)
	})
	if err != nil {
		s.recordFailure(err)
		return s.Err()
	}
	s.updateState(func() { s.metadata = append([]byte{}, metadata...) })
	return nil
}

// Damage returns the evidence of R18 that Open found, until RemoveDamage succeeds. It is nil for a new directory and
// after any crash or power loss.
func (s *Store) Damage() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.damage
}

// RemoveDamage copies the live records of a damaged directory to new segments and removes the old segments and corrupt
// metadata (R16 step 4). Commits continue meanwhile. It requires Start.
func (s *Store) RemoveDamage() error {
	if s.Damage() == nil {
		return nil
	}
	s.updateState(func() { s.isRemovingDamage = s.isStarted })
	s.committer.signal.Notify()
	var err error
	s.waitUntil(func() bool {
		if err = s.checkWritable(); err == nil && !s.isStarted {
			err = errors.New("RemoveDamage was called before Start")
		}
		return err != nil || (!s.hasDamagedSegments && s.isMarkerReset && s.log.phase == logDetached)
	})
	if err != nil {
		return err
	}
	if s.Metadata() == nil {
		s.recordFailure(errors.Join(s.directory.removeFile(metadataFileName), s.retryDuringShortage(s.directory.sync)))
		if s.Err() != nil {
			return s.Err()
		}
	}
	s.updateState(func() { s.damage = nil })
	return nil
}

// checkWritable returns ErrClosed or the sticky failure. The caller holds mutex.
func (s *Store) checkWritable() error {
	if s.isClosed {
		return register.ErrClosed
	}
	return s.Err()
}

// updateState calls update with mutex held and wakes the callers of waitUntil.
func (s *Store) updateState(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.notifyWaiters()
}

// notifyWaiters requires mutex.
func (s *Store) notifyWaiters() {
	for _, waiter := range s.waiters {
		waiter.Notify()
	}
	s.waiters = nil
}

// waitUntil blocks until condition, which is called with mutex held, returns true.
func (s *Store) waitUntil(condition func() bool) {
	s.mutex.Lock()
	for !condition() {
		waiter := s.runtime.NewSignal()
		s.waiters = append(s.waiters, waiter)
		s.mutex.Unlock()
		waiter.Wait(platform.NoTimeout)
		s.mutex.Lock()
	}
	s.mutex.Unlock()
}
