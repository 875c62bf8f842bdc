package loadgen

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

const testRegionCount = 16

func parseRegion(name string) int {
	region, _ := strconv.Atoi(name[len("bench/{"):len("bench/{0000")])
	return region
}

// regionCounter counts the operations of one coordinator by region.
type regionCounter struct {
	*memoryTarget
	countMutex              sync.Mutex
	readCounts, writeCounts [testRegionCount]int
	mixedRequestCount       int
}

func (c *regionCounter) OpenSession(context.Context, int) (target.Session, error) { return c, nil }

func (c *regionCounter) Read(names []string) []quoreg.Result {
	c.countMutex.Lock()
	for _, name := range names {
		c.readCounts[parseRegion(name)]++
		if parseRegion(name) != parseRegion(names[0]) {
			c.mixedRequestCount++
		}
	}
	c.countMutex.Unlock()
	return c.memoryTarget.Read(names)
}

func (c *regionCounter) Write(entries []quoreg.Entry) []error {
	c.countMutex.Lock()
	for _, entry := range entries {
		c.writeCounts[parseRegion(entry.Name)]++
	}
	c.countMutex.Unlock()
	return c.memoryTarget.Write(entries)
}

func newRegionDataset(recordCount int) Dataset {
	dataset := NewDataset(recordCount)
	dataset.RegionCount = testRegionCount
	return dataset
}

func TestRegionSizesFallWithTheSquareRootOfTheRank(t *testing.T) {
	dataset, sizes, names := newRegionDataset(100_000), [testRegionCount]float64{}, map[string]bool{}
	dataset.GeneratorCount = 7
	for dataset.GeneratorIndex = range dataset.GeneratorCount {
		records := newRecordSet(dataset)
		for index := range uint32(records.driverCount) {
			sizes[parseRegion(records.getName(index))]++
			names[records.getName(index)] = true
		}
	}
	expectInRange(t, "distinct names", len(names), 100_000, 100_000)
	expectInRange(t, "rank 1 divided by rank 4", sizes[0]/sizes[3], 1.99, 2.01)
	expectInRange(t, "rank 1 divided by rank 16", sizes[0]/sizes[15], 3.99, 4.01)
}

func TestEachCoordinatorServesItsRegionsAndReadsOthersRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, newRegionDataset(8000))
		load := newTestLoad(32_000, time.Second)
		load.Reads.GroupSize = 4
		counters := make([]regionCounter, 8)
		for index := range counters {
			counters[index].memoryTarget = store
			load.RegionTargets = append(load.RegionTargets, &counters[index])
		}
		total := startRun(t, generator, store, load).Wait().Total
		expectInRange(t, "writes", total.Writes.Count, 7990, 8000)
		expectInRange(t, "reads", total.Reads.Count, 23_950, 24_050)
		var remoteReadCount, pairCount int
		for index := range counters {
			expectInRange(t, fmt.Sprint("mixed requests of coordinator ", index), counters[index].mixedRequestCount, 0, 0)
			for region, writeCount := range counters[index].writeCounts {
				if writeCount == 0 {
					remoteReadCount += counters[index].readCounts[region]
				} else {
					pairCount++
				}
			}
		}
		expectInRange(t, "pairs of coordinator and region", pairCount, testRegionCount, testRegionCount+7)
		expectInRange(t, "share of remote reads", float64(remoteReadCount)/24_000, 0.03, 0.065)
		if err := generator.Verify(t.Context(), store).Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestRegionTargetsGetOnlyTheWritesOfTheirPartitionBesideAReadTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataset := newRegionDataset(1000)
		generator, store := preloadMemory(t, dataset)
		load, reads := newTestLoad(4000, 2*time.Second), &regionCounter{memoryTarget: store}
		load.RegionReadTarget = reads
		partitions := make([]regionCounter, 7)
		for index := range partitions {
			partitions[index].memoryTarget = newMemoryTarget()
			load.RegionTargets = append(load.RegionTargets, &partitions[index])
		}
		startRun(t, generator, store, load).Wait()
		nameCount := 0
		for index := range partitions {
			nameCount += len(partitions[index].memoryTarget.writeCounts)
			expectInRange(t, "reads of a region in a partition", slices.Max(partitions[index].readCounts[:]), 0, 0)
			for name := range partitions[index].memoryTarget.writeCounts {
				expectInRange(t, "partition of "+name, dataset.FindPartition(name, len(partitions)), index, index)
			}
		}
		expectInRange(t, "written names", nameCount, 1000, 1000)
		expectInRange(t, "reads of the first region", reads.readCounts[0], 1, 6000)
	})
}

func TestBatchOfReadsHasARegionPerGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, newRegionDataset(8000))
		load, counter := newTestLoad(32_000, time.Second), &regionCounter{memoryTarget: store}
		load.Reads.BatchSize, load.Reads.BatchDelay, load.Reads.GroupSize = 40, 5*time.Millisecond, 20
		startRun(t, generator, counter, load).Wait()
		// Half of the 24,000 reads are in a second group, whose region differs from the first in 92% of the batches.
		expectInRange(t, "reads outside the first region of their batch", counter.mixedRequestCount, 10_000, 12_000)
	})
}

func TestStadiumMultipliesOnlyTheReadsOfItsRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, newRegionDataset(4000))
		generator.MarkAffected(func(name string) bool { return parseRegion(name)%4 == 1 })
		if region, _, err := generator.PlaceStadium(); region != 1 || err != nil {
			t.Fatalf("PlaceStadium() = %d, %v, expected region 1", region, err)
		}
		load := newTestLoad(20_000, 2*time.Second)
		load.Reads.SingleShare, load.StadiumPeriod = 1, Period{time.Second, 2 * time.Second}
		load.Phases = []Phase{{"steady", 0}, {"stadium", time.Second}}
		phases := startRun(t, generator, store, load).Wait().Phases
		for class, expected := range map[string]float64{
			report.ClassStadium: 10, report.ClassAffected: 1, report.ClassOrdinary: 1,
		} {
			ratio := float64(phases[1].GetClass(class).Reads.Count) / float64(phases[0].GetClass(class).Reads.Count)
			expectInRange(t, "factor of the reads of class "+class, ratio, 0.85*expected, 1.15*expected)
		}
	})
}

func TestReadsOfAnotherGeneratorAcceptOnlyValuesOfTheSameRun(t *testing.T) {
	for _, otherRunID := range []uint64{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			dataset := newRegionDataset(1000)
			dataset.GeneratorCount, dataset.RunID = 2, 1
			generator, store := preloadMemory(t, dataset)
			dataset.GeneratorIndex, dataset.RunID = 1, otherRunID
			preloadTarget(t, dataset, store)
			startRun(t, generator, store, newTestLoad(40_000, time.Second)).Wait()
			verdict := generator.Verify(t.Context(), store)
			if isSameRun := otherRunID == 1; verdict.IsCorrect != isSameRun ||
				strings.Contains(verdict.String(), "another generator") == isSameRun {
				t.Errorf("RunID 1 and %d: verdict = %v", otherRunID, verdict)
			}
		})
	}
}
