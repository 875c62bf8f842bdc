package storage

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// sharedDisk serves the syncs of several stores one at a time, on the clock of testing/synctest.
type sharedDisk struct {
	serviceTime time.Duration
	storeCount  int
	// delaysMarker gives the sync of the commit marker its serviceTime too. Otherwise it takes no time.
	delaysMarker bool

	mutex      sync.Mutex
	idleTime   time.Time
	syncCount  int
	totalDelay time.Duration
}

// runWithBothDisks runs test without and with the cost of the commit marker. The former checks the pacing alone.
func runWithBothDisks(t *testing.T, serviceTime time.Duration, test func(t *testing.T, disk *sharedDisk)) {
	for _, delaysMarker := range []bool{false, true} {
		t.Run(fmt.Sprint("delaysMarker=", delaysMarker), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				test(t, &sharedDisk{serviceTime: serviceTime, delaysMarker: delaysMarker})
			})
		})
	}
}

// getCommitTime returns the duration of a commit on the idle disk.
func (d *sharedDisk) getCommitTime() time.Duration {
	if d.delaysMarker {
		return syncsPerCommit * d.serviceTime
	}
	return d.serviceTime
}

func (d *sharedDisk) delaysOperation(kind vfstest.OperationKind, path string) bool {
	return kind == vfstest.OperationSync && (d.delaysMarker || path != commitMarkerPath)
}

func (d *sharedDisk) delaySync(kind vfstest.OperationKind, path string) error {
	if !d.delaysOperation(kind, path) {
		return nil
	}
	d.mutex.Lock()
	delay := max(time.Until(d.idleTime), 0) + d.serviceTime
	d.idleTime = time.Now().Add(delay)
	d.syncCount++
	d.totalDelay += delay
	d.mutex.Unlock()
	time.Sleep(delay)
	return nil
}

func (d *sharedDisk) startStore(t *testing.T, seed uint64) *harness {
	h := newVirtualClockHarness(t, seed)
	h.options.MaxSegmentBytes, h.options.CommitInterval = 0, 0
	h.options.NodesPerDisk = d.storeCount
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

const sharingStoreCount = 30

// requireLowLatencyUnderOverload runs sharingStoreCount stores. One sync per request would need three times the
// capacity of a disk with a serviceTime of 100 µs.
func (d *sharedDisk) requireLowLatencyUnderOverload(t *testing.T) {
	const requestInterval, duration = time.Millisecond, 400 * time.Millisecond
	limit := 10 * time.Millisecond
	if d.delaysMarker { // With 60 syncs in a round, a request that waits for two commits needs 12 ms without any pause.
		limit = 15 * time.Millisecond
	}
	var senders sync.WaitGroup
	for index := range sharingStoreCount {
		h := d.startStore(t, uint64(index))
		senders.Go(func() {
			time.Sleep(time.Duration(h.random.Int64N(int64(requestInterval))))
			if latency := h.sendRequests(h.store.Commit, requestInterval, duration); latency > limit {
				t.Errorf("longest latency of store %d = %v, expected at most %v", index, latency, limit)
			}
		})
	}
	senders.Wait()
}

func TestStoresOnOneDiskConvergeToLargerBatches(t *testing.T) {
	runWithBothDisks(t, 100*time.Microsecond, func(t *testing.T, disk *sharedDisk) {
		disk.storeCount = sharingStoreCount
		disk.requireLowLatencyUnderOverload(t)
		// Without pauses, each sync would wait for those of all other stores.
		limit := sharingStoreCount * disk.serviceTime / 3
		if actual := disk.totalDelay / time.Duration(disk.syncCount); actual > limit {
			t.Errorf("mean duration of a sync = %v, expected at most %v", actual, limit)
		}
	})
}

// Nodes that no common supervisor has started have no NodesPerDisk.
func TestStoresThatShareADiskUnknowinglyKeepALowLatency(t *testing.T) {
	runWithBothDisks(t, 100*time.Microsecond, func(t *testing.T, disk *sharedDisk) {
		disk.requireLowLatencyUnderOverload(t)
	})
}

func TestSlowDiskWithoutAQueueCausesNoPause(t *testing.T) {
	runWithBothDisks(t, 2*time.Millisecond, func(t *testing.T, disk *sharedDisk) {
		h := disk.startStore(t, 1)
		h.sendRequests(h.store.Commit, 100*time.Millisecond, 40*time.Second) // The baseline of the undelayed start expires.
		initialCount := disk.syncCount
		h.sendRequests(h.store.Commit, 200*time.Microsecond, time.Second)
		disk.mutex.Lock()
		defer disk.mutex.Unlock()
		if actual := time.Duration(disk.syncCount-initialCount) * disk.serviceTime; actual < time.Second {
			t.Errorf("the disk was busy for %v while requests waited for 1s, expected no idle time", actual)
		}
	})
}

func TestDeferredRequestsShareSyncsAndDelayNoOtherRequest(t *testing.T) {
	runWithBothDisks(t, 100*time.Microsecond, func(t *testing.T, disk *sharedDisk) {
		h := disk.startStore(t, 1)
		latency := h.sendRequests(h.store.CommitDeferred, 3*time.Millisecond, 10*deferredCommitDelay)
		if count := h.store.Stats().CommitCount - 1; count > 10 || latency != deferredCommitDelay+disk.getCommitTime() {
			t.Errorf("deferred requests took %d syncs and up to %v, expected at most 10 and one delay", count, latency)
		}
		h.requireSuccess(h.store.CommitDeferred(h.makeRecord("deferred", 0, 1), func(error) {}))
		time.Sleep(deferredCommitDelay / 2)
		if latency := h.sendRequests(h.store.Commit, time.Second, time.Second); latency != disk.getCommitTime() {
			t.Errorf("latency behind a deferred request = %v, expected %v", latency, disk.getCommitTime())
		}
	})
}

func TestBulkRequestDelaysOthersByOneSliceAtMost(t *testing.T) {
	runWithBothDisks(t, time.Millisecond, func(t *testing.T, disk *sharedDisk) {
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
		if latency := time.Since(startTime); latency > 2*disk.getCommitTime() || len(result) > 0 {
			t.Errorf("latency of a small request = %v, expected at most 2 commits and before the bulk request", latency)
		}
		h.requireSuccess(<-result)
		h.disk.LosePower()
		h.restartStore()
	})
}

func TestNextSyncOverlapsCallbacksWithoutReorderingThem(t *testing.T) {
	runWithBothDisks(t, time.Millisecond, func(t *testing.T, disk *sharedDisk) {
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
