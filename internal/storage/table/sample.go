package table

import (
	"math"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// samplePointCount makes a sample reach every run of hashes that holds 1/16 of the records.
const samplePointCount = 16

// VisitSample visits about minBytes of user records, or more to finish a leaf. Its points are evenly spaced by record
// count from an offset that random determines, because hash tags concentrate the records in a few runs of hashes. It
// takes the lock for one point at a time.
func (t *Table) VisitSample(random uint64, minBytes int, visit func(register.Record)) {
	stats := t.Stats()
	stride := max(int(stats.RecordCount+stats.TombstoneCount)/samplePointCount, 1)
	var selected []register.HashRange
	position := int(random % uint64(stride))
	t.VisitSummaries(0, func(summary RangeSummary) {
		position += summary.RecordCount
		if position >= stride {
			selected, position = append(selected, summary.Hashes), position%stride
		}
	})
	for _, hashes := range selected {
		t.RLock()
		following := register.HashRange{First: hashes.First, Last: math.MaxUint64}
		if lastHash := t.VisitRange(following, minBytes/samplePointCount, visit); lastHash < hashes.Last {
			t.VisitRange(register.HashRange{First: lastHash + 1, Last: hashes.Last}, math.MaxInt, visit)
		}
		t.RUnlock()
	}
}
