package loadgen

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestMainJobRewritesEachDriverOnceInFourSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1250))
		load, secondCount := newTestLoad(1250, RewriteInterval), 0
		load.OnSecond = func(*report.Window) { secondCount++ }
		result := startRun(t, generator, store, load).Wait()
		for name, writeCount := range store.writeCounts {
			expectInRange(t, "writes of "+name, writeCount, 2, 2)
		}
		expectInRange(t, "reported seconds", secondCount, 4, 4)
		expectInRange(t, "reads", result.Total.Reads.Count, 3750, 3775)
		expectInRange(t, "p99", result.Total.GetWorstP99(), 1, 1.3)
		verdict := generator.Verify(t.Context(), store)
		if !verdict.IsCorrect || verdict.ReadBackCount != 1250 || verdict.CheckedHistoryCount < 128 {
			t.Errorf("verdict = %v, expected a pass with 1250 records and at least 128 histories", verdict)
		}
	})
}

func TestStallCountsFromScheduledTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		stallEnd := time.Now().Add(2 * time.Second)
		store.beforeRequest = func(string) error {
			if remaining := time.Until(stallEnd); remaining <= time.Second {
				time.Sleep(remaining)
			}
			return nil
		}
		load := newTestLoad(4000, 0)
		load.Writes.SessionCount = 1
		run := startRun(t, generator, store, load)
		for _, name := range []string{"before", "stall", "after"} {
			run.BeginPhase(name)
			time.Sleep(time.Second)
		}
		phases := run.Stop().Phases
		expectInRange(t, "p99 before", phases[0].GetWorstP99(), 0, 1)
		expectInRange(t, "writes in the stall", phases[1].Writes.Count, 999, 1001)
		expectInRange(t, "p50 in the stall", phases[1].Writes.GetQuantile(0.5), 495, 515)
		expectInRange(t, "gap in the stall", phases[1].Writes.LongestGap, 1000, 1002)
		expectInRange(t, "gap after", phases[2].Writes.LongestGap, 0.5, 2)
	})
}

func TestBatchDelayCountsAsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		load := newTestLoad(40_000, time.Second)
		load.Reads = Shape{SessionCount: 2, BatchSize: 1000, BatchDelay: 10 * time.Millisecond}
		load.Warmup = 105 * time.Millisecond
		reads := startRun(t, generator, store, load).Wait().Total.Reads
		expectInRange(t, "reads", reads.Count, 29_999, 30_001)
		expectInRange(t, "p50", reads.GetQuantile(0.5), 5.9, 6.4)
		expectInRange(t, "p99", reads.GetQuantile(0.99), 10.8, 11.4)
	})
}

func TestOverloadDropsBacklogAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		load := newTestLoad(2000, 3*time.Second)
		load.ReadsPerWrite, load.Writes.SessionCount, load.MaxBacklog = 0, 1, 100*time.Millisecond
		run := startRun(t, generator, store, load)
		time.Sleep(time.Second)
		run.SetRate(500)
		seconds := run.Wait().Seconds
		expectInRange(t, "goodput", seconds[0].GetGoodput(), 990, 1000)
		expectInRange(t, "scheduled writes", seconds[0].Writes.Count, 2000, 2000)
		expectInRange(t, "dropped writes", seconds[0].Writes.DroppedCount, 890, 910)
		expectInRange(t, "p99 in overload", float64(seconds[0].GetWorstP99()), math.Inf(1), math.Inf(1))
		expectInRange(t, "writes after overload", seconds[2].Writes.Count, 499, 501)
		expectInRange(t, "p99 after overload", seconds[2].GetWorstP99(), 1, 1.3)
	})
}

