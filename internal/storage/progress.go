package storage

import (
	"cmp"
	"sync/atomic"
)

// A volume that is restored from a snapshot is consistent in itself, so only peers can notice that it lacks
// acknowledged stores. They record the sequences that this file reports, and compare them with what the disk holds at
// its next start (R18).
//
// CommitSequence counts the batches in the segments, and LogSequence those in the host log. With a single sequence, a
// return to release 0.4.0, which reads only the segments, would look like a rollback of all five disks.

// progressState is safe for concurrent use.
type progressState struct {
	logSequence, markedSequence atomic.Uint64
	needsFrequentMarks          atomic.Bool
	// startSequence is immutable after Open.
	startSequence uint64
}

// LogSequence returns the sequence of the last entry of the host log that holds stores and is durable, or 0 if that is
// unknown. It continues across attachments and restarts.
func (s *Store) LogSequence() uint64 { return s.progress.logSequence.Load() }

// StartSequence returns the CommitSequence that Open found, without the batches by which earlier starts have only
// copied the host log. Otherwise:
//  1. The volume is rolled back by a few batches.
//  2. A start copies the log in as many batches, and crashes before it has asked its peers.
//  3. The next start has the sequence that the peers expect, and trusts the disk.
func (s *Store) StartSequence() uint64 { return s.progress.startSequence }

// MarkedSequence returns the lowest CommitSequence that implies the LogSequence of the last commit marker, or 0 if that
// has not risen since Open.
func (s *Store) MarkedSequence() uint64 { return s.progress.markedSequence.Load() }

// SetFrequentMarks makes MarkedSequence follow LogSequence within logTickInterval rather than logMarkDelay, for a peer
// that records only the former.
func (s *Store) SetFrequentMarks(isEnabled bool) { s.progress.needsFrequentMarks.Store(isEnabled) }

// markedProgress is the part of the commit marker from which Open restores the progress.
type markedProgress struct {
	logSequence uint64
	// startSequence is 0 unless a start has replayed the host log, and no request has been committed since.
	startSequence uint64
}

// restoreProgress follows the replay of all batches. A value that is too low would be false evidence, so it uses no
// marker that is old, missing or from another release.
func (r *replayer) restoreProgress(marked markerContent) {
	store, restored := r.store, markedProgress{}
	if marked.sequence == r.sequence {
		restored = marked.progress
	}
	if reference := store.log.durable; reference.generation != 0 {
		if reference.endSequence == 0 || restored.logSequence != 0 {
			restored.logSequence = max(restored.logSequence, r.lastLogSequence)
		}
		restored.startSequence = cmp.Or(restored.startSequence, r.sequence)
	}
	store.committer.progress, store.progress.startSequence = restored, cmp.Or(restored.startSequence, r.sequence)
	store.progress.logSequence.Store(restored.logSequence)
}

// writeBatchMarker writes the commit marker of the batch with sequence.
func (c *committer) writeBatchMarker(sequence uint64, hasRequests bool) error {
	store, a := c.store, &c.attacher
	previousLogSequence := c.progress.logSequence
	c.progress.logSequence = store.LogSequence()
	if hasRequests {
		c.progress.startSequence = 0
	}
	if err := c.writeMarker(sequence, a.mark); err != nil {
		return err
	}
	store.commitSequence.Store(sequence)
	if c.progress.logSequence != previousLogSequence {
		store.progress.markedSequence.Store(sequence)
	}
	a.durableMark, a.needsMark = a.mark, false
	return nil
}
