package abd

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// A Put or Delete adds 1 only to a counter that the clocks have reached, or that a quorum holds (R2). A later one
// therefore reaches its counter with any quorum, and outranks it by the sequence, also if it was abandoned.

// startConfirmation repeats the query of a Put or Delete, with values, if a quorum may lack the highest counter of
// result and that counter is ahead of the clocks. It reports whether it did so.
func (o *Operation) startConfirmation(result *QueryResult) bool {
	if !o.Kind.IsOverwrite() || o.confirmsCounter || result.answer == nil {
		return false
	}
	isConfirmed := result.IsConfirmed && result.Tag.Counter == result.HighestCounter && len(o.placement.Groups) == 1
	if isConfirmed || result.round.hasClockReached(result.HighestCounter) {
		return false
	}
	o.confirmsCounter, o.phase, o.groupIndex = true, PhaseWideQuery, 0
	return true
}

// hasClockReached reports whether the clock of the coordinator or the median clock of the replies has reached counter.
func (r *Round) hasClockReached(counter uint64) bool {
	return r.capClock(r.wallClock) >= counter || r.getClocks().median >= counter
}

// selectHighestVersion selects the highest tag of versions for a write-back, as R4 does for replies that differ.
func selectHighestVersion(versions []register.Version) (selected Selection) {
	selected.Tag = slices.MaxFunc(versions, func(a, b register.Version) int { return a.Tag.Compare(b.Tag) }).Tag
	selected.HighestCounter = selected.Tag.Counter
	for _, version := range versions {
		selected.Mark = max(selected.Mark, version.Mark)
	}
	return selected
}
