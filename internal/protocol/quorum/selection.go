package quorum

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Selection is the version of one register that a query phase chose.
type Selection struct {
	// Tag is at least the tag of every operation that completed before the query was sent.
	Tag register.Tag
	// HighestCounter is the highest counter in any reply.
	HighestCounter uint64
	// IsConfirmed reports that a read may return Tag's value without a write-back.
	IsConfirmed bool
}

// Select applies R4 to the tags of at least Size members of one group. It reorders tags.
func Select(tags []register.Tag) Selection {
	if len(tags) > Size || tags[0] != tags[1] || tags[1] != tags[2] {
		slices.SortFunc(tags, register.Tag.Compare)
	}
	highest := tags[len(tags)-1]
	if tags[Size-1] == tags[len(tags)-Size] {
		return Selection{Tag: tags[Size-1], HighestCounter: highest.Counter, IsConfirmed: true}
	}
	return Selection{Tag: highest, HighestCounter: highest.Counter}
}

// Merge combines the selections of two groups of one placement (R10).
func (s Selection) Merge(other Selection) Selection {
	s.IsConfirmed = s.IsConfirmed && other.IsConfirmed && s.Tag == other.Tag
	s.HighestCounter = max(s.HighestCounter, other.HighestCounter)
	if s.Tag.Less(other.Tag) {
		s.Tag = other.Tag
	}
	return s
}
