package storage

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// F37: a shortage begins at every file operation in turn, and lasts for several retries.
func TestF37ShortageAtEveryFileOperationIsTemporary(t *testing.T) {
	for errno, kinds := range map[syscall.Errno]map[vfstest.OperationKind]bool{
		syscall.EMFILE: {vfstest.OperationCreate: true, vfstest.OperationOpen: true, vfstest.OperationSyncDirectory: true},
		syscall.ENOSPC: {
			vfstest.OperationCreate: true, vfstest.OperationRename: true,
			vfstest.OperationWrite: true, vfstest.OperationSync: true,
		},
	} {
		for firstIndex := range int64(60) {
			synctest.Test(t, func(t *testing.T) {
				h := newVirtualClockHarness(t, uint64(firstIndex))
				h.requireSuccess(h.openStore())
				var operationCount atomic.Int64
				h.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
					if kinds[kind] && uint64(operationCount.Add(1)-firstIndex-1) < 3 {
						return errno
					}
					return nil
				})
				h.store.Start()
				for range workloadStepCount {
					h.requireSuccess(h.commitRequests(h.makeRandomRecord(), h.makeRandomRecord()))
					h.requireSuccess(h.store.SetMetadata([]byte("identity")))
				}
				time.Sleep(time.Second)
				h.requireSuccess(errors.Join(h.store.Err(), h.store.Shortage()))
				if operationCount.Load() < firstIndex+3 {
					t.Fatalf(
						"%v: operation count = %d, expected at least %d",
						errno,
						operationCount.Load(),
						firstIndex+3,
					)
				}
				h.disk.LosePower()
				h.restartStore()
			})
		}
	}
}

func TestF39ShortageIsReportedAndDoesNotBlockClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.requireSuccess(h.openStore())
		h.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
			if kind == vfstest.OperationCreate {
				return syscall.EMFILE
			}
			return nil
		})
		h.store.Start()
		var result error
		h.requireSuccess(h.store.Commit(h.makeRandomRecord(), func(err error) { result = err }))
		time.Sleep(time.Hour)
		if shortage := h.store.Shortage(); !errors.Is(shortage, syscall.EMFILE) || h.store.Err() != nil {
			t.Errorf("Shortage() = %v and Err() = %v, expected EMFILE and nil", shortage, h.store.Err())
		}
		if err := h.store.Close(); !errors.Is(err, syscall.EMFILE) || !errors.Is(result, syscall.EMFILE) {
			t.Errorf("Close() = %v and the commit ended with %v, expected EMFILE", err, result)
		}
	})
}

func TestF200SlowDiskIsReportedUntilItRecovers(t *testing.T) {
	for name, writeInterval := range map[string]time.Duration{"continuous": time.Second, "rare": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const sampleInterval = 100 * time.Millisecond
				h := newVirtualClockHarness(t, 1)
				h.restartStore()
				synctest.Wait()
				h.delaySyncs(commitStallThreshold * 4 / 5)
				h.requireSuccess(h.commitWithTimeout(h.makeRecord("name", 0, 100)))
				for elapsed := sampleInterval; elapsed < 2*time.Minute; elapsed += sampleInterval {
					time.Sleep(sampleInterval)
					if h.store.Shortage() == nil {
						t.Fatalf("Shortage() = nil after %v, expected the slow commit", elapsed)
					}
					if elapsed%writeInterval == 0 {
						h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 100), func(error) {}))
					}
				}
				h.disk.SetHook(nil)
				time.Sleep(2 * commitStallThreshold)
				h.requireSuccess(h.store.Shortage())
				h.disk.LosePower()
				h.restartStore()
			})
		})
	}
}

func (h *harness) delaySyncs(delay time.Duration) {
	h.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
		if kind == vfstest.OperationSync {
			time.Sleep(delay)
		}
		return nil
	})
}

// A commit takes 1.5 s, so only a request that waits for an earlier one exceeds the timeout.
func TestF200ConsecutiveCommitsAboveTheTimeoutAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeInterval = 100 * time.Millisecond
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes = 0
		h.restartStore()
		synctest.Wait()
		h.delaySyncs(commitStallThreshold * 3 / 8)
		for range 5 {
			h.requireSuccess(h.commitWithTimeout(h.makeRecord("name", 0, 100)))
			time.Sleep(writeInterval)
			h.requireSuccess(h.store.Shortage())
		}
		for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += writeInterval {
			h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 100), func(error) {}))
			time.Sleep(writeInterval)
			if elapsed > 2*commitStallThreshold && h.store.Shortage() == nil {
				t.Fatalf("Shortage() = nil after %v, expected the slow commits", elapsed)
			}
		}
		time.Sleep(3 * commitStallThreshold)
		h.requireSuccess(h.store.Shortage())
	})
}
