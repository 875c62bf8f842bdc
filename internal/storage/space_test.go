package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func formatName(number int) string { return fmt.Sprintf("name/%05d", number) }

// F18.
func TestStoreNearItsLimitStaysWithinIt(t *testing.T) {
	const limitBytes = 1 << 20
	for name, configure := range map[string]func(*harness){
		"memory": func(h *harness) { h.options.MaxMemoryBytes = limitBytes / 5 },
		"disk":   func(h *harness) { h.options.MaxDiskBytes = limitBytes },
		"volume": func(h *harness) { h.disk.SetCapacity(limitBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			configure(h)
			var isDiskLimitExceeded atomic.Bool
			h.disk.SetHook(func(vfstest.OperationKind, string) error {
				isDiskLimitExceeded.CompareAndSwap(false, h.disk.UsedBytes() > limitBytes)
				return nil
			})
			h.restartStore()
			recordCount := 0
			for reservedCount := 0; reservedCount < 15; recordCount++ {
				if h.store.IsNearLimit() {
					reservedCount++
				}
				h.requireSuccess(h.commitRequests(h.makeRecord(formatName(recordCount), 0, 1000)))
				if recordCount*1000 > limitBytes/2 {
					t.Fatalf("IsNearLimit() = false after %d records, expected true", recordCount)
				}
			}
			if recordCount < 150 {
				t.Fatalf("store was near its limit after %d records, expected at least 150", recordCount)
			}
			for range 2 {
				// Most records are never rewritten, so compaction has to copy them. Requests reach the segment size.
				for step := range 500 {
					var records []byte
					for number := range 1 + step/30 {
						records = append(records, h.makeRecord(formatName(number), 0, 1000)...)
					}
					h.requireSuccess(h.commitRequests(records))
				}
				h.requireSuccess(
					h.commitRequests(
						h.makeRecord("member", register.FlagSystem, 2000),
						h.makeRecord("absent", register.FlagTombstone, 0),
					),
				)
				h.disk.LosePower()
				h.restartStore()
				if !h.store.IsNearLimit() {
					t.Fatal("IsNearLimit() after a restart = false, expected true")
				}
			}
			for number := range recordCount / 2 {
				h.requireSuccess(h.commitRequests(h.makeRecord(formatName(number), register.FlagTombstone, 0)))
			}
			h.requireSuccess(h.commitRequests(h.makeRecord("new", 0, 1000)))
			if h.store.IsNearLimit() || isDiskLimitExceeded.Load() {
				t.Errorf(
					"IsNearLimit() after deletes = %t, disk limit exceeded = %t",
					h.store.IsNearLimit(),
					isDiskLimitExceeded.Load(),
				)
			}
		})
	}
}

func TestDiskUseFollowsLiveData(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	var createdCount atomic.Int64
	for _, valueBytes := range []int{3000, 300} {
		for step := range 3000 {
			number := h.random.IntN(1 + h.random.IntN(200))
			if step < 200 {
				number = step
			}
			h.requireSuccess(h.commitRequests(h.makeRecord(fmt.Sprint("name/", number), 0, valueBytes)))
		}
		if actual, limit := h.disk.UsedBytes(), 3*h.store.Table().
			Stats().
			RecordBytes+8*h.options.MaxSegmentBytes; actual > limit {
			t.Errorf("valueBytes=%d: files use %d bytes, expected at most %d", valueBytes, actual, limit)
		}
		h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
			if kind == vfstest.OperationCreate && path != manifestPath+temporarySuffix {
				createdCount.Add(1)
			}
			return nil
		})
	}
	if createdCount.Load() > 40 {
		t.Errorf("about 430 rotations created %d files, expected recycling", createdCount.Load())
	}
	h.restartStore()
}

func TestCompactionDiscardsDroppedRecords(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	h.requireSuccess(
		h.store.Commit(h.makeRecord("dropped", 0, 100), func(error) {
			h.store.Table().DropRange(allHashes, math.MaxInt)
		}),
	)
	for range 100 {
		h.requireSuccess(h.commitRequests(h.makeRecord("owner", register.FlagSystem, 100)))
	}
	for range 2 {
		if h.readAllRecords()["dropped"] != nil {
			t.Fatal("dropped record is in the table after compaction")
		}
		h.restartStore()
	}
}

// writeNames commits a value of valueBytes, or a tombstone, for each of nameCount names, 20 names per request.
func (h *harness) writeNames(nameCount int, flags register.Flags, valueBytes int) error {
	var records []byte
	for number := range nameCount {
		records = append(records, h.makeRecord(formatName(number), flags, valueBytes)...)
		if number%20 == 19 || number == nameCount-1 {
			if err := h.commitRequests(records); err != nil {
				return err
			}
			records = nil
		}
	}
	return nil
}

