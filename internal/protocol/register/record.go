package register

import (
	"encoding/binary"
	"fmt"
	"iter"
)

// RecordHeaderBytes is the size of a Record without its name and value.
const RecordHeaderBytes = TagBytes + 6

const valueLengthMask = 1<<24 - 1

// Flags qualify a Record.
type Flags uint8

const (
	// FlagTombstone marks a deleted name. The value is empty.
	FlagTombstone Flags = 1 << iota
	// FlagSystem puts the name in the reserved namespace, which no user name can address.
	FlagSystem
	// FlagMarked reports that a mark above the counter of the tag follows the name (R25).
	FlagMarked
	// FlagExpiring reports that the value has a deadline (R33).
	FlagExpiring

	// UserFlags are the flags that a record outside the reserved namespace may have.
	UserFlags = FlagTombstone | FlagMarked | FlagExpiring
)

// Record is one version of one register, in the encoding shared by frames, the table and segments:
//
//	tag (24) | name length (2) | value length (3) | flags (1) | name | mark (8), if FlagMarked |
//	deadline (8), if FlagExpiring | value
//
// Integers are little-endian. The slice covers exactly one record.
type Record []byte

// AppendRecord appends one encoded Record to buffer. Its mark is the counter of tag.
func AppendRecord[Name string | []byte](buffer []byte, name Name, tag Tag, flags Flags, value []byte) []byte {
	return append(appendHeaderAndName(buffer, name, tag, flags&^(FlagMarked|FlagExpiring), len(value)), value...)
}

func appendHeaderAndName[Name string | []byte](buffer []byte, name Name, tag Tag, flags Flags, valueLength int) []byte {
	buffer = AppendTag(buffer, tag)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(name)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(valueLength)|uint32(flags)<<24)
	return append(buffer, name...)
}

// Tag returns the version of the record.
func (r Record) Tag() Tag { return DecodeTag(r) }

// Counter returns the counter of the tag.
func (r Record) Counter() uint64 { return binary.LittleEndian.Uint64(r) }

// Flags returns the flags of the record.
func (r Record) Flags() Flags { return Flags(r[RecordHeaderBytes-1]) }

// IsTombstone reports whether FlagTombstone is set.
func (r Record) IsTombstone() bool { return r.Flags()&FlagTombstone != 0 }

// IsSystem reports whether FlagSystem is set.
func (r Record) IsSystem() bool { return r.Flags()&FlagSystem != 0 }

// Name returns the name. It aliases r.
func (r Record) Name() []byte { return r[RecordHeaderBytes : RecordHeaderBytes+r.nameLength()] }

// Value returns the value. It aliases r.
func (r Record) Value() []byte { return r[RecordHeaderBytes+r.nameLength()+r.extensionLength():] }

// extensionLength returns the size of the mark and the deadline.
func (r Record) extensionLength() int {
	flags := r.Flags()
	return int(flags&FlagMarked*(MarkBytes/FlagMarked) + flags&FlagExpiring*(DeadlineBytes/FlagExpiring))
}

func (r Record) nameLength() int { return int(binary.LittleEndian.Uint16(r[TagBytes:])) }

func (r Record) valueLength() int {
	return int(binary.LittleEndian.Uint32(r[TagBytes+2:]) & valueLengthMask)
}

// FirstRecord returns the record at the start of records, which must begin with a valid one.
func FirstRecord(records []byte) Record {
	header := Record(records)
	return records[:RecordHeaderBytes+header.nameLength()+header.valueLength()+header.extensionLength()]
}

// Records iterates over concatenated records that ValidateRecords accepts.
func Records(records []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for remaining := records; len(remaining) > 0; {
			record := FirstRecord(remaining)
			if !yield(record) {
				return
			}
			remaining = remaining[len(record):]
		}
	}
}

// CountRecords returns the number of concatenated, valid records.
func CountRecords(records []byte) (recordCount int) {
	for range Records(records) {
		recordCount++
	}
	return recordCount
}

// ValidateRecords checks that records is a concatenation of complete records within the limits, and counts them.
func ValidateRecords(records []byte) (recordCount int, err error) {
	return ValidateRecordsWithFlags(records, UserFlags|FlagSystem)
}

// ValidateRecordsWithFlags is ValidateRecords for records that may have only allowedFlags.
func ValidateRecordsWithFlags(records []byte, allowedFlags Flags) (recordCount int, err error) {
	for ; len(records) > 0; recordCount++ {
		if len(records) < RecordHeaderBytes {
			return 0, fmt.Errorf("record %d: header has %d of %d bytes", recordCount, len(records), RecordHeaderBytes)
		}
		header := Record(records)
		nameLength, valueLength := header.nameLength(), header.valueLength()
		size := RecordHeaderBytes + nameLength + valueLength + header.extensionLength()
		if nameLength == 0 || nameLength > MaxNameBytes || valueLength > MaxValueBytes || size > len(records) ||
			header.Flags()&^allowedFlags != 0 || (header.IsTombstone() && valueLength > 0) {
			return 0, fmt.Errorf(
				"record %d: invalid header: name length=%d, value length=%d, flags=%#x, remaining bytes=%d",
				recordCount,
				nameLength,
				valueLength,
				header.Flags(),
				len(records),
			)
		}
		switch record := header[:size]; {
		case record.Flags()&(FlagMarked|FlagExpiring) == 0:
		case record.IsMarked() && record.Mark() <= record.Tag().Counter:
			return 0, fmt.Errorf("record %d: mark=%d is not above the counter of tag=%v",
				recordCount, record.Mark(), record.Tag())
		case record.IsExpiring() && !record.hasValidDeadline():
			return 0, fmt.Errorf("record %d: deadline=%d is invalid with tag=%v and flags=%#x",
				recordCount, record.Deadline(), record.Tag(), record.Flags())
		}
		records = records[size:]
	}
	return recordCount, nil
}
