package register

import (
	"encoding/binary"
	"math"
)

const (
	// DeadlineBytes is the size of the deadline of a Record with FlagExpiring.
	DeadlineBytes = 8
	// MaxDeadline is the highest deadline in Unix microseconds, which is in the year 294247.
	MaxDeadline = math.MaxInt64
	// DerivedWriterBits are zero in the writer ID of an expiring value, which leaves the next three tags to its
	// provisional tombstone, its final one and a Create (R33).
	DerivedWriterBits = 3
)

// IsExpiring reports whether FlagExpiring is set.
func (r Record) IsExpiring() bool { return r.Flags()&FlagExpiring != 0 }

// IsProvisional reports whether r is the tombstone that an expiry has stored. Reclamation keeps it like a value until a
// cycle has replaced it with a final tombstone (docs/internals/expiry.md).
func (r Record) IsProvisional() bool { return r.IsTombstone() && r.Tag().IsOdd() }

// DependsOnExpiry reports whether r has a deadline or is a provisional tombstone. Releases up to 0.4.0 would misread
// it.
func (r Record) DependsOnExpiry() bool { return r.IsExpiring() || r.IsProvisional() }

// Deadline returns the time in Unix microseconds from which the value may expire, or 0 if it never does (R33).
func (r Record) Deadline() uint64 {
	if !r.IsExpiring() {
		return 0
	}
	return binary.LittleEndian.Uint64(r[RecordHeaderBytes+r.nameLength()+r.extensionLength()-DeadlineBytes:])
}

// hasValidDeadline reports whether a record with FlagExpiring is a user's value that leaves a tag for its expiry.
func (r Record) hasValidDeadline() bool {
	deadline := r.Deadline()
	return deadline > 0 && deadline <= MaxDeadline && r.Flags()&(FlagTombstone|FlagSystem) == 0 &&
		r.Tag().WriterID&DerivedWriterBits == 0
}

// AppendExpiringRecord is AppendRecord for a record that may have a mark and a deadline. It encodes version.Mark, and
// sets FlagMarked, only if that is above the counter of version.Tag. It encodes deadline, and sets FlagExpiring, only
// if that is not 0.
func AppendExpiringRecord[Name string | []byte](
	buffer []byte, name Name, version Version, flags Flags, deadline uint64, value []byte,
) []byte {
	flags &^= FlagMarked | FlagExpiring
	if version.Mark > version.Tag.Counter {
		flags |= FlagMarked
	}
	if deadline != 0 {
		flags |= FlagExpiring
	}
	buffer = appendHeaderAndName(buffer, name, version.Tag, flags, len(value))
	if flags&FlagMarked != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, version.Mark)
	}
	if deadline != 0 {
		buffer = binary.LittleEndian.AppendUint64(buffer, deadline)
	}
	return append(buffer, value...)
}

// AppendWithoutValue appends a copy of r whose value is empty.
func (r Record) AppendWithoutValue(buffer []byte) []byte {
	return AppendExpiringRecord(buffer, r.Name(), r.Version(), r.Flags(), r.Deadline(), nil)
}
