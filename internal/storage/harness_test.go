package storage

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestMain(m *testing.M) {
	// The fuzzing engine leaves a signal handler running.
	goleak.VerifyTestMain(m, goleak.IgnoreTopFunction("os/signal.NotifyContext.func1"))
}

var allHashes = register.HashRange{Last: math.MaxUint64}

// harness runs a sequence of stores on one disk and records what they acknowledged.
type harness struct {
	testing.TB
	disk         *vfstest.MemoryDisk
	runtime      platform.Runtime
	options      Options
	store        *Store
	random       *rand.Rand
	counter      uint64
	acknowledged map[string]register.Record
}

func newHarness(t testing.TB, seed uint64) *harness {
	h := &harness{
		TB:           t,
		runtime:      platform.System{},
		disk:         vfstest.NewMemoryDisk(seed),
		options:      Options{Directory: "/data", MaxSegmentBytes: 8 * vfs.BlockBytes, CommitInterval: time.Nanosecond},
		random:       rand.New(rand.NewPCG(seed, 1)),
		acknowledged: map[string]register.Record{},
	}
	t.Cleanup(h.closeStore)
	return h
}

// newVirtualClockHarness is newHarness inside synctest.Test.
func newVirtualClockHarness(t *testing.T, seed uint64) *harness {
	h := newHarness(t, seed)
	h.runtime = testkit.VirtualClockRuntime{}
	return h
}

func (h *harness) requireSuccess(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

// closeStore ignores the error of a store that failed or crashed.
func (h *harness) closeStore() {
	if h.store != nil {
		_ = h.store.Close()
	}
}

// openStore closes the previous store and opens the next, without starting it.
func (h *harness) openStore() (err error) {
	h.closeStore()
	options := h.options
	if options.FileSystem == nil {
		options.FileSystem = h.disk.Mount()
	}
	h.store, err = Open(h.runtime, options)
	return err
}

// restartStore opens and starts a store that must be undamaged and hold every acknowledged record.
func (h *harness) restartStore() {
	h.Helper()
	h.requireSuccess(h.openStore())
	h.requireSuccess(h.store.Damage())
	h.checkAcknowledged()
	h.store.Start()
}

// makeRecord returns a record above all earlier ones.
func (h *harness) makeRecord(name string, flags register.Flags, valueBytes int) register.Record {
	h.counter++
	return register.AppendRecord(
		nil,
		name,
		register.Tag{Counter: h.counter},
		flags,
		bytes.Repeat([]byte{byte(h.counter) | 1}, valueBytes),
	)
}

// makeRandomRecord returns a record of up to several blocks. Some names are rewritten rarely, so compaction copies
// them.
func (h *harness) makeRandomRecord() register.Record {
	number, valueBytes := h.random.IntN(1+h.random.IntN(12)), h.random.IntN(300)
	if h.random.IntN(5) == 0 {
		valueBytes = h.random.IntN(3 * vfs.BlockBytes)
	}
	if number%4 == 3 {
		return h.makeRecord(fmt.Sprint("system/", number), register.FlagSystem, valueBytes)
	}
	return h.makeRecord(fmt.Sprint("user/", number), 0, valueBytes)
}

// commitRequests commits the requests concurrently, waits for all of them and returns the last error.
func (h *harness) commitRequests(requests ...[]byte) (lastErr error) {
	results := make([]chan error, len(requests))
	for index, records := range requests {
		results[index] = make(chan error, 1)
		if err := h.store.Commit(records, func(err error) { results[index] <- err }); err != nil {
			results[index] <- err
		}
	}
	for index, records := range requests {
		if err := <-results[index]; err != nil {
			lastErr = err
			continue
		}
		for record := range register.Records(records) {
			if previous := h.acknowledged[string(record.Name())]; previous == nil || previous.Tag().Less(record.Tag()) {
				h.acknowledged[string(record.Name())] = record
			}
		}
	}
	return lastErr
}

func (h *harness) readAllRecords() map[string]register.Record {
	records := h.store.Table().AppendSystemRecords(nil)
	h.store.Table().RLock()
	h.store.Table().
		VisitRange(allHashes, math.MaxInt, func(record register.Record) { records = append(records, record...) })
	h.store.Table().RUnlock()
	recordsByName := map[string]register.Record{}
	for record := range register.Records(records) {
		recordsByName[string(record.Name())] = record
	}
	return recordsByName
}

// countLostRecords counts the acknowledged records for which the table holds neither them nor a higher tag.
func (h *harness) countLostRecords() (lostCount int) {
	stored := h.readAllRecords()
	for name, expected := range h.acknowledged {
		if actual := stored[name]; actual == nil ||
			(!expected.Tag().Less(actual.Tag()) && !bytes.Equal(actual, expected)) {
			lostCount++
		}
	}
	return lostCount
}

func (h *harness) checkAcknowledged() {
	h.Helper()
	if lostCount := h.countLostRecords(); lostCount > 0 {
		h.Fatalf("%d of %d acknowledged records are lost", lostCount, len(h.acknowledged))
	}
}

// waitForPreparedSegments returns once the maintainer has no segment to prepare.
func (h *harness) waitForPreparedSegments() {
	h.store.waitUntil(func() bool { return len(h.store.prepared) == preparedSegmentCount })
}
