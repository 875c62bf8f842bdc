package storage

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// sharedDisk serves the syncs of several stores one at a time, on the clock of testing/synctest.
type sharedDisk struct {
	serviceTime time.Duration

	mutex     sync.Mutex
	idleTime  time.Time
	syncCount int
}

func (d *sharedDisk) delaySync(kind vfstest.OperationKind, _ string) error {
	if kind != vfstest.OperationSync {
		return nil
	}
	d.mutex.Lock()
	delay := max(time.Until(d.idleTime), 0) + d.serviceTime
	d.idleTime = time.Now().Add(delay)
	d.syncCount++
	d.mutex.Unlock()
	time.Sleep(delay)
	return nil
}

func (d *sharedDisk) startStore(t *testing.T, seed uint64) *harness {
	h := newVirtualClockHarness(t, seed)
	h.options.MaxSegmentBytes, h.options.CommitInterval = 0, 0
	h.restartStore()
	h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, 1)))
	h.waitForPreparedSegments()
	h.disk.SetHook(d.delaySync)
	return h
}

// sendRequests calls commit once per interval for duration, and returns the longest latency.
func (h *harness) sendRequests(
	commit func([]byte, func(error)) error, interval, duration time.Duration,
) (maxLatency time.Duration) {
	var pending sync.WaitGroup
	for range duration / interval {
		startTime := time.Now()
		pending.Add(1)
		h.requireSuccess(commit(h.makeRecord("name", 0, 100), func(error) {
			maxLatency = max(maxLatency, time.Since(startTime))
			pending.Done()
		}))
		time.Sleep(interval)
	}
	pending.Wait()
	h.requireSuccess(h.store.Err())
	return maxLatency
}

func TestStoresOnOneDiskConvergeToLargerBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One sync per request would need three times the capacity of the disk.
		const storeCount, requestInterval, duration = 30, time.Millisecond, 400 * time.Millisecond
		disk := sharedDisk{serviceTime: 100 * time.Microsecond}
		var senders sync.WaitGroup
		for index := range storeCount {
			h := disk.startStore(t, uint64(index))
			senders.Go(func() {
				time.Sleep(time.Duration(h.random.Int64N(int64(requestInterval))))
				if latency := h.sendRequests(h.store.Commit, requestInterval, duration); latency > 10*time.Millisecond {
					t.Errorf("longest latency of store %d = %v, expected at most 10ms", index, latency)
				}
			})
		}
		senders.Wait()
		if busyTime := time.Duration(disk.syncCount) * disk.serviceTime; busyTime > duration*9/10 {
			t.Errorf("disk was busy for %v of %v, expected at most 90%%", busyTime, duration)
		}
	})
}

func TestBlockedWritersDoNotWaitForThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, writeCount, roundTrip = 4, 200, 200 * time.Microsecond
		disk := sharedDisk{serviceTime: time.Millisecond}
		h := disk.startStore(t, 1)
		startTime := time.Now()
		for range writeCount {
			h.sendRequests(h.store.Commit, roundTrip/writerCount, roundTrip)
		}
		expected := (roundTrip + disk.serviceTime) * 11 / 10
		if actual := time.Since(startTime) / writeCount; actual > expected {
			t.Errorf("mean latency of %d blocking writers = %v, expected at most %v", writerCount, actual, expected)
		}

		const duration = 200 * time.Millisecond
		initialCount := h.store.Stats().CommitCount
		h.sendRequests(h.store.Commit, roundTrip, duration)
		if actual := duration / time.Duration(h.store.Stats().CommitCount-initialCount); actual < maxCommitPause*4/5 {
			t.Errorf("mean commit interval in a subsequent open loop = %v, expected about %v", actual, maxCommitPause)
		}
	})
}

func TestRandomArrivalsKeepThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, meanInterval = 2000, 2 * time.Millisecond
		disk := sharedDisk{serviceTime: 500 * time.Microsecond}
		h := disk.startStore(t, 1)
		for range requestCount {
			h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 100), func(error) {}))
			time.Sleep(time.Duration(h.random.ExpFloat64() * float64(meanInterval)))
		}
		time.Sleep(time.Second)
		if actual := h.store.Stats().CommitCount; actual > requestCount*6/10 {
			t.Errorf("%d requests took %d commits, expected at most 60%%", requestCount, actual)
		}
	})
}

