package loadgen

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

type arrayRecord struct {
	mutex sync.Mutex
	value [100]byte
}

// arrayTarget is a minimal correct store, and also a session of it.
type arrayTarget struct {
	records  []arrayRecord
	values   [][100]byte
	results  []quoreg.Result
	failures []error
}

func (a *arrayTarget) OpenSession(context.Context, int) (target.Session, error) {
	return &arrayTarget{records: a.records}, nil
}
func (*arrayTarget) GetClientStats() report.ClientStats { return report.ClientStats{} }
func (*arrayTarget) Close()                             {}

func (a *arrayTarget) lockRecord(name string) *arrayRecord {
	index, _ := strconv.Atoi(name[len(name)-nameDigitCount:])
	a.records[index].mutex.Lock()
	return &a.records[index]
}

func (a *arrayTarget) Read(names []string) []quoreg.Result {
	a.values, a.results = resizeSlice(a.values, len(names)), resizeSlice(a.results, len(names))
	for index, name := range names {
		record := a.lockRecord(name)
		a.values[index], a.results[index].Value = record.value, a.values[index][:]
		record.mutex.Unlock()
	}
	return a.results
}

func (a *arrayTarget) Write(entries []quoreg.Entry) []error {
	for _, entry := range entries {
		record := a.lockRecord(entry.Name)
		copy(record.value[:], entry.Value)
		record.mutex.Unlock()
	}
	a.failures = resizeSlice(a.failures, len(entries))
	return a.failures
}

// BenchmarkGenerator reports the CPU time of the generator and arrayTarget together. A profile separates them.
func BenchmarkGenerator(b *testing.B) {
	for _, recordCount := range []int{100_000, 1_000_000} {
		for _, batchSize := range []int{1024, 1} {
			b.Run(fmt.Sprintf("records=%d/batch=%d", recordCount, batchSize), func(b *testing.B) {
				store := &arrayTarget{records: make([]arrayRecord, recordCount)}
				generator, load := preloadTarget(b, NewDataset(recordCount), store), newTestLoad(2e6, 3*time.Second)
				load.Reads = Shape{SessionCount: 16, BatchSize: batchSize, BatchDelay: time.Millisecond}
				load.Writes = load.Reads
				for b.Loop() {
					result := startRun(b, generator, store, load).Wait()
					sentCount := result.Total.Reads.Count + result.Total.Writes.Count - result.Total.CountErrors()
					b.ReportMetric(result.CPUSeconds*1e9/float64(sentCount), "ns/op")
				}
				if err := generator.Verify(b.Context(), store).Err(); err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}
