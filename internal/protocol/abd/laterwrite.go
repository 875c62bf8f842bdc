package abd

// FollowsWriteOf reports whether the highest version that the query found is a Put or Delete of writer (R24).
func (o *Operation) FollowsWriteOf(writer *Writer) bool {
	// A Create adds 1 to the writer ID of the tombstone that it replaces, and keeps its counter (R6).
	return o.selection.Tag.Counter == o.selection.HighestCounter && o.selection.Tag.WriterID&^1 == writer.id
}
