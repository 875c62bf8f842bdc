package replica

import (
	"encoding/json"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// localRecordName is the one system record that is not a directory register. It never leaves the node.
const localRecordName = storage.BackgroundRecordName

// localState is the value of the local record, as JSON.
type localState struct {
	// Owner identifies the origin of the segments even if the metadata is lost.
	Owner wire.Target `json:"owner"`
	// Observed is the highest progress that each member has reported while serving (R18).
	Observed [quorum.MemberCount]wire.Progress `json:"observed"`
	// Reserved is the highest incarnation that an untrusted disk has reserved for each member (R16).
	Reserved [quorum.MemberCount]register.Tag `json:"reserved,omitzero"`
	// FreedSweeps holds the sweeps whose void records the node has freed (R28). Nil means all sweeps of its directory.
	FreedSweeps *sweepRuns `json:"freed_sweeps,omitempty"`
	// DepartureIncarnation is the latest incarnation in which the directory has shown that every one of
	// Metadata.AddressPredecessors has left the node's address.
	DepartureIncarnation register.Tag `json:"departure_incarnation,omitzero"`

	tag register.Tag
}

// loadSystemRecords restores the local state and returns the stored directory registers.
func (r *Replica) loadSystemRecords() ([]directory.Register, error) {
	for record := range register.Records(r.Store.Table().AppendSystemRecords(nil)) {
		if string(record.Name()) != localRecordName {
			continue
		}
		if err := json.Unmarshal(record.Value(), &r.local); err != nil {
			return nil, fmt.Errorf("parse local record: %w", err)
		}
		r.local.tag = record.Tag()
	}
	return r.parseStoredRegisters()
}

func (r *Replica) parseStoredRegisters() ([]directory.Register, error) {
	var directoryRecords []byte
	for record := range register.Records(r.Store.Table().AppendSystemRecords(nil)) {
		if string(record.Name()) != localRecordName {
			directoryRecords = append(directoryRecords, record...)
		}
	}
	return directory.ParseRegisters(directoryRecords)
}

// updateLocal applies update and, if that changes the local state, returns the record to commit.
func (r *Replica) updateLocal(update func(*localState)) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.local
	update(&r.local)
	if r.local == previous {
		return nil, nil
	}
	return r.encodeLocal()
}

// encodeLocal returns a new version of the local record. The caller holds the mutex.
func (r *Replica) encodeLocal() ([]byte, error) {
	r.local.tag.Counter++
	value, err := json.Marshal(r.local)
	return register.AppendRecord(nil, localRecordName, r.local.tag, register.FlagSystem, value), err
}

// GetSegmentOwner returns the member whose records the segments hold, or the zero Target.
func (r *Replica) GetSegmentOwner() wire.Target {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.local.Owner
}

// ClaimSegments durably marks the segments as this member's.
func (r *Replica) ClaimSegments() error {
	record, err := r.updateLocal(func(local *localState) { local.Owner = r.Snapshot().Target })
	if record == nil || err != nil {
		return err
	}
	return r.Commit(record, nil)
}

// RecordAcknowledgement makes GetProgress cover every commit so far. The node calls it before it acknowledges a store.
func (r *Replica) RecordAcknowledgement() { r.dataSequence.Store(r.Store.CommitSequence()) }

// GetProgress returns the progress that the node reports, by which peers detect a rollback of its disk (R18). Until its
// first recovery has persisted a new incarnation, that is the progress at start.
func (r *Replica) GetProgress() wire.Progress {
	current := r.Snapshot()
	progress := wire.Progress{
		Incarnation:    current.Metadata.Incarnation,
		CommitSequence: max(r.dataSequence.Load(), r.Store.MarkedSequence()),
		LogSequence:    r.Store.LogSequence(),
	}
	if current.State == wire.StateServing {
		progress.LogSequence = max(progress.LogSequence, 1)
	}
	return progress
}

// adaptMarks makes the store follow each logged batch with one in its segments while a peer may run release 0.4.0. Such
// a peer ignores wire.Progress.LogSequence, and would otherwise miss a rollback of several seconds.
func (r *Replica) adaptMarks() {
	recordingPeerCount := 0
	for _, observed := range r.GetObservedProgress() {
		if observed.LogSequence != 0 {
			recordingPeerCount++
		}
	}
	r.Store.SetFrequentMarks(recordingPeerCount < quorum.MemberCount-1)
}

// GetObservedProgress returns the highest progress recorded for each member.
func (r *Replica) GetObservedProgress() [quorum.MemberCount]wire.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.local.Observed
}

// ObserveProgress records the progress of a serving member, and persists it in the background.
func (r *Replica) ObserveProgress(memberIndex int, progress wire.Progress) {
	record, err := r.updateLocal(func(local *localState) {
		if local.Observed[memberIndex].Less(progress) {
			local.Observed[memberIndex] = progress
		}
	})
	r.adaptMarks()
	if record != nil && err == nil {
		err = r.Store.CommitInBackground(record) // A failed commit puts the node in wire.StateFailed.
	}
	if err != nil {
		r.Logger.Warn("progress of a peer was not persisted", "member_index", memberIndex, "error", err)
	}
}

// ReserveIncarnations persists the higher of each member's reservations and calls done, unless it returns an error.
func (r *Replica) ReserveIncarnations(incarnations [quorum.MemberCount]register.Tag, done func(error)) error {
	r.mutex.Lock()
	for memberIndex, incarnation := range incarnations {
		if r.local.Reserved[memberIndex].Less(incarnation) {
			r.local.Reserved[memberIndex] = incarnation
		}
	}
	record, err := r.encodeLocal() // The commit of an equal request may have failed.
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.Store.Commit(record, done)
}

// GetReservedIncarnations returns the highest reservation of each member.
func (r *Replica) GetReservedIncarnations() [quorum.MemberCount]register.Tag {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.local.Reserved
}

// recordPredecessorDeparture persists DepartureIncarnation in the background, if current shows that departure. A member
// that the directory lists at the node's address from then on has arrived after this incarnation began.
func (r *Replica) recordPredecessorDeparture(current *Snapshot) {
	incarnation := current.Metadata.Incarnation
	if len(current.Metadata.AddressPredecessors) == 0 || incarnation == current.departureIncarnation ||
		incarnation != current.Group.View[current.Target.MemberIndex] ||
		len(current.ListOtherMembers(current.GetRecordedAddress())) > 0 {
		return
	}
	record, err := r.updateLocal(func(local *localState) { local.DepartureIncarnation = incarnation })
	if record != nil && err == nil {
		r.Runtime.Go(func() { _ = r.Commit(record, nil) }) // The next version of the local record includes it too.
	}
}
