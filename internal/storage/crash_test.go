package storage

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

// workloadStepCount is enough for several segment rotations and compaction passes.
const workloadStepCount = 16

// crashTest runs processes that are interrupted at a chosen file operation.
type crashTest struct {
	*harness
	metadata       string
	commitSequence uint64
}

// recordVisibleState requires whatever is visible to be durable (R1), even if no process acknowledged it.
func (c *crashTest) recordVisibleState() {
	c.checkAcknowledged()
	c.commitSequence, c.acknowledged = c.store.CommitSequence(), c.readAllRecords()
	c.metadata = max(c.metadata, string(c.store.Metadata()))
}

// runProcess checks the state after the previous process, and then runs stepCount steps or until the first error.
func (c *crashTest) runProcess(stepCount int) error {
	if err := c.openStore(); err != nil {
		return err
	}
	c.requireSuccess(c.store.Damage())
	c.checkAcknowledged()
	if actual := string(c.store.Metadata()); actual < c.metadata {
		c.Fatalf("Metadata() = %q, expected at least %q", actual, c.metadata)
	}
	if actual := c.store.CommitSequence(); actual < c.commitSequence {
		c.Fatalf("CommitSequence() = %d, expected at least %d", actual, c.commitSequence)
	}
	defer c.recordVisibleState()
	stored := c.readAllRecords()
	if first, last := stored["pair/first"], stored["pair/last"]; (first == nil) != (last == nil) ||
		(first != nil && first.Tag().Counter+1 != last.Tag().Counter) {
		c.Fatal("only one of two records of one request is durable")
	}
	for step := range stepCount {
		if step%8 == 0 {
			c.counter++
			metadata := fmt.Sprintf("%08d", c.counter)
			if err := c.store.SetMetadata([]byte(metadata)); err != nil {
				return err
			}
			c.metadata = metadata
			c.store.Start()
		}
		pair := append(c.makeRecord("pair/first", 0, vfs.BlockBytes), c.makeRecord("pair/last", 0, 1)...)
		if err := c.commitRequests(c.makeRandomRecord(), pair, c.makeRandomRecord()); err != nil {
			return err
		}
	}
	return c.store.Close()
}

// injectAtOperation makes inject the hook of the file operation at operationIndex. The result reports whether that
// operation has been reached.
func (h *harness) injectAtOperation(operationIndex int, inject func() error) (wasInjected func() bool) {
	var operationCount atomic.Int64
	h.disk.SetHook(func(vfstest.OperationKind, string) error {
		runtime.Gosched()
		if operationCount.Add(1) == int64(operationIndex)+1 {
			return inject()
		}
		return nil
	})
	return func() bool { return operationCount.Load() > int64(operationIndex) }
}

// F15 and F17: the first fault visits every file operation in turn, and random faults follow it.
func TestFaultAtEveryFileOperationLosesNothing(t *testing.T) {
	faults := []func(*vfstest.MemoryDisk) error{
		func(disk *vfstest.MemoryDisk) error { disk.LosePower(); return nil },
		func(disk *vfstest.MemoryDisk) error { disk.Crash(); return nil },
		func(*vfstest.MemoryDisk) error { return syscall.EIO },
	}
	for firstFaultIndex, name := range []string{"power loss", "process crash", "I/O error"} {
		t.Run(name, func(t *testing.T) {
			// The number of operations depends on scheduling, so one uninterrupted run does not end the loop.
			for firstOperationIndex, uninterruptedCount := 0, 0; uninterruptedCount < 20; firstOperationIndex++ {
				c := crashTest{harness: newHarness(t, uint64(firstOperationIndex))}
				operationIndex, faultIndex := firstOperationIndex, firstFaultIndex
				for processIndex := range 6 {
					wasInjected := c.injectAtOperation(
						operationIndex,
						func() error { return faults[faultIndex](c.disk) },
					)
					err := c.runProcess(workloadStepCount)
					c.closeStore()
					if (errors.Is(err, vfstest.ErrCrashed) || errors.Is(err, syscall.EIO)) != wasInjected() {
						t.Fatalf(
							"seed=%d: process ended with %v, fault injected=%t",
							firstOperationIndex,
							err,
							wasInjected(),
						)
					}
					if processIndex == 0 && !wasInjected() {
						c.requireSuccess(err)
						uninterruptedCount++
					}
					operationIndex, faultIndex = c.random.IntN(1+c.random.IntN(250)), c.random.IntN(len(faults))
				}
				c.disk.SetHook(nil)
				c.disk.LosePower()
				c.requireSuccess(c.runProcess(workloadStepCount))
			}
		})
	}
}

