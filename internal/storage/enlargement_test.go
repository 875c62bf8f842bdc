package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// runAfterOperations calls action before every file operation but the first operationCount. It also delays the
// maintainer, so that the committer always runs ahead of it.
func (h *harness) runAfterOperations(operationCount int, action func()) {
	var mutex sync.Mutex
	h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
		if kind == vfstest.OperationStat && path == manifestPath {
			time.Sleep(time.Millisecond)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if operationCount--; operationCount < 0 {
			action()
		}
		return nil
	})
}

// keepVolumeFull lets another program take each free block before the store can, after operationCount operations.
func (h *harness) keepVolumeFull(operationCount int) {
	h.runAfterOperations(operationCount, func() { h.disk.SetCapacity(h.disk.UsedBytes()) })
}

// enlargementCase describes a store with small values that receives one above the size of its files.
type enlargementCase struct {
	volumeBytes, maxDiskBytes  int64
	nameCount, largeValueBytes int
}

const smallValueBytes = 10_000

// run passes a store with the small values to test.
func (c enlargementCase) run(t *testing.T, test func(*harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes, h.options.MaxDiskBytes = 0, c.maxDiskBytes
		h.disk.SetCapacity(c.volumeBytes)
		h.restartStore()
		h.requireSuccess(h.store.SetMetadata([]byte("first")))
		h.requireSuccess(h.store.SetMetadata([]byte("second")))
		c.overwriteSmallValues(h, 1)
		time.Sleep(2 * volumePollInterval)
		test(h)
	})
}

func (c enlargementCase) overwriteSmallValues(h *harness, roundCount int) {
	for number := range roundCount * c.nameCount {
		h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(number%c.nameCount), 0, smallValueBytes)))
	}
}

func (c enlargementCase) commitLargeValue(h *harness) error {
	return h.commitWithTimeout(h.makeRecord("large", 0, c.largeValueBytes))
}

// checkProgress overwrites more than the files hold, restarts and deletes.
func (c enlargementCase) checkProgress(h *harness) {
	c.overwriteSmallValues(h, 1+int(h.disk.UsedBytes())/(c.nameCount*smallValueBytes))
	h.disk.LosePower()
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte("restarted")))
	h.requireSuccess(h.commitWithTimeout(h.makeRecord("large", register.FlagTombstone, 0)))
}

func TestF181StoreContinuesOnAFullVolumeAfterALargeValue(t *testing.T) {
	for name, testCase := range map[string]enlargementCase{
		"files are extended":    {16 << 20, 0, 200, 300_000},
		"files are replaced":    {8 << 20, 0, 200, 500_000},
		"small disk limit F106": {1 << 40, 8 << 20, 200, 500_000},
	} {
		t.Run(name, func(t *testing.T) {
			testCase.run(t, func(h *harness) {
				h.requireSuccess(testCase.commitLargeValue(h))
				h.keepVolumeFull(0)
				testCase.checkProgress(h)
			})
		})
	}
}

var interruptedCase = enlargementCase{2 << 20, 0, 50, 120_000}

func TestF181VolumeThatFillsDuringTheEnlargementRefusesOnlyTheLargeValue(t *testing.T) {
	var results []error
	for operationCount := 1; operationCount < 5000; operationCount *= 2 {
		interruptedCase.run(t, func(h *harness) {
			h.keepVolumeFull(operationCount)
			err := interruptedCase.commitLargeValue(h)
			if results = append(results, err); !errors.Is(err, register.ErrNoSpace) {
				h.requireSuccess(err)
			}
			h.keepVolumeFull(0)
			interruptedCase.checkProgress(h)
		})
	}
	if results[0] == nil || results[len(results)-1] != nil {
		t.Errorf("results = %v, expected ErrNoSpace first and nil last", results)
	}
}

func TestF181PowerLossDuringTheEnlargementLosesNothing(t *testing.T) {
	for operationCount, isComplete := 0, false; !isComplete; operationCount += 1 + operationCount/8 {
		interruptedCase.run(t, func(h *harness) {
			h.runAfterOperations(operationCount, sync.OnceFunc(h.disk.LosePower))
			isComplete = interruptedCase.commitLargeValue(h) == nil
			h.disk.SetHook(nil)
			h.restartStore()
			h.requireSuccess(interruptedCase.commitLargeValue(h))
		})
	}
}

func TestF181EnlargementUsesTheSpaceOfGarbage(t *testing.T) {
	interruptedCase.run(t, func(h *harness) {
		for number := range interruptedCase.nameCount / 2 {
			h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(number), 0, 1)))
		}
		synctest.Wait()
		h.disk.SetCapacity(h.disk.UsedBytes() + 3*int64(interruptedCase.largeValueBytes))
		h.requireSuccess(interruptedCase.commitLargeValue(h))
		h.restartStore()
	})
}

// The batch of the large value fills its last block, and its mark adds 8 bytes.
func TestF181FilesHoldTheLargestRecordWithAMark(t *testing.T) {
	const valueBytes = 30*vfs.BlockBytes - batchHeaderBytes - register.RecordHeaderBytes - len("large")
	testCase := enlargementCase{2 << 20, 0, 20, valueBytes}
	testCase.run(t, func(h *harness) {
		h.requireSuccess(testCase.commitLargeValue(h))
		h.keepVolumeFull(0)
		marked := h.acknowledged["large"].WithMark(h.counter + 1)
		h.requireSuccess(h.commitWithTimeout(marked))
		h.acknowledged["large"] = marked
		testCase.checkProgress(h)
	})
}

