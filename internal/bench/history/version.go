package history

import (
	"math"
	"sort"
)

// versionRange bounds a version, which is twice its counter, plus 1 for a DeleteAt (R23, R30). The counter of a PutAt
// or DeleteAt is its timestamp. That of a Put or Delete is not observable, and depends on clocks and on earlier
// writes (R2).
type versionRange struct{ lowest, highest uint64 }

// versionBounds computes the versionRange of each write of one name.
type versionBounds struct {
	// operations are sorted by Start.
	operations []Operation
	// highestClocks[index] is the highest timestamp or clock of the writes up to operations[index].
	highestClocks []uint64
}

func newVersionBounds(operations []Operation) versionBounds {
	bounds, highestClock := versionBounds{operations: operations}, uint64(0)
	for _, operation := range operations {
		switch {
		case operation.Outcome == OutcomeNotApplied || operation.IsSuperseded:
		case operation.Kind.isTimestamped():
			highestClock = max(highestClock, operation.Timestamp)
		case operation.Kind != KindPut && operation.Kind != KindDelete:
		case operation.MaxTimestamp == 0:
			highestClock = math.MaxUint64
		default:
			highestClock = max(highestClock, operation.MaxTimestamp)
		}
		bounds.highestClocks = append(bounds.highestClocks, highestClock)
	}
	return bounds
}

// getRange returns the range of any write but a Create. A Put or Delete can have read the counter of any write that
// began before it ended, and each of those adds at most 1 to the highest clock.
func (b versionBounds) getRange(write Operation) versionRange {
	lowest := 2 * write.Timestamp
	switch write.Kind {
	case KindPutAt:
		return versionRange{lowest, lowest}
	case KindDeleteAt:
		return versionRange{lowest + 1, lowest + 1}
	default:
	}
	isLater := func(index int) bool { return b.operations[index].Start > write.End }
	earlierCount := sort.Search(len(b.operations), isLater)
	if write.MaxTimestamp == 0 || b.highestClocks[earlierCount-1] == math.MaxUint64 {
		return versionRange{lowest, math.MaxUint64}
	}
	return versionRange{lowest, 2 * (b.highestClocks[earlierCount-1] + uint64(earlierCount))}
}
