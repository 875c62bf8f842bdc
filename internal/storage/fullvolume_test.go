package storage

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// commitWithTimeout commits one request, and fails the test if that takes a minute of virtual time.
func (h *harness) commitWithTimeout(records []byte) error {
	h.Helper()
	result := make(chan error, 1)
	go func() { result <- h.commitRequests(records) }()
	select {
	case err := <-result:
		return err
	case <-time.After(time.Minute):
		shortage := h.store.Shortage()
		h.closeStore()
		h.Fatalf("the commit of record %d was blocked by %v, and ended with %v", h.counter, shortage, <-result)
		return nil
	}
}

// takeFreeSpace lets another program take every free block of the volume.
func (h *harness) takeFreeSpace() {
	synctest.Wait()
	h.disk.SetCapacity(h.disk.UsedBytes())
}

// fullVolumeCase describes a store whose volume another program fills, and keeps full.
type fullVolumeCase struct {
	volumeBytes, liveBytes       int
	minValueBytes, maxValueBytes int
	// requestBytes is the size up to which overwrites share a request.
	requestBytes int
}

func (c fullVolumeCase) run(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, seed)
		h.options.MaxSegmentBytes = 0
		h.disk.SetCapacity(int64(c.volumeBytes))
		h.restartStore()
		h.requireSuccess(h.store.SetMetadata([]byte("first")))
		h.requireSuccess(h.store.SetMetadata([]byte("second")))
		var sizes []int
		for totalBytes := 0; totalBytes < c.liveBytes; {
			var records []byte
			for len(records) == 0 || (len(records) < min(c.requestBytes, c.liveBytes/8)) {
				sizes = append(sizes, c.minValueBytes+h.random.IntN(c.maxValueBytes-c.minValueBytes+1))
				records = append(records, h.makeRecord(formatName(len(sizes)-1), 0, sizes[len(sizes)-1])...)
			}
			h.requireSuccess(h.commitWithTimeout(records))
			totalBytes += len(records)
		}
		for range 2 {
			h.takeFreeSpace()
			for totalBytes := 0; totalBytes < 2*c.liveBytes; {
				var records []byte
				for len(records) == 0 || len(records) < c.requestBytes {
					number := h.random.IntN(1 + h.random.IntN(len(sizes)))
					records = append(records, h.makeRecord(formatName(number), 0, sizes[number])...)
				}
				h.requireSuccess(h.commitWithTimeout(records))
				h.takeFreeSpace()
				totalBytes += max(len(records), c.liveBytes/100)
			}
			h.disk.LosePower()
			h.restartStore()
			h.takeFreeSpace()
			h.requireSuccess(h.store.SetMetadata([]byte("restarted")))
		}
		h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(0), register.FlagTombstone, 0)))
	})
}

func TestF106OverwritesContinueWhileAnotherProgramTakesAllFreeSpace(t *testing.T) {
	const mebibyte, largeVolumeBytes = 1 << 20, 1 << 40
	for name, testCase := range map[string]fullVolumeCase{
		"small values":                {64 * mebibyte, mebibyte / 2, 100, 100, 2000},
		"largest values":              {24 * mebibyte, 5 * mebibyte, mebibyte, mebibyte, 0},
		"values near the file size":   {2 * mebibyte, mebibyte / 2, 0, 30_000, 0},
		"requests above the files":    {16 * mebibyte, 3 * mebibyte, 20_000, 20_000, 2 * mebibyte},
		"large volume filled at once": {largeVolumeBytes, 7 * mebibyte, 0, 600_000, 0},
	} {
		t.Run(name, func(t *testing.T) { testCase.run(t, 56) })
	}
	t.Run("large value after small spare files", func(t *testing.T) {
		fullVolumeCase{24 * mebibyte, 1_258_291, 0, mebibyte, 0}.run(t, 303)
	})
	t.Run("large values in a new store", func(t *testing.T) {
		fullVolumeCase{largeVolumeBytes, 4 * mebibyte, 0, mebibyte, 0}.run(t, 132)
	})
}

// makeRequest returns a value of valueBytes for each of nameCount names.
func (h *harness) makeRequest(nameCount, valueBytes int) (records []byte) {
	for number := range nameCount {
		records = append(records, h.makeRecord(formatName(number), 0, valueBytes)...)
	}
	return records
}

// The store has no spare files, because its volume was large when it last measured it.
func TestF106RequestsDoNotOutrunTheMeasurementOfAFullVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount, valueBytes = 260, 4000
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes = 0
		h.restartStore()
		h.requireSuccess(h.commitWithTimeout(h.makeRequest(nameCount, valueBytes)))
		synctest.Wait() // A new store creates its third file only now.
		h.keepVolumeFull(0)
		for range 8 {
			h.requireSuccess(h.commitWithTimeout(h.makeRequest(nameCount/2, valueBytes)))
		}
	})
}

