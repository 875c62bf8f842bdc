package abd

import "github.com/korimo/quoreg/internal/protocol/register"

// GetWriteTag returns the tag of the version that the operation has selected or stored. A Create (R6) and an expiry
// (R33) only add to the writer ID, and have the result of the write that they follow.
func (o *Operation) GetWriteTag() register.Tag {
	tag := o.selection.Tag
	tag.WriterID &^= register.DerivedWriterBits
	return tag
}

// MayMissLaterDelete reports whether a sweep may have removed a tombstone above EarliestTimestamp from the result of
// the query (R24, R28).
func (o *Operation) MayMissLaterDelete() bool {
	return o.placement.Sweep > o.EarliestTimestamp && o.selection.Tag.Counter == 0
}

// IsDeletingCreate reports whether the query of a Delete has selected the version of a Create, which has no time (R6).
func (o *Operation) IsDeletingCreate() bool {
	return o.Kind == KindDelete && o.exists && o.selection.Tag.IsOdd()
}

// HasIssued reports whether tag is that of a Put or Delete of w (R24).
func (w *Writer) HasIssued(tag register.Tag) bool { return tag.WriterID == w.id }

// GetSweep returns the sweep under which the query was answered (R24).
func (o *Operation) GetSweep() uint64 { return o.placement.Sweep }
