//go:build knownissues

package storage

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// The files are oversized for the remaining free space, so the store closes them early and replaces them.
func TestF106VolumeThatFillsWhileFilesAreReplacedBlocksNoCommit(t *testing.T) {
	for operationCount := 100; operationCount < 180; operationCount += 5 {
		testCase := enlargementCase{volumeBytes: 16 << 20, nameCount: 60}
		testCase.run(t, func(h *harness) {
			h.disk.SetCapacity(h.disk.UsedBytes() + 2<<20)
			h.keepVolumeFull(operationCount)
			time.Sleep(volumePollInterval)
			for testCase.nameCount > 25 {
				testCase.nameCount--
				tombstone := h.makeRecord(formatName(testCase.nameCount), register.FlagTombstone, 0)
				h.requireSuccess(h.commitWithTimeout(tombstone))
			}
			h.keepVolumeFull(0)
			testCase.checkProgress(h)
		})
	}
}

// The volume fills when a new store has its first file, in which it cannot compact.
func TestF106VolumeThatFillsDuringTheFirstStartBlocksNoOverwrite(t *testing.T) {
	for operationCount := 36; operationCount < 60; operationCount += 3 {
		synctest.Test(t, func(t *testing.T) {
			h := newVirtualClockHarness(t, 1)
			h.options.MaxSegmentBytes = 0
			h.requireSuccess(h.openStore())
			h.requireSuccess(h.store.SetMetadata([]byte("first")))
			h.keepVolumeFull(operationCount)
			h.store.Start()
			enlargementCase{nameCount: 10}.overwriteSmallValues(h, 30)
		})
	}
}

// The first stores take more than their shares of the free space.
func TestF99SeparateNodesStoreTheLargeValueThatTheyReserve(t *testing.T) {
	for freeBytes := int64(12 << 20); freeBytes <= 24<<20; freeBytes += 1 << 20 {
		checkReservedValueOnSharedVolume(t, freeBytes)
	}
}

// runOnNearlyEmptyStores passes test stores that have reserved a value of about a third of their volume.
func runOnNearlyEmptyStores(t *testing.T, test func(*harness, enlargementCase)) {
	for nameCount := 1; nameCount <= 3; nameCount++ {
		for roundCount := range 12 {
			testCase := enlargementCase{3 << 20, 0, nameCount, 780_000}
			testCase.run(t, func(h *harness) {
				testCase.overwriteSmallValues(h, roundCount)
				testCase.reserveWithLeastFreeSpace(h)
				test(h, testCase)
			})
		}
	}
}

func TestF181NearlyEmptyStoreOnATinyVolumeStoresTheValueThatItReserves(t *testing.T) {
	runOnNearlyEmptyStores(t, func(h *harness, testCase enlargementCase) {
		h.requireSuccess(testCase.commitLargeValue(h))
	})
}

func TestF181ValueAboveAFifthOfTheVolumeBlocksNoOverwrite(t *testing.T) {
	runOnNearlyEmptyStores(t, func(h *harness, testCase enlargementCase) {
		for round := 0; round < 3 && testCase.commitLargeValue(h) == nil; round++ {
			h.overwriteRandomNames(testCase.nameCount, 80)
		}
	})
}

// quotaFileSystem turns the capacity of a disk into a user's quota, which its free space does not show.
type quotaFileSystem struct{ vfs.FileSystem }

type quotaFile struct{ vfs.File }

func (quotaFileSystem) FreeBytes(string) (int64, error) { return 1 << 40, nil }

func (s quotaFileSystem) Create(path string) (vfs.File, error) {
	file, err := s.FileSystem.Create(path)
	return quotaFile{file}, err
}

func (f quotaFile) Allocate(fileBytes int64) error {
	if err := f.File.Allocate(fileBytes); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return syscall.EDQUOT
}

// runUpToQuota passes test stores that have added values until they refused one, and that refusal if it followed a
// reservation.
func runUpToQuota(t *testing.T, test func(h *harness, nameCount int, refusal error)) {
	for quotaMebibytes := int64(20); quotaMebibytes <= 30; quotaMebibytes++ {
		synctest.Test(t, func(t *testing.T) {
			h := newVirtualClockHarness(t, 1)
			h.options.MaxSegmentBytes, h.options.FileSystem = 0, quotaFileSystem{h.disk.Mount()}
			h.disk.SetCapacity(quotaMebibytes << 20)
			h.restartStore()
			var refusal error
			for refusal == nil && !h.store.IsNearLimit() && h.store.ReserveGrowth(quotaValueBytes) {
				refusal = h.commitWithTimeout(h.makeRecord(formatName(len(h.acknowledged)), 0, quotaValueBytes))
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(3 * volumePollInterval)
			test(h, len(h.acknowledged), refusal)
		})
	}
}

const quotaValueBytes = 300_000

func TestF205StoreUnderAQuotaStoresWhatItReserves(t *testing.T) {
	runUpToQuota(t, func(h *harness, _ int, refusal error) { h.requireSuccess(refusal) })
}

func TestF205OverwritesContinueAtAQuotaAfterARestart(t *testing.T) {
	runUpToQuota(t, func(h *harness, nameCount int, _ error) {
		for number := range 60 {
			if number%20 == 10 {
				h.restartStore()
			}
			record := h.makeRecord(formatName(h.random.IntN(nameCount)), 0, quotaValueBytes)
			h.requireSuccess(h.commitWithTimeout(record))
			time.Sleep(volumePollInterval / 5)
		}
	})
}