// The first request extends a file to over 8 times the size of the others.
func TestF106PartOfARequestFitsInTheSmallestFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount, valueBytes = 1000, 1000
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes = 64 << 10
		h.disk.SetCapacity(16 << 20)
		h.restartStore()
		h.requireSuccess(h.commitWithTimeout(h.makeRequest(nameCount, valueBytes)))
		synctest.Wait()
		h.disk.SetCapacity(h.disk.UsedBytes() + 1<<20)
		time.Sleep(2 * volumePollInterval)
		h.requireSuccess(h.commitWithTimeout(h.makeRequest(nameCount, valueBytes)))
		h.takeFreeSpace()
		for range 3 {
			h.requireSuccess(h.commitWithTimeout(h.makeRequest(nameCount, valueBytes)))
		}
	})
}

func TestF106LargeValueUnderASmallLimitCommitsOnAFullVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes, h.options.MaxDiskBytes = 0, 16<<20
		h.restartStore()
		for counter := range 20 {
			if counter == 3 {
				h.takeFreeSpace()
			}
			result := make(chan error, 1)
			record := h.makeRecord("name", 0, register.MaxValueBytes)
			h.requireSuccess(h.store.Commit(record, func(err error) { result <- err }))
			time.Sleep(10 * time.Second)
			if len(result) == 0 {
				t.Fatalf("write %d is blocked: %v", counter, h.store.Shortage())
			}
			h.requireSuccess(<-result)
		}
	})
}

// The segments of a damaged directory have no size if their files are missing.
func TestF106PassOverMissingSegmentsCanBeNarrowed(t *testing.T) {
	var c compactor
	c.addSegment(&segment{tableGeneration: 1})
	c.addSegment(&segment{tableGeneration: 2})
	c.startPass(c.full)
	if c.narrowPass(); c.partitionBytes <= 0 {
		t.Errorf("partitionBytes = %d, expected a positive size", c.partitionBytes)
	}
}

func TestF106ReplayKeepsTheProgressOfCompaction(t *testing.T) {
	replayed, record := table.New(), newHarness(t, 1).makeRecord("name", 0, 100)
	replayed.Replay(record, 1)
	replayed.Replay(record, 2)
	if actual := replayed.EstimatePassBytes(1); actual != 0 {
		t.Errorf("the first segment has %d live bytes after the replay of a copy, expected 0", actual)
	}
}

func TestF99NodesOnOneVolumeReserveOnlyTheirShare(t *testing.T) {
	const volumeBytes, nodeCount = 80 << 20, 5
	h := newHarness(t, 1)
	h.options.MaxSegmentBytes, h.options.NodesPerDisk = 0, nodeCount
	h.disk.SetCapacity(volumeBytes)
	h.restartStore()
	if h.store.ReserveGrowth(volumeBytes/nodeCount) || !h.store.ReserveGrowth(volumeBytes/nodeCount/4) {
		t.Error("ReserveGrowth() must refuse the node's whole share of the volume, and grant a quarter of it")
	}
}

func TestF99SeparateNodesOfOneGroupReserveAtMostTheVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeBytes, nodeCount, stepBytes = 80 << 20, 5, 100_000
		var nodes []*harness
		for index := range nodeCount {
			h := newVirtualClockHarness(t, 1)
			nodes = append(nodes, h)
			h.disk, h.options.Directory, h.options.MaxSegmentBytes = nodes[0].disk, fmt.Sprint("/", index), 0
			h.disk.SetCapacity(volumeBytes)
			h.restartStore()
		}
		time.Sleep(2 * volumePollInterval)
		reservedBytes := 0
		for _, h := range nodes {
			for h.store.ReserveGrowth(stepBytes) {
				reservedBytes += stepBytes
			}
		}
		if reservedBytes < volumeBytes/8 || reservedBytes > volumeBytes/2 {
			t.Errorf("the nodes reserved %d of %d bytes, expected an eighth to a half", reservedBytes, volumeBytes)
		}
	})
}

