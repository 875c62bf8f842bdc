package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// A record with a value of blockValueBytes fills most of a block. A segment of the harness holds 7 such batches.
const (
	blockValueBytes  = 3900
	coldSegmentCount = 4
	coldRecordCount  = 7 * coldSegmentCount
)

// writeBlocks commits count records, each in its own batch, and lets the maintainer finish after each.
func (h *harness) writeBlocks(count int, getName func(index int) string) {
	h.Helper()
	for index := range count {
		h.requireSuccess(h.commitRequests(h.makeRecord(getName(index), 0, blockValueBytes)))
		synctest.Wait()
	}
}

func getColdName(index int) string { return fmt.Sprint("cold/", index) }

func getHotName(int) string { return "hot" }

// runWithColdSegments calls test with a store whose first coldSegmentCount segments have no garbage.
func runWithColdSegments(t *testing.T, seed uint64, test func(h *harness)) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, seed)
		h.restartStore()
		h.writeBlocks(coldRecordCount, getColdName)
		test(h)
	})
}

func (h *harness) readManifest() manifest {
	reader := fileReader{directory: &dataDirectory{fileSystem: h.disk.Mount(), path: h.options.Directory}}
	loaded, _, err := reader.readManifest()
	h.requireSuccess(err)
	return loaded
}

// countColdSegments counts the segments of runWithColdSegments that the manifest lists.
func (h *harness) countColdSegments() int {
	return slices.IndexFunc(h.readManifest().segments, func(listed segmentDescriptor) bool {
		return listed.generation > coldSegmentCount
	})
}

func (h *harness) dropName(name string) {
	hash := register.Hasher{}.HashNameString(name)
	if droppedCount := h.store.Table().DropRange(register.HashRange{First: hash, Last: hash}, 1); droppedCount != 1 {
		h.Errorf("DropRange of name=%q dropped %d records, expected 1", name, droppedCount)
	}
	delete(h.acknowledged, name)
}

func TestCompactionDoesNotCopySegmentsWithoutGarbage(t *testing.T) {
	for name, getName := range map[string]func(*harness, int) string{
		"dead segments": func(_ *harness, index int) string { return fmt.Sprint("hot/", index%10) },
		// No segment is nearly dead, so the files reach the threshold.
		"sparse segments": func(h *harness, index int) string {
			if index%7 == 0 {
				return fmt.Sprint("warm/", index/7%40)
			}
			return "hot"
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithColdSegments(t, 1, func(h *harness) {
				for range 3 {
					h.writeBlocks(500, func(index int) string { return getName(h, index) })
					limit := h.store.Table().Stats().RecordBytes*5/2 + 9*h.options.MaxSegmentBytes
					if actual := h.disk.UsedBytes(); actual > limit {
						h.Errorf("the files use %d bytes, expected at most %d", actual, limit)
					}
					h.disk.LosePower()
					h.restartStore()
				}
				if actual := h.countColdSegments(); actual != coldSegmentCount {
					h.Errorf("%d segments without garbage remain, expected %d", actual, coldSegmentCount)
				}
			})
		})
	}
}

// R18.
func TestDamageToAnyBatchBeforeAGapIsDetected(t *testing.T) {
	runWithColdSegments(t, 1, func(h *harness) {
		h.writeBlocks(35, getHotName)
		h.writeBlocks(14, func(index int) string { return getColdName(coldRecordCount + index) })
		h.writeBlocks(35, getHotName)
		h.disk.LosePower()
		loaded, intact := h.readManifest(), h.disk.TakeSnapshot()
		if len(loaded.gaps) != 2 {
			h.Fatalf("the manifest has the gaps %+v, expected 2", loaded.gaps)
		}
		for _, damaged := range loaded.segments[:loaded.gaps[1].segmentIndex+1] {
			for blockIndex := range uint64(7) {
				h.disk.Rollback(intact)
				h.requireSuccess(flipBit("/data/"+damaged.fileName(), 1+blockIndex, 1000)(h, nil))
				h.requireSuccess(h.openStore())
				if h.store.Damage() == nil || h.countLostRecords() != 1 {
					h.Fatalf("batch %d of %s is corrupt: Damage() = %v with %d lost records, expected evidence and 1",
						blockIndex, damaged.fileName(), h.store.Damage(), h.countLostRecords())
				}
				h.closeStore()
			}
		}
		h.requireSuccess(h.openStore())
		h.acknowledged = h.readAllRecords()
		h.requireSuccess(h.repairDirectory())
		h.restartStore()
	})
}

