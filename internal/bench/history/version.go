package history

import (
	"math"
	"sort"
)

// versionRange bounds the counter of a version (R23). The counter of a PutAt is its timestamp. That of a Put or Delete
// is not observable, and depends on clocks and on earlier writes (R2).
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
		case operation.Kind == KindPutAt:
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

// getRange returns the range of a Put, Delete or PutAt. A Put or Delete can have read the counter of any write that
// began before it ended, and each of those adds at most 1 to the highest clock.
func (b versionBounds) getRange(write Operation) versionRange {
	if write.Kind == KindPutAt {
		return versionRange{write.Timestamp, write.Timestamp}
	}
	isLater := func(index int) bool { return b.operations[index].Start > write.End }
	earlierCount := sort.Search(len(b.operations), isLater)
	if write.MaxTimestamp == 0 || b.highestClocks[earlierCount-1] == math.MaxUint64 {
		return versionRange{write.Timestamp, math.MaxUint64}
	}
	return versionRange{write.Timestamp, b.highestClocks[earlierCount-1] + uint64(earlierCount)}
}
