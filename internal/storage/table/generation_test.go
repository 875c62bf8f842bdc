package table

import (
	"fmt"
	"math"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestPassThroughDeadGenerationScansNoPartition(t *testing.T) {
	tested, first := New(), SegmentGeneration(math.MaxUint16)
	second := SegmentGeneration(math.MaxUint16 + 1)
	writeNames := func(counter uint64, generation Generation) {
		for index := range 1000 {
			value := make([]byte, int(counter)*(index%2)*100) // Every second record changes its size class.
			name := fmt.Sprint("name/", index)
			tested.Merge(register.AppendRecord(nil, name, register.Tag{Counter: counter}, 0, value), generation)
		}
	}
	isCompleteAtOnce := func(through Generation) bool {
		pass := CompactionPass{Through: through}
		tested.AdvancePass(&pass, SegmentGeneration(uint64(through)+1), 0, math.MaxInt, math.MaxInt32, func(register.Record) {})
		return pass.IsComplete()
	}
	writeNames(1, first)
	writeNames(2, second)
	if isOld, isCurrent := isCompleteAtOnce(first), isCompleteAtOnce(second); !isOld || isCurrent {
		t.Errorf("passes through the old and the current generation are complete: %t and %t, expected only the first",
			isOld, isCurrent)
	}
	tested.DropRange(allHashes, math.MaxInt)
	if !isCompleteAtOnce(second) {
		t.Error("pass through a dropped generation is incomplete, expected it to be complete")
	}
}
