package storage

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// closeAsPreviousRelease leaves only the files that release 0.3.0 has. That uses up its reserve on a full volume.
func (h *harness) closeAsPreviousRelease(hasReserve bool) {
	synctest.Wait()
	h.closeStore()
	for _, path := range h.disk.ListPaths() {
		if path == commitMarkerPath || (path == "/data/reserve" && !hasReserve) ||
			strings.HasSuffix(path, temporarySuffix) {
			h.requireSuccess(h.disk.RemoveFile(path))
		}
	}
}

// startPreviousDirectory returns a store on a large volume, with a recyclable file if roundCount fills some segments.
func startPreviousDirectory(t *testing.T, roundCount int) *harness {
	h := newVirtualClockHarness(t, 1)
	h.options.MinSegmentBytes, h.options.MaxSegmentBytes = 128<<10, 128<<10
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte("first")))
	for range roundCount {
		h.requireSuccess(h.writeNames(20, 0, 1000))
	}
	return h
}

// restartAsNode restarts the store and replaces its metadata, as every start of a node does.
func (h *harness) restartAsNode() {
	h.Helper()
	h.restartStore()
	defer time.AfterFunc(time.Minute, h.store.StopRetries).Stop()
	h.requireSuccess(h.store.SetMetadata([]byte("restarted")))
}

func TestF188DirectoryOfThePreviousReleaseWorksOnAFullVolume(t *testing.T) {
	for name, testCase := range map[string]struct {
		roundCount, freeBytes int
		hasReserve            bool
	}{
		"reserve": {1, 0, true}, "no free block": {1, 0, false}, "one free block": {1, vfs.BlockBytes, false},
		"recyclable file": {30, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := startPreviousDirectory(t, testCase.roundCount)
				h.closeAsPreviousRelease(testCase.hasReserve)
				h.disk.SetCapacity(h.disk.UsedBytes() + int64(testCase.freeBytes))
				for range 2 {
					h.restartAsNode()
					for range 50 {
						h.takeFreeSpace()
						h.requireSuccess(h.commitWithTimeout(h.makeRequest(20, 1000)))
					}
					h.disk.LosePower()
				}
				h.restartAsNode()
				h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(0), register.FlagTombstone, 0)))
			})
		})
	}
}

func TestF188PowerLossWhileASegmentIsShrunkIsNoDamage(t *testing.T) {
	for operationCount, isComplete := 0, false; !isComplete; operationCount++ {
		synctest.Test(t, func(t *testing.T) {
			h := startPreviousDirectory(t, 1)
			h.closeAsPreviousRelease(false)
			h.takeFreeSpace()
			h.runAfterOperations(operationCount, sync.OnceFunc(h.disk.LosePower))
			isComplete = h.openStore() == nil
			h.disk.SetHook(nil)
			h.disk.LosePower()
			h.restartAsNode()
			for range 25 { // These reach the end of every file.
				h.takeFreeSpace()
				h.requireSuccess(h.commitWithTimeout(h.makeRequest(20, 1000)))
			}
		})
	}
}

func TestF188SegmentWithATornBatchStaysListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := startPreviousDirectory(t, 1)
		h.closeAsPreviousRelease(false)
		last := h.store.maintainer.listed[len(h.store.maintainer.listed)-1]
		buffer := append(vfs.NewAlignedBuffer(vfs.BlockBytes)[:batchHeaderBytes], h.makeRecord("torn", 0, 1000)...)
		torn := last.encodeBatch(buffer, h.store.CommitSequence()+1)
		clear(torn[vfs.BlockBytes/8:])
		file, err := h.disk.Mount().Open("/data/" + last.fileName())
		h.requireSuccess(errors.Join(err, file.WriteDurably(torn, segmentHeaderBytes)))
		h.takeFreeSpace()
		for range 2 {
			h.requireSuccess(h.openStore())
			h.requireSuccess(h.store.Damage())
		}
		if !slices.ContainsFunc(h.store.prepared, func(s *segment) bool { return s.generation == last.generation }) {
			t.Errorf("segment %d is not listed", last.generation)
		}
	})
}
