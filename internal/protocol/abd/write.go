package abd

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Times are in Unix microseconds.
const (
	// maxClockLead is how far the clock of R2 may be ahead of the median clock of the members that replied.
	maxClockLead = 1_000_000
	// MaxTimestampLead is how far a clock may be behind a timestamp that it accepts (R23).
	MaxTimestampLead = 60_000_000
	// MinTimestamp is the start of 2001. A current time in seconds or milliseconds is below it.
	MinTimestamp = 978_307_200_000_000
)

const (
	minWriteSequence = 2
	// expiringSequenceBit is set in the sequence of a PutAt with a deadline, and never in that of a Put. A backup can
	// therefore tell their expiries apart (R33).
	expiringSequenceBit = 1 << 63
)

// ErrStaleWrite (R26) must not match register.ErrUnavailable, which promises that a write was not applied.
var ErrStaleWrite = errors.New("tombstone reclamation raised the fence above the write while it was being stored")

// Writer is the source of the unique tags of Puts and Deletes (R2).
type Writer struct {
	id, lastSequence uint64
}

// NewWriter returns a Writer whose ID is derived from 64 random bits.
func NewWriter(random uint64) Writer { return Writer{id: random &^ register.DerivedWriterBits} }

// HasLaterWrite reports whether the query found a counter above EarliestTimestamp (R24).
func (o *Operation) HasLaterWrite() bool { return o.HighestCounter() > o.EarliestTimestamp }

// HighestCounter returns the highest counter that the query found (R24).
func (o *Operation) HighestCounter() uint64 { return o.selection.HighestCounter }

// Counter returns the counter of the version that a successful operation has read or stored.
func (o *Operation) Counter() uint64 { return o.selection.Tag.Counter }

// StartWrite follows ActionAdmitWrite in round. It chooses the one tag of the write (R3) and starts the store phase.
func (o *Operation) StartWrite(writer *Writer, round *Round) Action {
	switch o.Kind {
	case KindCreate:
		o.selection.Tag = getCreateTag(o.selection.Tag)
		o.raiseMarkToFloor()
	case KindRestore:
		o.selection.Tag = o.selectRestoreTag(round)
		o.raiseMarkToFloor()
	case KindPutAt, KindDeleteAt:
		o.selection.Tag, o.selection.Mark = o.getTimestampedTag(), o.Timestamp
		if o.IsRestored { // Only a restored tombstone can be below the floor (R5).
			o.raiseMarkToFloor()
		}
	default:
		writer.lastSequence = max(writer.lastSequence+1, o.Timestamp, minWriteSequence)
		minCounter := cmp.Or(o.MinCounter, o.selection.HighestCounter+1)
		counter := max(minCounter, round.capClock(o.Timestamp), o.placement.Floor+1)
		o.selection.Tag = register.Tag{Counter: counter, Sequence: writer.lastSequence, WriterID: writer.id}
		o.selection.Mark = counter
	}
	o.exists, o.isWrite = !o.Kind.IsDelete(), true
	return o.startStore()
}

// raiseMarkToFloor gives a record the floor of its query (R25).
func (o *Operation) raiseMarkToFloor() { o.selection.Mark = max(o.selection.Mark, o.placement.Floor) }

func (o *Operation) startStore() Action {
	o.phase, o.groupIndex = PhaseStore, 0
	o.isBulk = o.StoredValueLength() > wire.MaxInlineValueBytes
	return ActionSend
}

// StoredValueLength returns the length of the value of the version in PhaseStore.
func (o *Operation) StoredValueLength() int { return len(o.getStoredValue()) }

// getStoredValue returns the value of the version in PhaseStore.
func (o *Operation) getStoredValue() []byte {
	switch {
	case !o.exists:
		return nil
	case o.Kind.HasInputValue() && !o.isWrite:
		return o.rare.selectedValue
	}
	return o.Value
}

// HandleStoreResult applies the result of Round.IsAcknowledged. isFinal reports that no further reply is expected.
func (o *Operation) HandleStoreResult(isAcknowledged, isFinal bool) Action {
	switch {
	case !isAcknowledged && isFinal:
		return ActionSyncDirectory
	case !isAcknowledged:
		return ActionNone
	case int(o.groupIndex)+1 < len(o.placement.Groups):
		o.groupIndex++
		return ActionSend
	case o.isWrite:
		return ActionReturn
	case o.selection.Tag.Counter < o.placement.Fence:
		return o.restartQuery() // Only a query can confirm a counter below the fence (R27).
	case o.confirmsCounter:
		return ActionAdmitWrite
	}
	return o.finishRead()
}

// getTimestampedTag returns the tag of a PutAt or DeleteAt, which is the same for every repetition (R23, R30).
func (o *Operation) getTimestampedTag() register.Tag {
	if o.Kind == KindDeleteAt {
		// The writer ID is even, which leaves the successor for a Create (R6).
		return register.Tag{Counter: o.Timestamp, Sequence: math.MaxUint64, WriterID: math.MaxUint64 - 1}
	}
	return register.Tag{Counter: o.Timestamp, Sequence: o.valueHash[0], WriterID: o.valueHash[1]}
}

// hashValue returns a valid sequence and a valid writer ID, with 127 bits of a collision-resistant hash. With a
// deadline other than 0, they have 125 bits of the hash of both.
func hashValue(value []byte, deadline uint64) [2]uint64 {
	digest := sha256.Sum256(value)
	sequence, writerID := binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])
	if deadline != 0 {
		binary.LittleEndian.PutUint64(digest[:], deadline)
		digest = sha256.Sum256(digest[:])
		sequence, writerID = binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:])
		return [2]uint64{sequence | expiringSequenceBit, writerID &^ register.DerivedWriterBits}
	}
	return [2]uint64{max(sequence, minWriteSequence), writerID &^ 1}
}