// Each store admits the burst, because it counts the free space as its own.
func TestF99BurstOnASharedVolumeLeavesDeletesAndRestartsPossible(t *testing.T) {
	const volumeBytes, nodeCount, requestCount, valueBytes = 24 << 20, 3, 20, 250_000
	for name, commit := range map[string]func(*Store, []byte, func(error)) error{
		"normal": (*Store).Commit, "bulk": (*Store).CommitBulk,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var nodes []*harness
				for index := range nodeCount {
					h := newVirtualClockHarness(t, 1)
					nodes = append(nodes, h)
					h.disk, h.options.Directory, h.options.MaxSegmentBytes = nodes[0].disk, fmt.Sprint("/", index), 0
					h.disk.SetCapacity(volumeBytes)
					h.requireSuccess(h.openStore())
				}
				var endedCount, refusedCount atomic.Int64
				for _, h := range nodes {
					for number := range requestCount {
						first := h.makeRecord(formatName(2*number), 0, valueBytes)
						second := h.makeRecord(formatName(2*number+1), 0, valueBytes)
						h.requireSuccess(commit(h.store, slices.Concat(first, second), func(err error) {
							endedCount.Add(1)
							if errors.Is(err, register.ErrNoSpace) {
								refusedCount.Add(1)
							} else if err == nil {
								h.acknowledged[string(first.Name())] = first
								h.acknowledged[string(second.Name())] = second
							}
						}))
					}
				}
				for _, h := range nodes {
					h.store.Start()
				}
				time.Sleep(time.Minute)
				if endedCount.Load() != nodeCount*requestCount || refusedCount.Load() == 0 {
					t.Fatalf("%d requests ended and %d were refused, expected %d and at least 1",
						endedCount.Load(), refusedCount.Load(), nodeCount*requestCount)
				}
				nodes[0].disk.LosePower()
				for _, h := range nodes {
					h.restartStore()
					h.requireSuccess(h.store.SetMetadata([]byte("restarted")))
					for name := range maps.Clone(h.acknowledged) {
						h.requireSuccess(h.commitWithTimeout(h.makeRecord(name, register.FlagTombstone, 0)))
					}
				}
			})
		})
	}
}

// An interrupted creation leaves a file without a header, under the number that the next file gets.
func TestF106SpareFileIsNotRemovedAsAnObsoleteOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.restartStore()
		synctest.Wait()
		h.closeStore()
		_, err := h.disk.Mount().Create("/data/" + formatSegmentName(h.store.maintainer.lastGeneration+1))
		h.requireSuccess(err)
		h.disk.SetCapacity(64 << 20)
		h.restartStore()
		synctest.Wait()
		h.requireSuccess(h.writeNames(200, 0, 1000))
	})
}

func TestF103CommitThatWaitsForAFileOfAFrozenDiskIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, thaw := newVirtualClockHarness(t, 1), make(chan struct{})
		defer close(thaw)
		h.restartStore()
		synctest.Wait()
		h.disk.SetHook(func(vfstest.OperationKind, string) error {
			<-thaw
			return nil
		})
		h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 100_000), func(error) {}))
		time.Sleep(2 * commitStallThreshold)
		if h.store.Shortage() == nil {
			t.Error("Shortage() = nil, expected the stalled commit")
		}
	})
}

func TestF176IdleStoreReturnsItsSpareFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount, valueBytes, maxRemainingBytes = 3000, 10_000, 12 << 20
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes, h.options.MaxDiskBytes = 0, 512<<20
		h.restartStore()
		h.requireSuccess(h.writeNames(nameCount, 0, valueBytes))
		var tombstones []byte
		for number := range nameCount {
			tombstones = append(tombstones, h.makeRecord(formatName(number), register.FlagTombstone, 0)...)
		}
		h.requireSuccess(h.commitRequests(tombstones))
		time.Sleep(time.Minute)
		if actual := h.disk.UsedBytes(); actual > maxRemainingBytes {
			t.Errorf("files use %d bytes, expected at most %d", actual, maxRemainingBytes)
		}
	})
}

func TestF177RecordAboveEveryFileIsRefusedOnAFullVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueBytes = 150_000
		h := newVirtualClockHarness(t, 1)
		h.options.MaxSegmentBytes = 128 << 10
		h.disk.SetCapacity(64 << 20)
		h.restartStore()
		h.requireSuccess(h.writeNames(100, 0, 100))
		h.takeFreeSpace()
		if err := h.commitWithTimeout(h.makeRecord("large", 0, valueBytes)); !errors.Is(err, register.ErrNoSpace) {
			t.Errorf("commit of %d bytes = %v, expected ErrNoSpace", valueBytes, err)
		}
		for range 100 {
			h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(0), 0, 100)))
		}
		if h.store.ReserveGrowth(valueBytes) {
			t.Errorf("ReserveGrowth(%d) = true, expected false", valueBytes)
		}
	})
}

