package abd

import (
	"bytes"
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// restoreSequence orders a Restore after a Create of a new name and before every Put with the same counter.
	restoreSequence = 1
	// restoreHashBits leaves 42 bits of a writer ID for a time in Unix milliseconds, which last until the year 2109.
	restoreHashBits = 22
)

// hasReadOwnRestore reports whether a Restore has selected its value at the tag of an earlier Restore. It then stores
// again, because a Restore of another value may have been abandoned with a higher tag (R5). With a deadline it does
// not, because the new version could follow the expiry of the selected one (R33).
func (o *Operation) hasReadOwnRestore() bool {
	return o.Kind == KindRestore && o.exists && isRestoreTag(o.selection.Tag) &&
		bytes.Equal(o.rare.selectedValue, o.Value) && o.Expiry == 0 && o.rare.selectedDeadline == 0
}

// hasReadOwnExpiry reports whether a Restore, or a restored PutAt or DeleteAt, has selected the expiry of the
// version that it restores. A backup holds the expiry of a PutAt as a DeleteAt.
func (o *Operation) hasReadOwnExpiry() bool {
	switch expired := o.GetWriteTag(); {
	case o.exists:
		return false
	case o.Kind == KindRestore:
		return isRestoreTag(expired) && (expired.WriterID-o.valueHash[1])%(1<<restoreHashBits) == 0
	case o.Kind == KindDeleteAt:
		return o.HasReadLowerVersion() && expired.Counter == o.Timestamp && expired.Sequence >= expiringSequenceBit
	default:
		return expired == o.getTimestampedTag()
	}
}

func isRestoreTag(tag register.Tag) bool {
	return tag.Sequence == restoreSequence || (tag.Counter == 0 && tag.Sequence > 0)
}

// selectRestoreTag returns a tag that is at least the selected one. Only AllowsReclaimed raises its counter.
func (o *Operation) selectRestoreTag(round *Round) register.Tag {
	selected := o.selection.Tag
	counter := selected.Counter
	if o.AllowsReclaimed {
		counter = o.placement.Sweep
	}
	if tag := o.getRestoreTag(counter, round); selected.Less(tag) {
		return tag
	}
	return selected
}

// getRestoreTag orders Restores by the members' clocks, so that one outranks those abandoned before it began (R5).
func (o *Operation) getRestoreTag(counter uint64, round *Round) register.Tag {
	clock := round.capClock(math.MaxUint64)
	if counter == 0 { // No Put or PutAt has this counter, so every sequence is below theirs.
		return register.Tag{Sequence: clock, WriterID: o.valueHash[1]}
	}
	writerID := (clock/1000)<<restoreHashBits | o.valueHash[1]%(1<<restoreHashBits)
	return register.Tag{Counter: counter, Sequence: restoreSequence, WriterID: writerID}
}
