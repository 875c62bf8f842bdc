//go:build knownissues

package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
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
