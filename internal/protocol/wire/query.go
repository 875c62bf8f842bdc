package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// MaxBatchEntries bounds the entries of a query.
	MaxBatchEntries = 4096
	// MaxInlineValueBytes bounds one value in a frame without FlagBulk, so that small values never wait behind it.
	MaxInlineValueBytes = 32 << 10
	// MaxReplyValueBytes bounds the sum of the values in one query reply.
	MaxReplyValueBytes = 2 << 20

	// AnswerHeaderBytes is the size of the shortest Answer.
	AnswerHeaderBytes = register.TagBytes + 4

	queryHeaderBytes = 12
	needsValueBit    = 1 << 15
)

// Query is one entry of a query request:
//
//	placement fingerprint (8) | operation count (2) | name length, with NeedsValue in the top bit (2) | name
type Query []byte

// AppendQuery appends one Query to body.
func AppendQuery(body []byte, name string, fingerprint uint64, operationCount int, needsValue bool) []byte {
	lengthField := uint32(len(name))
	if needsValue {
		lengthField |= needsValueBit
	}
	body = binary.LittleEndian.AppendUint64(body, fingerprint)
	body = binary.LittleEndian.AppendUint32(body, uint32(min(operationCount, math.MaxUint16))|lengthField<<16)
	return append(body, name...)
}

// Fingerprint returns the coordinator's placement of the name's shard (R9).
func (q Query) Fingerprint() uint64 { return binary.LittleEndian.Uint64(q) }

// OperationCount returns the number of operations that share the entry (R7).
func (q Query) OperationCount() int { return int(binary.LittleEndian.Uint16(q[8:])) }

// NeedsValue reports whether a request with FlagValues asks for this value.
func (q Query) NeedsValue() bool { return binary.LittleEndian.Uint16(q[10:])&needsValueBit != 0 }

// Name returns the name. It aliases q.
func (q Query) Name() []byte { return q[queryHeaderBytes:] }

// CutQuery splits body after its first Query.
func CutQuery(body []byte) (query Query, remaining []byte, isValid bool) {
	if len(body) < queryHeaderBytes {
		return nil, nil, false
	}
	size := queryHeaderBytes + int(binary.LittleEndian.Uint16(body[10:])&^needsValueBit)
	if size > len(body) || size > queryHeaderBytes+register.MaxNameBytes {
		return nil, nil, false
	}
	return body[:size], body[size:], true
}

// AnswerFlags qualify an Answer.
type AnswerFlags uint8

const (
	// AnswerExists is clear for a tombstone and for a name that was never written.
	AnswerExists AnswerFlags = 1 << iota
	// AnswerHasValue reports that the value follows the header.
	AnswerHasValue
	// AnswerTooLarge reports that a requested value exceeded the limits of this reply.
	AnswerTooLarge
	// AnswerMismatch reports that the placements differ, so the answer does not count (R9).
	AnswerMismatch
	// answerHasMark reports that a mark above the counter of the tag follows the header (R25).
	answerHasMark
	// AnswerHasDeadline reports that the value has a deadline (R33).
	AnswerHasDeadline
)

// Answer is the entry of a query reply for the Query with the same index:
//
//	tag (24) | value length (3) | flags (1) | mark (8), if it is above the counter |
//	deadline (8), if AnswerHasDeadline | value, if AnswerHasValue
type Answer []byte

// AppendAnswer appends one Answer without a deadline to body.
func AppendAnswer(body []byte, version register.Version, flags AnswerFlags, value []byte) []byte {
	return appendAnswer(body, version, flags, 0, value)
}

func appendAnswer(body []byte, version register.Version, flags AnswerFlags, deadline uint64, value []byte) []byte {
	if deadline != 0 {
		flags |= AnswerHasDeadline
	}
	if version.Mark > version.Tag.Counter {
		flags |= answerHasMark
	}
	body = binary.LittleEndian.AppendUint32(register.AppendTag(body, version.Tag), uint32(len(value))|uint32(flags)<<24)
	if flags&answerHasMark != 0 {
		body = binary.LittleEndian.AppendUint64(body, version.Mark)
	}
	if deadline != 0 {
		body = binary.LittleEndian.AppendUint64(body, deadline)
	}
	if flags&AnswerHasValue != 0 {
		body = append(body, value...)
	}
	return body
}

// AppendRecordAnswer appends the Answer for record, which is nil for an absent name. valueFlag is AnswerHasValue,
// AnswerTooLarge or 0, and applies if the record has a value.
func AppendRecordAnswer(body []byte, record register.Record, valueFlag AnswerFlags) []byte {
	switch {
	case record == nil:
		return AppendAnswer(body, register.Version{}, 0, nil)
	case record.IsTombstone():
		return AppendAnswer(body, record.Version(), 0, nil)
	}
	return appendAnswer(body, record.Version(), AnswerExists|valueFlag, record.Deadline(), record.Value())
}