func TestF36OverwritesAboveLimitHaveTheirNormalCost(t *testing.T) {
	const nameCount, requestCount = 8000, 600
	h := newHarness(t, 1)
	h.options.MaxSegmentBytes = 0
	h.restartStore()
	h.requireSuccess(h.writeNames(nameCount/2, 0, 1000))
	h.options.MaxDiskBytes, h.options.MaxMemoryBytes = 1<<20, 1<<20
	h.restartStore()
	h.requireSuccess(h.writeNames(nameCount, 0, 1000)) // As write-backs and recovery do.
	initialCount := h.store.Stats().CommitCount
	for range requestCount {
		h.requireSuccess(h.writeNames(20, 0, 1000))
	}
	if actual := h.store.Stats().CommitCount - initialCount; actual > 2*requestCount || !h.store.IsNearLimit() {
		t.Errorf("%d requests took %d syncs with IsNearLimit() = %t, expected at most twice as many and true",
			requestCount, actual, h.store.IsNearLimit())
	}
	h.disk.LosePower()
	h.restartStore()
}

func TestF36OnlyGrowthIsRefusedAtPhysicalCapacity(t *testing.T) {
	for name, configure := range map[string]func(*harness){
		"memory":       func(h *harness) { h.options.PhysicalMemoryBytes = 1 << 20 },
		"small volume": func(h *harness) { h.disk.SetCapacity(1 << 20) },
		"large volume": func(h *harness) { h.disk.SetCapacity(16 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.options.MaxSegmentBytes = 0
			configure(h)
			h.restartStore()
			for range 2 {
				err := h.writeNames(20_000, 0, 1000)
				if !errors.Is(err, register.ErrNoSpace) || !errors.Is(h.store.Shortage(), register.ErrNoSpace) {
					t.Fatalf("growth = %v and Shortage() = %v, expected ErrNoSpace", err, h.store.Shortage())
				}
				for range 60 {
					h.requireSuccess(h.writeNames(100, 0, 1000))
				}
				h.disk.LosePower()
				h.restartStore()
			}
			h.requireSuccess(h.writeNames(len(h.acknowledged), register.FlagTombstone, 0))
			h.requireSuccess(h.commitRequests(h.makeRecord("new", 0, 1000)))
		})
	}
}

func TestF36StoreWorksOnVolumeThatAnotherProgramFilled(t *testing.T) {
	h := newHarness(t, 1)
	h.options.MaxSegmentBytes = 0
	h.restartStore()
	h.requireSuccess(h.store.SetMetadata([]byte("first")))
	h.requireSuccess(h.writeNames(4000, 0, 1000))
	h.waitForPreparedSegments()
	h.disk.SetCapacity(h.disk.UsedBytes())
	for range 2 {
		h.disk.LosePower()
		h.restartStore()
		h.requireSuccess(h.store.SetMetadata([]byte("second")))
		for range 100 {
			h.requireSuccess(h.writeNames(100, 0, 1000))
		}
	}
	h.requireSuccess(h.writeNames(4000, register.FlagTombstone, 0))
	h.restartStore()
}

func TestF36IdleStoreReturnsTheSpaceOfDeletedRecords(t *testing.T) {
	const nameCount, valueBytes, maxRemainingBytes = 3000, 10_000, 12 << 20
	for name, remove := range map[string]func(*harness) error{
		"delete": func(h *harness) error { return h.writeNames(nameCount, register.FlagTombstone, 0) },
		"drop": func(h *harness) error {
			clear(h.acknowledged)
			return h.store.Commit(nil, func(error) { h.store.Table().DropRange(allHashes, math.MaxInt) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			h.options.MaxSegmentBytes = 0
			h.restartStore()
			h.requireSuccess(h.writeNames(nameCount, 0, valueBytes))
			h.requireSuccess(remove(h))
			testkit.WaitUntil(t, "the files shrink", func() bool { return h.disk.UsedBytes() <= maxRemainingBytes })
			h.disk.LosePower()
			h.restartStore()
		})
	}
}

func TestRecordsRewrittenInACycleTakeLittleExtraSpace(t *testing.T) {
	const nameCount, valueBytes = 4000, 1000
	h := newHarness(t, 1)
	h.options.MaxSegmentBytes = 128 << 10
	h.restartStore()
	for range 5 {
		h.requireSuccess(h.writeNames(nameCount, 0, valueBytes))
	}
	if actual, limit := h.disk.UsedBytes(), int64(nameCount*valueBytes*7/4); actual > limit {
		t.Errorf("files use %d bytes, expected at most %d", actual, limit)
	}
	h.restartStore()
}

func TestReservationsEndWithTheirCommitOrExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const growthBytes = 250_000
		h := newVirtualClockHarness(t, 1)
		h.options.PhysicalMemoryBytes = 4 * growthBytes
		h.restartStore()
		actual := []bool{h.store.ReserveGrowth(growthBytes), h.store.ReserveGrowth(growthBytes)}
		time.Sleep(10 * reservationHalfLife)
		actual = append(actual, h.store.ReserveGrowth(growthBytes))
		h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, growthBytes)))
		actual = append(actual, h.store.ReserveGrowth(growthBytes), h.store.ReserveGrowth(growthBytes))
		if expected := []bool{true, false, true, true, false}; !slices.Equal(actual, expected) {
			t.Errorf("results of ReserveGrowth = %v, expected %v", actual, expected)
		}
	})
}