// The store has only large files and no large record, so its maintainer creates a small one while the value waits.
func TestF181SmallFileCreatedMeanwhileRefusesNoLargeValue(t *testing.T) {
	for range 20 { // The order of the two tasks varies.
		synctest.Test(t, func(t *testing.T) {
			h := newVirtualClockHarness(t, 1)
			h.options.MinSegmentBytes, h.options.MaxSegmentBytes = 128<<10, 128<<10
			h.restartStore()
			h.requireSuccess(h.writeNames(120, 0, 1000))
			synctest.Wait()
			h.options.MaxSegmentBytes, h.options.MaxDiskBytes = 32<<10, 64<<20
			h.runAfterOperations(0, func() {})
			h.restartStore()
			h.requireSuccess(h.commitWithTimeout(h.makeRecord("large", 0, 120_000)))
		})
	}
}

func TestF181AbortedEnlargementKeepsTheSpareFiles(t *testing.T) {
	for operationCount := 1; operationCount < 200; operationCount *= 2 {
		interruptedCase.run(t, func(h *harness) {
			initial := h.store.getUsage()
			h.keepVolumeFull(operationCount)
			if err := interruptedCase.commitLargeValue(h); !errors.Is(err, register.ErrNoSpace) {
				h.requireSuccess(err)
			}
			if actual, expected := h.store.Stats().DiskBytes, initial.computeTargetDiskBytes(); actual < expected {
				h.Errorf("operationCount=%d: DiskBytes = %d, expected at least %d", operationCount, actual, expected)
			}
		})
	}
}

func TestF181ValueIsStoredWithTheLeastFreeSpaceThatReservesIt(t *testing.T) {
	for nameCount := 14; nameCount < 60; nameCount += 2 {
		for _, largeValueBytes := range []int{180_000, 520_000} {
			testCase := enlargementCase{2 << 20, 0, nameCount, largeValueBytes}
			testCase.run(t, func(h *harness) {
				h.overwriteRandomNames(nameCount, 2*nameCount)
				testCase.reserveWithLeastFreeSpace(h)
				if err := testCase.commitLargeValue(h); err != nil {
					h.Errorf("%+v: the value was reserved, and its commit failed: %v", testCase, err)
				}
			})
		}
	}
}

// reserveWithLeastFreeSpace raises the free space until the store reserves the large value.
func (c enlargementCase) reserveWithLeastFreeSpace(h *harness) {
	synctest.Wait()
	for freeBytes := reserveFileBytes; freeBytes < 6*c.largeValueBytes; freeBytes += 4 * vfs.BlockBytes {
		h.disk.SetCapacity(h.disk.UsedBytes() + int64(freeBytes))
		time.Sleep(2 * volumePollInterval)
		if h.store.ReserveGrowth(int64(c.largeValueBytes)) {
			return
		}
	}
	h.Fatalf("%+v: ReserveGrowth() = false with the free space of 6 values, expected true", c)
}

func (h *harness) overwriteRandomNames(nameCount, overwriteCount int) {
	for range overwriteCount {
		h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(h.random.IntN(nameCount)), 0, smallValueBytes)))
	}
}

// A member with the same volume and less garbage accepts the value, so a recovery has to store it.
func TestF181EnlargementStartsWithoutTheFreeSpaceOfAFile(t *testing.T) {
	testCase := enlargementCase{4 << 20, 0, 80, 150_000}
	testCase.run(t, func(h *harness) {
		h.overwriteRandomNames(testCase.nameCount, 3*testCase.nameCount)
		synctest.Wait()
		h.disk.SetCapacity(h.disk.UsedBytes() + int64(testCase.largeValueBytes))
		h.requireSuccess(testCase.commitLargeValue(h))
		h.keepVolumeFull(0)
		testCase.checkProgress(h)
	})
}

// unallocatableFileSystem reports free space, but allocates no file above maxFileBytes.
type unallocatableFileSystem struct {
	vfs.FileSystem
	maxFileBytes *atomic.Int64
}

type unallocatableFile struct {
	vfs.File
	maxFileBytes *atomic.Int64
}

func (s unallocatableFileSystem) Open(path string) (vfs.File, error) {
	file, err := s.FileSystem.Open(path)
	return unallocatableFile{file, s.maxFileBytes}, err
}

func (s unallocatableFileSystem) Create(path string) (vfs.File, error) {
	file, err := s.FileSystem.Create(path)
	return unallocatableFile{file, s.maxFileBytes}, err
}

func (f unallocatableFile) Allocate(fileBytes int64) error {
	if fileBytes > f.maxFileBytes.Load() {
		return syscall.ENOSPC
	}
	return f.File.Allocate(fileBytes)
}

func TestF181FailedEnlargementIsRepeatedAfterABackoff(t *testing.T) {
	testCase := enlargementCase{1 << 40, 2 << 20, 20, 200_000}
	testCase.run(t, func(h *harness) {
		var maxFileBytes atomic.Int64
		maxFileBytes.Store(int64(testCase.largeValueBytes))
		h.options.FileSystem = unallocatableFileSystem{h.disk.Mount(), &maxFileBytes}
		h.restartStore()
		const duration, maxAttemptCount = time.Minute, 7
		attemptCount := 0
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second) {
			previousSequence := h.store.CommitSequence()
			if err := testCase.commitLargeValue(h); !errors.Is(err, register.ErrNoSpace) {
				h.Fatalf("commit of the large value = %v, expected ErrNoSpace", err)
			}
			if h.store.CommitSequence() > previousSequence {
				attemptCount++
			}
		}
		if attemptCount > maxAttemptCount {
			h.Errorf("%d refusals compacted the log, expected at most %d", attemptCount, maxAttemptCount)
		}
		maxFileBytes.Store(unlimitedBytes)
		time.Sleep(maxEnlargementDelay)
		h.requireSuccess(testCase.commitLargeValue(h))
	})
}
