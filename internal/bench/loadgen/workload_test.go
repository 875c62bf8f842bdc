package loadgen

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

func TestBurstsDoubleTheRateAndKeepItsMean(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		load := newTestLoad(8000, time.Second)
		load.GetRateFactor = GetBurstFactor
		load.Phases = []Phase{{"burst", 500 * time.Millisecond}, {"rest", 600 * time.Millisecond}}
		result := startRun(t, generator, store, load).Wait()
		expectInRange(t, "writes in the burst", result.Phases[0].Writes.Count, 396, 404)
		expectInRange(t, "all writes", result.Total.Writes.Count, 1990, 2010)
	})
}

func TestWakeDelayCountsAsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		load := newTestLoad(400, time.Second)
		load.Writes.WakeDelay = 3 * time.Millisecond
		writes := startRun(t, generator, store, load).Wait().Total.Writes
		expectInRange(t, "writes", writes.Count, 100, 100)
		expectInRange(t, "p50", writes.GetQuantile(0.5), 4, 4.3)
	})
}

func TestGeneratorsPlaceDistinctHotRecordsWithTheNameSize(t *testing.T) {
	dataset := NewDataset(100)
	dataset.NameBytes, dataset.HotRecordCount, dataset.GeneratorCount = 100, 2, 3
	isSelected := func(name string) bool { return name[len(name)-2] == '7' }
	isUsed := map[string]bool{}
	for generatorIndex := range dataset.GeneratorCount {
		dataset.GeneratorIndex = generatorIndex
		records := newRecordSet(dataset)
		records.placeHotRecords(isSelected)
		for index := range records.totalCount {
			name := records.getName(uint32(index))
			if len(name) != 100 || isUsed[name] || index >= records.driverCount && !isSelected(name) {
				t.Errorf("record %d has the name %q, expected 100 bytes, unique, and selected if hot", index, name)
			}
			isUsed[name] = true
		}
	}
	expectInRange(t, "names", len(isUsed), 106, 106)
}

// supersedingTarget refuses every write as superseded.
type supersedingTarget struct{ *memoryTarget }

func (s supersedingTarget) OpenSession(context.Context, int) (target.Session, error) { return s, nil }

func (supersedingTarget) Write(entries []quoreg.Entry) []error {
	return slices.Repeat([]error{quoreg.ErrSuperseded}, len(entries))
}

func TestWronglySupersededWriteIsAViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataset := NewDataset(100)
		dataset.HasTimestamps = true
		generator, store := preloadMemory(t, dataset)
		result := startRun(t, generator, supersedingTarget{store}, newTestLoad(400, time.Second)).Wait()
		expectInRange(t, "errors", result.Total.CountErrors(), 0, 0)
		if verdict := generator.Verify(t.Context(), store); !strings.Contains(verdict.String(), "stale read") {
			t.Errorf("verdict = %v, expected a stale read", verdict)
		}
	})
}