func TestClassesAreReportedSeparately(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataset := NewDataset(1000)
		dataset.HotRecordCount, dataset.LargeValueShare, dataset.MaxSizeRecordCount = 1, 0.01, 1
		generator, store := preloadMemory(t, dataset)
		isAffected := func(name string) bool { return strings.HasSuffix(name, "7") }
		generator.MarkAffected(isAffected)
		store.beforeRequest = func(name string) error {
			if isAffected(name) {
				time.Sleep(30 * time.Millisecond)
			}
			return sleepOneMillisecond(name)
		}
		load := newTestLoad(8000, time.Second)
		load.Reads.SingleShare = 1
		total := startRun(t, generator, store, load).Wait().Total
		expectInRange(t, "ordinary p99", total.GetClass("ordinary").GetWorstP99(), 1, 1.3)
		expectInRange(t, "affected p99", total.GetClass("affected").GetWorstP99(), 31, 32)
		expectInRange(t, "hot reads", total.GetClass("hot").Reads.Count, 2700, 3300)
		expectInRange(t, "hot writes", total.GetClass("hot").Writes.Count, 400, 400)
		expectInRange(t, "large writes", total.GetClass("large").Writes.Count, 22, 22)
		expectInRange(t, "large value size", len(store.values["bench/00000050"]), 16<<10, 16<<10)
		expectInRange(t, "largest value size", len(store.values["bench/00000500"]), 1<<20, 1<<20)
		if err := generator.Verify(t.Context(), store).Err(); err != nil {
			t.Error(err)
		}
	})
}

func TestVerifyRejectsFaultyStores(t *testing.T) {
	for expected, injectFault := range map[string]func(*memoryTarget){
		"stale read":    func(store *memoryTarget) { store.dropsWrites = true },
		"lost write":    func(store *memoryTarget) { delete(store.values, "bench/00000100") },
		"corrupt value": func(store *memoryTarget) { store.values["bench/00000100"][99] ^= 1 },
		"incomplete": func(store *memoryTarget) {
			store.beforeRequest = func(string) error { return quoreg.ErrUnavailable }
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			dataset, load := NewDataset(100), newTestLoad(400, time.Second)
			// Only the read-back reads record 100.
			dataset.HotRecordCount, load.HotWriterCount, load.HotReadShare = 1, 0, 0
			generator, store := preloadMemory(t, dataset)
			injectFault(store)
			startRun(t, generator, store, load).Wait()
			verdict := generator.Verify(t.Context(), store)
			if verdict.IsCorrect || !strings.Contains(verdict.String(), expected) {
				t.Errorf("verdict = %v, expected a failure with %q", verdict, expected)
			}
		})
	}
}

func TestClosedLoopKeepsReadsPerWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, store := preloadMemory(t, NewDataset(1000))
		load := newTestLoad(MaxRate, time.Second)
		load.Writes.SessionCount = 2
		total := startRun(t, generator, store, load).Wait().Total
		expectInRange(t, "writes", total.Writes.CompletedCount, 1950, 2000)
		expectInRange(t, "reads", total.Reads.CompletedCount, 5800, 6400)
		expectInRange(t, "errors", total.CountErrors(), 0, 0)
	})
}

func TestWriteTargetsDivideDriversByHash(t *testing.T) {
	for _, driverCount := range []int{2, 1000} { // With 2 drivers, some targets get none.
		synctest.Test(t, func(t *testing.T) {
			generator, store := preloadMemory(t, NewDataset(driverCount))
			load := newTestLoad(float64(driverCount), 2*time.Second)
			load.ReadsPerWrite = 0
			partitions := []*memoryTarget{newMemoryTarget(), newMemoryTarget(), newMemoryTarget(), newMemoryTarget()}
			for _, partition := range partitions {
				load.WriteTargets = append(load.WriteTargets, partition)
			}
			startRun(t, generator, store, load).Wait()
			nameCount := 0
			for index, partition := range partitions {
				nameCount += len(partition.writeCounts)
				for name, writeCount := range partition.writeCounts {
					expectInRange(t, "top hash bits of "+name, int(register.HashNameString(name)>>62), index, index)
					expectInRange(t, "writes of "+name, writeCount, 2, 3)
				}
			}
			expectInRange(t, "written names", nameCount, driverCount, driverCount)
		})
	}
}
