package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/table"
)

// copiedLogError is the ErrCopy of a host log.
type copiedLogError struct{}

func (copiedLogError) Error() string { return "the log is a copy" }

func (copiedLogError) Is(target error) bool { return errors.Is(ErrCopy, target) }

// replayHostLog merges the entries that reference has not released, and prepares committer.endGeneration. It
// precedes the segments, so a record that an interrupted evacuation has copied does not need the space for it again.
func (r *replayer) replayHostLog(reference logReference, mark logMark) error {
	store := r.store
	unmarked, marked := table.LogGeneration(0), table.LogGeneration(1)
	request := hostlog.ReplayRequest{
		FileSystem: store.options.FileSystem, Directory: store.options.HostLog.Directory,
		Generation: reference.generation, ReleasedSequence: reference.releasedSequence,
		EndSequence: reference.endSequence, SystemRecordName: BackgroundRecordName,
		Visit: func(records []byte, isMarked bool) {
			if isMarked {
				store.table.Replay(records, marked)
			} else {
				store.table.Replay(records, unmarked)
			}
		},
	}
	if mark.generation == reference.generation {
		request.AcknowledgedSequence, store.log.mark = mark.sequence, mark
		store.committer.attacher.mark, store.committer.attacher.durableMark = mark, mark
	}
	if reference.endSequence != 0 { // The segments have any later entry that was acknowledged.
		request.AcknowledgedSequence = reference.endSequence - 1
	}
	// The log is beside the data directory, unless only the latter has been moved.
	result, err := hostlog.Replay(request)
	if err == nil && !result.HasSlot && reference.directory != request.Directory {
		request.Directory = reference.directory
		result, err = hostlog.Replay(request)
	}
	if err != nil {
		return fmt.Errorf("replay host log %q: %w", request.Directory, err)
	}
	if result.IsCopy {
		result.Damage = cmp.Or[error](result.Damage, copiedLogError{})
	}
	if result.Damage != nil {
		r.recordDamage(fmt.Errorf("host log %q: %w", request.Directory, result.Damage))
	}
	r.loggedCommitSequence, reference.directory = result.CommitSequence, request.Directory
	r.lastLogSequence = result.LastSequence
	store.log.phase, store.log.next, store.log.durable = logDetaching, reference, reference
	store.log.spans = []logSpan{{generation: unmarked, isClosed: true}, {generation: marked, isClosed: true}}
	store.log.lastSpanOrdinal, store.committer.attacher.endSequence = 1, result.EndSequence
	return nil
}

// checkLogSequence reports segments that are older than an entry of the log. Otherwise:
//  1. The directory of a running node is copied.
//  2. The node applies a sweep, which voids a record, and then logs a Create of that name, which has a lower tag.
//  3. The copy replaces the directory. Its replay lacks the sweep, and combines the old value with the new mark (R28).
func (r *replayer) checkLogSequence() {
	if r.sequence < r.loggedCommitSequence {
		r.recordDamage(fmt.Errorf("host log %q: an entry follows batch %d, but the segments end at batch %d",
			r.store.log.durable.directory, r.loggedCommitSequence, r.sequence))
	}
}

// checkLogMark reports a manifest that is lost, or older than the attachment that a current commit marker names. It
// then loads what the log still has.
func (r *replayer) checkLogMark(marked markerContent) error {
	store := r.store
	if marked.log.generation == 0 || marked.log.generation == store.log.durable.generation ||
		marked.sequence < r.sequence {
		return nil
	}
	r.reportDamage(manifestFileName, errors.New("the commit marker names a host log that the manifest lacks"))
	return r.replayHostLog(logReference{generation: marked.log.generation, directory: store.options.HostLog.Directory},
		marked.log)
}

// measureReplayedLog reserves the space for the copies of the replayed entries.
func (r *replayer) measureReplayedLog() {
	if spans := r.store.log.spans; len(spans) > 0 {
		spans[0].recordBytes = r.store.table.EstimatePassBytes(spans[0].generation)
		spans[1].recordBytes = r.store.table.EstimatePassBytes(spans[1].generation) - spans[0].recordBytes
	}
}