// R21: a crash leaves unsynced writes and renames, which Open must sync before it exposes them.
func TestStateAfterOpenSurvivesPowerLoss(t *testing.T) {
	for seed := range 800 {
		c := crashTest{harness: newHarness(t, uint64(seed))}
		c.injectAtOperation(seed%100, func() error { c.disk.Crash(); return nil })
		if err := c.runProcess(workloadStepCount); !errors.Is(err, vfstest.ErrCrashed) {
			t.Fatalf("seed=%d: process ended with %v, expected ErrCrashed", seed, err)
		}
		for range 2 {
			c.requireSuccess(c.runProcess(0))
			c.disk.LosePower()
		}
	}
}

// F17.
func TestNothingIsAcknowledgedAfterFailedSync(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	h.requireSuccess(h.commitRequests(h.makeRecord("before", 0, 10)))
	h.waitForPreparedSegments()
	var syncCount atomic.Int64
	h.disk.SetHook(func(kind vfstest.OperationKind, _ string) error {
		if kind == vfstest.OperationSync && syncCount.Add(1) == 1 {
			return syscall.EIO
		}
		return nil
	})
	for _, records := range [][]byte{h.makeRecord("failed", 0, 10), h.makeRecord("after", 0, 10), h.acknowledged["before"], nil} {
		if err := h.commitRequests(records); !errors.Is(err, syscall.EIO) {
			t.Errorf("commit of %d bytes = %v, expected EIO", len(records), err)
		}
	}
	if recordCount := len(h.readAllRecords()); recordCount != 1 {
		t.Errorf("table holds %d records, expected 1", recordCount)
	}
	for index, err := range []error{h.store.Err(), h.store.SetMetadata([]byte("x")), h.store.Close()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("result %d = %v, expected EIO", index, err)
		}
	}
	if syncCount.Load() != 1 {
		t.Errorf("store issued %d syncs, expected none after the failed one", syncCount.Load())
	}
	h.restartStore()
}

// stallNextSync blocks the sync of the next batch until resume is called. stalled is closed when it blocks.
func (h *harness) stallNextSync() (stalled <-chan struct{}, resume func()) {
	h.requireSuccess(h.commitRequests(h.makeRecord("first", 0, 1)))
	h.waitForPreparedSegments()
	started, resumed := make(chan struct{}), make(chan struct{})
	h.disk.SetHook(func(kind vfstest.OperationKind, path string) error {
		if kind == vfstest.OperationSync && strings.Contains(path, segmentNamePrefix) {
			h.disk.SetHook(nil)
			close(started)
			<-resumed
		}
		return nil
	})
	return started, func() { close(resumed) }
}

// R1.
func TestRecordIsInvisibleUntilSynced(t *testing.T) {
	h := newHarness(t, 1)
	h.restartStore()
	stalled, resume := h.stallNextSync()
	sequence, result := h.store.CommitSequence(), make(chan error, 1)
	h.requireSuccess(h.store.Commit(h.makeRecord("name", 0, 10), func(err error) { result <- err }))
	<-stalled
	if h.readAllRecords()["name"] != nil || len(result) > 0 || h.store.CommitSequence() != sequence {
		t.Error("record is visible, acknowledged or counted in CommitSequence before its sync")
	}
	resume()
	h.requireSuccess(<-result)
	if h.readAllRecords()["name"] == nil || h.store.CommitSequence() != sequence+1 {
		t.Error("acknowledged record is invisible or not counted in CommitSequence")
	}
}
