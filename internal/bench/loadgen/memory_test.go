package loadgen

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// memoryTarget is a linearizable store. Tests run it on the simulated clock of testing/synctest.
type memoryTarget struct {
	// beforeRequest delays or fails a request.
	beforeRequest func(firstName string) error
	// dropsWrites acknowledges writes without applying them.
	dropsWrites bool

	mutex       sync.Mutex
	values      map[string][]byte
	writeCounts map[string]int
}

func (m *memoryTarget) OpenSession(context.Context, int) (target.Session, error) { return m, nil }
func (*memoryTarget) GetClientStats() report.ClientStats                         { return report.ClientStats{} }
func (*memoryTarget) Close()                                                     {}

func (m *memoryTarget) Read(names []string) (results []quoreg.Result) {
	err := m.beforeRequest(names[0])
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range names {
		result := quoreg.Result{Value: m.values[name], Err: err}
		if result.Value == nil {
			result.Err = quoreg.ErrNotFound
		}
		results = append(results, result)
	}
	return results
}

func (m *memoryTarget) Write(entries []quoreg.Entry) (failures []error) {
	err := m.beforeRequest(entries[0].Name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if failures = append(failures, err); err == nil && !m.dropsWrites {
			m.values[entry.Name] = bytes.Clone(entry.Value)
			m.writeCounts[entry.Name]++
		}
	}
	return failures
}

func sleepOneMillisecond(string) error {
	time.Sleep(time.Millisecond)
	return nil
}

func newMemoryTarget() *memoryTarget {
	return &memoryTarget{beforeRequest: sleepOneMillisecond, values: map[string][]byte{}, writeCounts: map[string]int{}}
}

func preloadMemory(t *testing.T, dataset Dataset) (*Generator, *memoryTarget) {
	t.Helper()
	store := newMemoryTarget()
	return preloadTarget(t, dataset, store), store
}

func preloadTarget(t testing.TB, dataset Dataset, store target.Target) *Generator {
	t.Helper()
	generator, err := New(dataset)
	if err == nil {
		err = generator.Preload(t.Context(), store)
	}
	if err != nil {
		t.Fatal(err)
	}
	return generator
}

func newTestLoad(rate float64, duration time.Duration) Load {
	load := NewLoad(rate)
	load.Duration, load.Reads.SessionCount, load.Writes.SessionCount = duration, 64, 64
	return load
}

func startRun(t testing.TB, generator *Generator, store target.Target, load Load) *Run {
	t.Helper()
	run, err := generator.Start(t.Context(), store, load)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func expectInRange[Number ~float64 | uint64 | int](t *testing.T, label string, actual, lowest, highest Number) {
	t.Helper()
	if isInRange := actual >= lowest && actual <= highest; !isInRange {
		t.Errorf("%s = %v, expected %v to %v", label, actual, lowest, highest)
	}
}
