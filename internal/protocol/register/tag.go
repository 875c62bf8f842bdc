// Package register defines the state of one register: its tag, its encoded record, its limits and the errors of
// operations on it.
package register

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// TagBytes is the encoded size of a Tag.
const TagBytes = 24

// Tag orders the versions of one register. A name that was never written has the zero Tag.
type Tag struct {
	Counter  uint64 `json:"counter"`
	Sequence uint64 `json:"sequence"`
	WriterID uint64 `json:"writer_id"`
}

// Compare orders tags by Counter, then Sequence, then WriterID.
func (t Tag) Compare(other Tag) int {
	switch {
	case t.Counter != other.Counter:
		return cmp.Compare(t.Counter, other.Counter)
	case t.Sequence != other.Sequence:
		return cmp.Compare(t.Sequence, other.Sequence)
	}
	return cmp.Compare(t.WriterID, other.WriterID)
}

// Less reports whether t is ordered before other.
func (t Tag) Less(other Tag) bool { return t.Compare(other) < 0 }

// IsZero reports whether t is the tag of a name that was never written.
func (t Tag) IsZero() bool { return t == Tag{} }

// Successor returns the lowest tag above t. Writer IDs are even, so no Put uses it (R6, R33).
func (t Tag) Successor() Tag {
	t.WriterID++
	return t
}

// IsOdd reports whether t is the tag of a Create (R6) or of a provisional tombstone (R33).
func (t Tag) IsOdd() bool { return t.WriterID%2 == 1 }

// String formats t as counter.sequence.writerID, with the writer ID in hexadecimal.
func (t Tag) String() string { return fmt.Sprintf("%d.%d.%x", t.Counter, t.Sequence, t.WriterID) }

// AppendTag appends the TagBytes-long encoding of tag to buffer.
func AppendTag(buffer []byte, tag Tag) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, tag.Counter)
	buffer = binary.LittleEndian.AppendUint64(buffer, tag.Sequence)
	return binary.LittleEndian.AppendUint64(buffer, tag.WriterID)
}

// DecodeTag decodes the first TagBytes of encoded.
func DecodeTag(encoded []byte) Tag {
	_ = encoded[TagBytes-1]
	return Tag{
		Counter:  binary.LittleEndian.Uint64(encoded),
		Sequence: binary.LittleEndian.Uint64(encoded[8:]),
		WriterID: binary.LittleEndian.Uint64(encoded[16:]),
	}
}
