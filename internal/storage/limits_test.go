package storage

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// F18.
func TestOnlyGrowthIsRefusedAtLimit(t *testing.T) {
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
			formatName := func(number int) string { return fmt.Sprintf("name/%05d", number) }
			recordCount, reservedCount := 0, 0
			for ; recordCount < limitBytes/1000; recordCount++ {
				isNearLimit := h.store.IsNearLimit()
				err := h.commitRequests(h.makeRecord(formatName(recordCount), 0, 1000))
				if errors.Is(err, register.ErrNoSpace) {
					break
				}
				h.requireSuccess(err)
				if isNearLimit {
					reservedCount++
				}
			}
			if recordCount < 150 || reservedCount < 10 {
				t.Fatalf("store accepted %d records, %d of them near the limit, expected at least 150 and 10", recordCount, reservedCount)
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
				h.requireSuccess(h.commitRequests(h.makeRecord("member", register.FlagSystem, 2000), h.makeRecord("absent", register.FlagTombstone, 0)))
				h.disk.LosePower()
				h.restartStore()
				if err := h.commitRequests(h.makeRecord(formatName(0), 0, 20_000)); !errors.Is(err, register.ErrNoSpace) || !h.store.IsNearLimit() {
					t.Fatalf("commit of a longer value = %v with IsNearLimit() = %t, expected ErrNoSpace and true", err, h.store.IsNearLimit())
				}
			}
			for number := range recordCount / 2 {
				h.requireSuccess(h.commitRequests(h.makeRecord(formatName(number), register.FlagTombstone, 0)))
			}
			h.requireSuccess(h.commitRequests(h.makeRecord("new", 0, 1000)))
			if h.store.IsNearLimit() || isDiskLimitExceeded.Load() {
				t.Errorf("IsNearLimit() after deletes = %t, disk limit exceeded = %t", h.store.IsNearLimit(), isDiskLimitExceeded.Load())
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
		if actual, limit := h.disk.UsedBytes(), 3*h.store.Table().Stats().RecordBytes+8*h.options.MaxSegmentBytes; actual > limit {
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
	h.requireSuccess(h.store.Commit(h.makeRecord("dropped", 0, 100), func(error) { h.store.Table().DropRange(allHashes) }))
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
