package storage

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

func TestOpenRejectsInvalidOptionsAndLockedDirectory(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	mount := h.disk.Mount()
	for _, testCase := range []struct {
		options  Options
		expected error
	}{
		{Options{Directory: "/other"}, register.ErrInvalidArgument},
		{Options{FileSystem: mount}, register.ErrInvalidArgument},
		{Options{FileSystem: mount, Directory: "/other", MaxMemoryBytes: -1}, register.ErrInvalidArgument},
		{Options{FileSystem: mount, Directory: "/other", MaxDiskBytes: MinDiskBytes - 1}, register.ErrInvalidArgument},
		{Options{FileSystem: mount, Directory: "/other", CommitInterval: -1}, register.ErrInvalidArgument},
		{Options{FileSystem: mount, Directory: "/data"}, vfs.ErrLocked},
	} {
		if _, err := Open(platform.System{}, testCase.options); !errors.Is(err, testCase.expected) {
			t.Errorf("Open(%+v) = %v, expected %v", testCase.options, err, testCase.expected)
		}
	}
}

func TestFullQueueRefusesAndCloseFinishesCommitsInOrder(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	_, resume := h.stallNextSync()
	var finished []int
	acceptedCount := 0
	for index := range 2 * maxQueueBytes / register.MaxValueBytes {
		record := h.makeRecord("name", 0, register.MaxValueBytes)
		err := h.store.Commit(record, func(err error) {
			if err == nil {
				finished, h.acknowledged["name"] = append(finished, index), record
			}
		})
		if err == nil {
			acceptedCount++
		} else if !errors.Is(err, register.ErrOverloaded) {
			t.Errorf("Commit() = %v, expected ErrOverloaded", err)
		}
	}
	resume()
	h.requireSuccess(h.store.Close())
	if expected := maxQueueBytes/register.MaxValueBytes - 1; acceptedCount != expected || len(finished) != expected ||
		!slices.IsSorted(finished) {
		t.Errorf("store accepted %d commits and finished %v, expected %d in order", acceptedCount, finished, expected)
	}
	if err := h.commitRequests(nil); !errors.Is(err, register.ErrClosed) {
		t.Errorf("Commit() after Close = %v, expected ErrClosed", err)
	}
	h.restartStore()
}

func TestCloseBeforeStartFailsQueuedCommits(t *testing.T) {
	h := newHarness(t, 1)
	h.requireSuccess(h.openStore())
	var result error
	h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 1), func(err error) { result = err }))
	h.requireSuccess(h.store.Close())
	if !errors.Is(result, register.ErrClosed) {
		t.Errorf("commit ended with %v, expected ErrClosed", result)
	}
}

func TestLargestCommitSurvivesPowerLoss(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	var records []byte
	for name := 'a'; len(records) < MaxCommitBytes; name++ {
		records = append(records, h.makeRecord(string(name), 0, register.MaxValueBytes-register.RecordHeaderBytes-1)...)
	}
	h.requireSuccess(h.commitRequests(records))
	if err := h.commitRequests(
		append(records, h.makeRecord("excess", 0, 0)...),
	); !errors.Is(
		err,
		register.ErrInvalidArgument,
	) {
		t.Errorf("Commit() above MaxCommitBytes = %v, expected ErrInvalidArgument", err)
	}
	h.disk.LosePower()
	h.restartStore()
}

// R1.
func TestCommitAtOrBelowDurableTagNeedsNoSync(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	older, newer := h.makeRecord("name", 0, 1), h.makeRecord("name", 0, 1)
	h.requireSuccess(h.commitRequests(newer))
	h.requireSuccess(h.commitRequests(older, newer, nil))
	if stats := h.store.Stats(); stats.CommitCount != 1 || stats.CommittedRecordCount != 1 || stats.RecordCount != 1 {
		t.Errorf("Stats() = %+v, expected 1 commit of 1 record", stats)
	}
	h.checkAcknowledged()
}

func TestCommitsArePacedOnlyForConcurrentRequests(t *testing.T) {
	runWithBothDisks(t, 300*time.Microsecond, func(t *testing.T, disk *sharedDisk) {
		const commitInterval = 2 * time.Millisecond
		syncDuration := disk.getCommitTime()
		h := newVirtualClockHarness(t, 1)
		h.options = Options{Directory: "/data", CommitInterval: commitInterval}
		h.restartStore()
		synctest.Wait()
		h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
			if disk.delaysOperation(kind, path) {
				time.Sleep(disk.serviceTime)
			}
			return nil
		})
		checkSequentialLatency := func() {
			startTime := time.Now()
			for range 10 {
				h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, 1)))
			}
			if elapsed := time.Since(startTime); elapsed != 10*syncDuration {
				t.Errorf("10 sequential commits took %v, expected %v", elapsed, 10*syncDuration)
			}
		}
		checkSequentialLatency()
		for range 200 {
			h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 1), func(error) {}))
			time.Sleep(commitInterval / 10)
		}
		time.Sleep(2 * commitInterval)
		if stats := h.store.Stats(); stats.CommitCount != 10+21 || stats.SyncP99 != syncDuration {
			t.Errorf("Stats() = %+v, expected 21 more commits in 20 intervals and SyncP99=%v", stats, syncDuration)
		}
		checkSequentialLatency()
	})
}
