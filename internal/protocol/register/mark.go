package register

import "encoding/binary"

// MarkBytes is the size of the mark of a Record with FlagMarked.
const MarkBytes = 8

// Thresholds are the bounds on the marks of one shard (R25), in the unit of tag counters.
//
// Invariant: Floor >= Fence >= Sweep.
type Thresholds struct {
	// Floor is the lowest mark that an operation gives to a value.
	Floor uint64
	// Fence is the lowest mark of a record that is not stale.
	Fence uint64
	// Sweep is the lowest mark of a record that is not void.
	Sweep uint64
}

// Merge returns the higher of each threshold.
func (t Thresholds) Merge(other Thresholds) Thresholds {
	return Thresholds{
		Floor: max(t.Floor, other.Floor),
		Fence: max(t.Fence, other.Fence),
		Sweep: max(t.Sweep, other.Sweep),
	}
}

// Version is the part of a register's state that replicas compare and merge. Mark is at least Tag.Counter.
type Version struct {
	Tag  Tag
	Mark uint64
}

// Merge returns the higher tag and, independently, the higher mark (R25).
func (v Version) Merge(other Version) Version {
	if v.Tag.Less(other.Tag) {
		v.Tag = other.Tag
	}
	v.Mark = max(v.Mark, other.Mark)
	return v
}

// Supersedes reports whether merging other would leave v unchanged.
func (v Version) Supersedes(other Version) bool { return v.Merge(other) == v }

// IsMarked reports whether FlagMarked is set.
func (r Record) IsMarked() bool { return r.Flags()&FlagMarked != 0 }

// Mark returns the mark of the record, which is the counter of its tag unless it has been raised (R25).
func (r Record) Mark() uint64 {
	if r.IsMarked() {
		return binary.LittleEndian.Uint64(r[RecordHeaderBytes+r.nameLength():])
	}
	return r.Counter()
}

// Version returns the tag and the mark of the record.
func (r Record) Version() Version { return Version{Tag: r.Tag(), Mark: r.Mark()} }

// MergeRecords merges two records of one name, neither of which is void (R25, R28). If the tag comes from one and the
// mark from the other, isCombined is set and merged is a new record. Otherwise merged is first or second.
func MergeRecords(first, second Record) (merged Record, isCombined bool) {
	version := first.Version().Merge(second.Version())
	switch version {
	case first.Version():
		return first, false
	case second.Version():
		return second, false
	}
	if first.Tag() != version.Tag {
		first = second
	}
	return first.WithMark(version.Mark), true
}

// WithMark returns r if its mark is at least mark, and otherwise a copy that has mark.
func (r Record) WithMark(mark uint64) Record {
	if r.Mark() >= mark {
		return r
	}
	return AppendExpiringRecord(nil, r.Name(), Version{Tag: r.Tag(), Mark: mark}, r.Flags(), r.Deadline(), r.Value())
}
