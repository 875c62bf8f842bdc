package abd

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Selection is the tag that a query phase chose, with its mark (R25).
type Selection struct {
	quorum.Selection
	Mark uint64
}

// selectVersion applies R4 and R27 to the versions of at least quorum.Size members of one group.
func selectVersion(versions []register.Version, fence uint64) Selection {
	if first := &versions[0]; len(versions) == quorum.Size && *first == versions[1] && *first == versions[2] {
		unanimous := quorum.Selection{Tag: first.Tag, HighestCounter: first.Tag.Counter, IsConfirmed: true}
		return Selection{Selection: unanimous, Mark: first.Mark}
	}
	tags := make([]register.Tag, 0, quorum.MemberCount)
	for _, version := range versions {
		tags = append(tags, version.Tag)
	}
	selected := Selection{Selection: quorum.Select(tags)}
	if selected.Tag.Counter < fence {
		// A sweep may void a higher tag, so only equal versions show that a quorum holds the selected one.
		if common, exists := findQuorumVersion(versions); exists {
			selected.Mark = common.Mark
			return selected
		}
		selected.Tag, selected.IsConfirmed = slices.MaxFunc(tags, register.Tag.Compare), false
	}
	for _, version := range versions {
		if !selected.Tag.Less(version.Tag) {
			selected.Mark = max(selected.Mark, version.Mark)
		}
	}
	return selected
}

// findQuorumVersion returns the version that occurs at least quorum.Size times.
func findQuorumVersion(versions []register.Version) (common register.Version, exists bool) {
	for _, candidate := range versions {
		count := 0
		for _, version := range versions {
			if version == candidate {
				count++
			}
		}
		if count >= quorum.Size {
			return candidate, true
		}
	}
	return register.Version{}, false
}

// merge combines the selections of two groups of one placement (R10, R27).
func (s Selection) merge(other Selection, fence uint64) Selection {
	merged := Selection{Selection: s.Merge(other.Selection), Mark: max(s.Mark, other.Mark)}
	if merged.Tag.Counter < fence && s.Mark != other.Mark {
		merged.IsConfirmed = false
	}
	return merged
}

// needsWriteBack reports whether a read must store the selected version before it returns (R4, R27). exists reports
// that the version is a value.
func (s *Selection) needsWriteBack(exists bool, fence uint64) bool {
	return !s.IsConfirmed || (s.Mark < fence && s.isRetained(exists))
}

// isRetained reports whether the selected version must outlast a sweep: a value, or a provisional tombstone (R33).
func (s *Selection) isRetained(exists bool) bool { return exists || s.Tag.IsOdd() }

// SelectRecord merges the listings of one name for a scan or a move. records holds those of quorum.Size members of
// each group, with nil for a member that lacks the name, and at least one is not nil. isConfirmed reports that a read
// may return merged without a write-back (R4, R10, R27).
func SelectRecord(records []register.Record, fence uint64) (merged register.Record, isConfirmed bool) {
	var selected Selection
	for start := 0; start < len(records); start += quorum.Size {
		var versions [quorum.Size]register.Version
		for index, record := range records[start : start+quorum.Size] {
			if record != nil {
				versions[index] = record.Version()
			}
		}
		if start == 0 {
			selected = selectVersion(versions[:], fence)
		} else {
			selected = selected.merge(selectVersion(versions[:], fence), fence)
		}
	}
	hasSelectedTag := func(record register.Record) bool { return record != nil && record.Tag() == selected.Tag }
	merged = records[slices.IndexFunc(records, hasSelectedTag)].WithMark(selected.Mark)
	return merged, !selected.needsWriteBack(!merged.IsTombstone(), fence)
}