// R22: the first fault visits every file operation of a process whose compaction leaves gaps.
func TestFaultAtEveryFileOperationAroundGapsLosesNothing(t *testing.T) {
	faults := []func(*vfstest.MemoryDisk) error{
		func(disk *vfstest.MemoryDisk) error { disk.LosePower(); return nil },
		func(disk *vfstest.MemoryDisk) error { disk.Crash(); return nil },
		func(*vfstest.MemoryDisk) error { return syscall.EIO },
	}
	for seed, uninterruptedCount := 0, 0; uninterruptedCount < 20; seed++ {
		runWithColdSegments(t, uint64(seed), func(h *harness) {
			c, operationIndex := crashTest{harness: h}, seed
			h.closeStore()
			for processIndex := range 3 {
				fault := faults[h.random.IntN(len(faults))]
				wasInjected := c.injectAtOperation(operationIndex, func() error { return fault(h.disk) })
				err := c.runProcess(workloadStepCount)
				c.closeStore()
				if (errors.Is(err, vfstest.ErrCrashed) || errors.Is(err, syscall.EIO)) != wasInjected() {
					h.Fatalf("seed=%d: process ended with %v, fault injected=%t", seed, err, wasInjected())
				}
				if processIndex == 0 && !wasInjected() {
					uninterruptedCount++
				}
				operationIndex = h.random.IntN(250)
			}
			h.disk.SetHook(nil)
			h.disk.LosePower()
			h.requireSuccess(c.runProcess(2 * workloadStepCount))
			if len(h.readManifest().gaps) == 0 {
				h.Fatalf("seed=%d: the manifest has no gap, expected one", seed)
			}
		})
	}
}

// R22: a sweep drops a tombstone whose value is in an older segment.
func TestDroppedRecordDoesNotUncoverAnOlderOne(t *testing.T) {
	// The segment of the tombstone is active, is being compacted, or has left at the drop. Its pass takes one batch
	// without fillers, and several with them.
	for _, fillerCount := range []int{0, 20} {
		for blockCount := range 30 {
			runWithColdSegments(t, 1, func(h *harness) {
				records := h.makeRecord(getColdName(0), register.FlagTombstone, 0)
				for index := range fillerCount {
					records = append(records, h.makeRecord(fmt.Sprint("filler/", index), 0, 1)...)
				}
				h.requireSuccess(h.commitRequests(records))
				h.writeBlocks(blockCount, getHotName)
				h.dropName(getColdName(0))
				h.writeBlocks(8, getHotName)
				h.restartStore()
				if record := h.readAllRecords()[getColdName(0)]; record != nil && !record.IsTombstone() {
					h.Errorf("fillerCount=%d, blockCount=%d: replay loaded the deleted value, expected none",
						fillerCount, blockCount)
				}
			})
		}
	}
}

func TestGarbageBesideDroppedRecordsIsCompactedBeforeTheThreshold(t *testing.T) {
	runWithColdSegments(t, 1, func(h *harness) {
		for index := range 3 { // Each drop pins one segment of garbage.
			h.writeBlocks(7, getHotName)
			h.dropName(getColdName(index))
		}
		h.writeBlocks(100, getHotName)
		if actual := h.countColdSegments(); actual != 0 {
			h.Errorf("%d segments precede the pinned garbage, expected 0", actual)
		}
		h.restartStore()
	})
}

// A start continues in the last segment that has a batch, which therefore must not precede a gap.
func TestNoGapPrecedesAnEmptyActiveSegment(t *testing.T) {
	runWithColdSegments(t, 1, func(h *harness) {
		h.writeBlocks(1, getHotName)
		for _, appendOffset := range []int64{segmentHeaderBytes, segmentHeaderBytes + vfs.BlockBytes} {
			c := committer{store: h.store, active: &segment{appendOffset: appendOffset}}
			c.compactor.addSegment(&segment{})
			if actual, expected := c.allowsGaps(false), appendOffset > segmentHeaderBytes; actual != expected {
				h.Errorf("allowsGaps at appendOffset=%d is %t, expected %t", appendOffset, actual, expected)
			}
		}
	})
}

// Release 0.4.0 reads and rewrites only the payload of a manifest.
func TestManifestWithoutItsGapsOpensWholeAndIsVerifiedAgain(t *testing.T) {
	runWithColdSegments(t, 1, func(h *harness) {
		h.writeBlocks(35, getHotName)
		h.closeStore()
		content, err := h.disk.ReadFile(manifestPath)
		h.requireSuccess(err)
		payload, err := decodeEnvelope(manifestMagic, content)
		h.requireSuccess(err)
		rewritten := encodeEnvelope(manifestMagic, payload)
		if bytes.Equal(rewritten, content) || getFormatVersion(content) != FormatVersion {
			h.Fatalf("the manifest has version %d or no gap, expected %d and one", getFormatVersion(content), FormatVersion)
		}
		h.requireSuccess(h.overwriteFile(manifestPath, rewritten))
		h.restartStore()
		h.writeBlocks(100, getHotName)
		if actual := h.countColdSegments(); actual != 0 {
			h.Errorf("%d segments remain whose sequences replay cannot check, expected 0", actual)
		}
		h.restartStore()
	})
}

func TestUnchangedRecordsAreCopiedBeforeTheirGenerationWrapsAround(t *testing.T) {
	runWithColdSegments(t, 1, func(h *harness) {
		h.store.maintainer.lastOrdinal += maxSegmentAge // As if that many segments had been written and compacted.
		h.writeBlocks(100, getHotName)
		if actual := h.countColdSegments(); actual != 0 {
			h.Errorf("%d segments are older than maxSegmentAge=%d, expected 0", actual, maxSegmentAge)
		}
		h.restartStore()
	})
}