func TestDeferredRequestsShareSyncsAndDelayNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := sharedDisk{serviceTime: 100 * time.Microsecond}
		h := disk.startStore(t, 1)
		latency := h.sendRequests(h.store.CommitDeferred, 3*time.Millisecond, 10*deferredCommitDelay)
		if count := h.store.Stats().CommitCount - 1; count > 10 || latency != deferredCommitDelay+disk.serviceTime {
			t.Errorf("deferred requests took %d syncs and up to %v, expected at most 10 and one delay", count, latency)
		}
		h.requireSuccess(h.store.CommitDeferred(h.makeRecord("deferred", 0, 1), func(error) {}))
		time.Sleep(deferredCommitDelay / 2)
		if latency := h.sendRequests(h.store.Commit, time.Second, time.Second); latency != disk.serviceTime {
			t.Errorf("latency behind a deferred request = %v, expected %v", latency, disk.serviceTime)
		}
	})
}

func TestBulkRequestDelaysOthersByOneSliceAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := sharedDisk{serviceTime: time.Millisecond}
		h := disk.startStore(t, 1)
		var records []byte
		for number := 0; len(records) < 3*bulkSliceBytes; number++ {
			record := h.makeRecord(formatName(number), 0, 1000)
			records, h.acknowledged[formatName(number)] = append(records, record...), record
		}
		result := make(chan error, 1)
		h.requireSuccess(h.store.CommitBulk(records, func(err error) { result <- err }))
		time.Sleep(disk.serviceTime / 2)
		startTime := time.Now()
		h.requireSuccess(h.commitRequests(h.makeRecord("small", 0, 1)))
		if latency := time.Since(startTime); latency > 2*disk.serviceTime || len(result) > 0 {
			t.Errorf("latency of a small request = %v, expected at most two syncs and before the bulk request", latency)
		}
		h.requireSuccess(<-result)
		h.disk.LosePower()
		h.restartStore()
	})
}

func TestNextSyncOverlapsCallbacksWithoutReorderingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := sharedDisk{serviceTime: time.Millisecond}
		h := disk.startStore(t, 1)
		resume := make(chan struct{})
		h.requireSuccess(h.store.Commit(h.makeRecord("first", 0, 1), func(error) { <-resume }))
		synctest.Wait()
		h.requireSuccess(h.store.Commit(h.makeRecord("second", 0, efficientBatchBytes), func(error) {}))
		time.Sleep(time.Second)
		if sequence := h.store.CommitSequence(); sequence != 3 || h.readAllRecords()["second"] != nil {
			t.Errorf(
				"CommitSequence() during the first callback = %d, expected 3 and the last batch unmerged",
				sequence,
			)
		}
		close(resume)
		if synctest.Wait(); h.readAllRecords()["second"] == nil {
			t.Error("second batch is unmerged after the first callback")
		}
	})
}

func TestMembersOnASaturatedDiskCommitInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount, cycleCount = 5, 3
		runtime, commitCounts := testkit.VirtualClockRuntime{}, map[time.Duration]int{}
		for phase := range uint64(memberCount) {
			var pacer commitPacer
			pacer.initialize(&Options{NodesPerDisk: 40})
			pacer.phase.Store(phase)
			written := writtenBatch{commitBatch: new(commitBatch), syncDuration: 3 * time.Millisecond}
			var startTime time.Duration
			for range 4 * pauseSampleCount {
				startTime, _ = pacer.scheduleCommit(runtime, written)
			}
			commitCounts[(startTime-runtime.Now()-1)/platform.CyclePeriod]++
		}
		for cycle := range time.Duration(cycleCount) {
			if actual := commitCounts[cycle] + commitCounts[(cycle+1)%cycleCount]; actual < 3 || actual > 4 {
				t.Errorf("%d members commit in cycle %d and the next, expected 3 or 4", actual, cycle)
			}
		}
	})
}
