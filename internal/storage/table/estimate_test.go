package table

import (
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// A node holds only the hash range of its group, so most of its partitions are empty.
func TestPassEstimateIsIndependentOfHashRange(t *testing.T) {
	for rangeIndex := range uint64(4) {
		records := New()
		for index := range 40_000 {
			if name := fmt.Sprintf("name/%05d", index); register.HashNameString(name)>>62 == rangeIndex {
				record := register.AppendRecord(nil, name, register.Tag{Counter: 1}, 0, nil)
				records.Merge(record, Generation(1+index/20_000))
			}
		}
		actual, expected := records.EstimatePassBytes(1), records.Stats().RecordBytes/2
		if actual < expected*9/10 || actual > expected*11/10 {
			t.Errorf("EstimatePassBytes in hash range %d = %d, expected about %d", rangeIndex, actual, expected)
		}
	}
}