func TestF178SmallVolumeStoresEveryRecordThatItReserves(t *testing.T) {
	for volumeMebibytes := 4; volumeMebibytes <= 16; volumeMebibytes++ {
		synctest.Test(t, func(t *testing.T) {
			h := newVirtualClockHarness(t, uint64(volumeMebibytes))
			h.options.MaxSegmentBytes = 0
			h.disk.SetCapacity(int64(volumeMebibytes) << 20)
			h.restartStore()
			synctest.Wait()
			for number := 0; h.store.ReserveGrowth(register.MaxValueBytes); number++ {
				if err := h.commitWithTimeout(h.makeRecord(formatName(number), 0, register.MaxValueBytes)); err != nil {
					t.Fatalf("value %d on a volume of %d MiB: %v", number, volumeMebibytes, err)
				}
				time.Sleep(2 * volumePollInterval)
			}
			if actual := len(h.acknowledged); actual < volumeMebibytes/4 {
				t.Errorf("a volume of %d MiB holds %d values, expected at least a quarter full", volumeMebibytes, actual)
			}
		})
	}
}

func TestF106FileWithOnlyAHeaderIsNotReused(t *testing.T) {
	current := usage{maxDiskBytes: MinDiskBytes, volumeFreeBytes: 1 << 30, largestRecordBytes: 100_000}
	if actual := current.computeMinFileBytes(); actual <= segmentHeaderBytes {
		t.Errorf("computeMinFileBytes() = %d, expected room for a batch after the header", actual)
	}
}

func TestF107IdleStoreNoticesFreedSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.disk.SetCapacity(1 << 20)
		h.restartStore()
		synctest.Wait()
		h.disk.SetCapacity(128 << 20)
		time.Sleep(2 * volumePollInterval)
		h.requireSuccess(h.commitWithTimeout(h.makeRecord("name", 0, register.MaxValueBytes)))
	})
}

func TestF115ReplayAfterADropStaysWithinTheMemoryLimit(t *testing.T) {
	for _, maxSegmentBytes := range []int64{256 << 10, 0} {
		synctest.Test(t, func(t *testing.T) {
			const limitBytes = 4 << 20
			h := newVirtualClockHarness(t, 1)
			h.options.MaxMemoryBytes, h.options.MaxSegmentBytes = limitBytes, maxSegmentBytes
			h.restartStore()
			fillStore := func() {
				for !h.store.IsNearLimit() {
					h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(int(h.counter)), 0, 16_000)))
				}
			}
			fillStore()
			h.requireSuccess(h.store.Commit(nil, func(error) {
				h.store.Table().DropRange(register.HashRange{Last: math.MaxUint64 / 2}, math.MaxInt)
			}))
			time.Sleep(time.Second)
			clear(h.acknowledged)
			fillStore()
			time.Sleep(time.Second)
			h.disk.LosePower()
			h.restartStore()
			if actual := h.store.Stats().MemoryBytes; actual > limitBytes {
				t.Errorf("replay loaded %d bytes, expected at most %d", actual, limitBytes)
			}
		})
	}
}

func TestF158FirstStartWithAMarkerLeavesTheLastFreeBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVirtualClockHarness(t, 1)
		h.restartStore()
		h.requireSuccess(h.store.SetMetadata([]byte("first")))
		h.requireSuccess(h.writeNames(20, 0, 100))
		h.closeAsPreviousRelease(false)
		h.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
			if kind == vfstest.OperationDeallocate { // The store must not obtain further blocks.
				return errors.ErrUnsupported
			}
			return nil
		})
		h.disk.SetCapacity(h.disk.UsedBytes() + vfs.BlockBytes)
		h.restartStore()
		for range 30 {
			h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(0), 0, 100)))
			synctest.Wait()
			h.requireSuccess(h.store.directory.replaceFile(metadataFileName, encodeEnvelope(metadataMagic, nil)))
		}
		h.disk.SetCapacity(1 << 30)
		h.requireSuccess(h.commitWithTimeout(h.makeRecord(formatName(0), 0, 100)))
		if !slices.Contains(h.disk.ListPaths(), commitMarkerPath) {
			t.Error("the commit marker is missing, expected it once the volume has space")
		}
	})
}

// Release 0.3.0 ignores the marker, so its repair leaves one with a sequence that the directory no longer has.
func TestF158MarkerFromBeforeARepairIsNoDamage(t *testing.T) {
	h := newHarness(t, 1)
	h.populateDirectory()
	for range 3 {
		h.requireSuccess(h.commitRequests(h.makeRecord("last", 0, 100)))
	}
	h.disk.LosePower()
	staleMarker, err := h.disk.ReadFile(commitMarkerPath)
	h.requireSuccess(err)
	for _, path := range h.disk.ListPaths() {
		if strings.Contains(path, segmentNamePrefix) {
			h.requireSuccess(h.disk.TruncateFile(path, 1))
		}
	}
	clear(h.acknowledged)
	h.requireSuccess(h.openStore())
	h.store.Start()
	h.requireSuccess(h.store.RemoveDamage())
	h.closeStore()
	h.requireSuccess(h.overwriteFile(commitMarkerPath, staleMarker))
	h.restartStore()
}