// AppendAnswerWithoutValue appends a copy of answer that omits the value. answer may be any bytes, of at least
// AnswerHeaderBytes.
func AppendAnswerWithoutValue(body []byte, answer Answer) []byte {
	flagsOffset := len(body) + AnswerHeaderBytes - 1
	body = append(body, answer[:min(answer.getValueOffset(), len(answer))]...)
	body[flagsOffset] &^= byte(AnswerHasValue)
	return body
}

// Tag returns the durable tag of the register.
func (a Answer) Tag() register.Tag { return register.DecodeTag(a) }

// Mark returns the durable mark of the register (R25).
func (a Answer) Mark() uint64 {
	if a.Has(answerHasMark) {
		return binary.LittleEndian.Uint64(a[AnswerHeaderBytes:])
	}
	return binary.LittleEndian.Uint64(a)
}

// Deadline returns the deadline of the register's value in Unix microseconds, or 0 if it has none (R33).
func (a Answer) Deadline() uint64 {
	if !a.Has(AnswerHasDeadline) {
		return 0
	}
	return binary.LittleEndian.Uint64(a[a.getValueOffset()-register.DeadlineBytes:])
}

// Version returns the tag and the mark.
func (a Answer) Version() register.Version { return register.Version{Tag: a.Tag(), Mark: a.Mark()} }

// HaveSameVersion reports whether three answers count (R9) and have the same tag and mark.
func HaveSameVersion(first, second, third Answer) bool {
	flags := AnswerFlags(first[AnswerHeaderBytes-1] | second[AnswerHeaderBytes-1] | third[AnswerHeaderBytes-1])
	isWordEqual := func(offset int) bool {
		word := binary.LittleEndian.Uint64(first[offset : offset+8])
		return word == binary.LittleEndian.Uint64(second[offset:offset+8]) &&
			word == binary.LittleEndian.Uint64(third[offset:offset+8])
	}
	return flags&AnswerMismatch == 0 && isWordEqual(0) && isWordEqual(8) && isWordEqual(16) &&
		(flags&answerHasMark == 0 || (first.Mark() == second.Mark() && first.Mark() == third.Mark()))
}

// Has reports whether one of flags is set.
func (a Answer) Has(flags AnswerFlags) bool { return AnswerFlags(a[AnswerHeaderBytes-1])&flags != 0 }

// ValueLength returns the length of the register's value, whether or not the answer carries it.
func (a Answer) ValueLength() int {
	return int(binary.LittleEndian.Uint32(a[register.TagBytes:]) & (1<<24 - 1))
}

// GetContentBytes returns the size of the register's value and of its deadline.
func (a Answer) GetContentBytes() int {
	if a.Has(AnswerHasDeadline) {
		return a.ValueLength() + register.DeadlineBytes
	}
	return a.ValueLength()
}

// Value returns the value, which is empty without AnswerHasValue. It aliases a.
func (a Answer) Value() []byte { return a[a.getValueOffset():] }

// HasWholeHeader reports whether a, which may be any bytes, extends to its value.
func (a Answer) HasWholeHeader() bool {
	return len(a) >= AnswerHeaderBytes && len(a) >= a.getValueOffset()
}

// ComputeRecordBytes returns the size of the record that a describes, whose name has nameBytes.
func (a Answer) ComputeRecordBytes(nameBytes int) int {
	return register.RecordHeaderBytes + nameBytes + a.getValueOffset() - AnswerHeaderBytes + a.ValueLength()
}

func (a Answer) getValueOffset() int {
	// Branches are predicted, whereas arithmetic on the flags would lengthen the chain of loads in AppendAnswerOffsets.
	switch AnswerFlags(a[AnswerHeaderBytes-1]) & (answerHasMark | AnswerHasDeadline) {
	case 0:
		return AnswerHeaderBytes
	case answerHasMark | AnswerHasDeadline:
		return AnswerHeaderBytes + register.MarkBytes + register.DeadlineBytes
	default: // Both fields have the same size.
		return AnswerHeaderBytes + register.MarkBytes
	}
}

func getAnswerSize(body Answer) int {
	if body.Has(AnswerHasValue) {
		return body.getValueOffset() + body.ValueLength()
	}
	return body.getValueOffset()
}

// AppendAnswerOffsets appends the offset of each Answer in body, and then the length of body. It fails unless body
// consists of exactly entryCount answers.
func AppendAnswerOffsets(offsets []uint32, body []byte, entryCount int) ([]uint32, error) {
	offset, answerCount := 0, 0
	for ; answerCount < entryCount && offset+AnswerHeaderBytes <= len(body); answerCount++ {
		offsets = append(offsets, uint32(offset))
		offset += getAnswerSize(body[offset:])
	}
	if offset != len(body) || answerCount != entryCount {
		return offsets, fmt.Errorf("%w: query reply of %d bytes does not consist of %d answers",
			ErrMalformed, len(body), entryCount)
	}
	return append(offsets, uint32(offset)), nil
}
