package table

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const benchmarkNameBytes = len("driver/00000000")

// benchmarkWorkload generates uniformly random names without memory accesses of its own.
type benchmarkWorkload struct {
	table       *Table
	recordCount int
	random      *rand.Rand
	value       [100]byte
}

func newBenchmarkWorkload(recordCount int) *benchmarkWorkload {
	workload := &benchmarkWorkload{table: New(), recordCount: recordCount, random: rand.New(rand.NewPCG(1, 1))}
	var records []byte
	for number := range recordCount {
		if records = workload.appendRecord(records, number, 1); number%256 == 0 || number == recordCount-1 {
			workload.table.Merge(records, 1)
			records = records[:0]
		}
	}
	return workload
}

func appendDriverName(buffer []byte, number int) []byte {
	buffer = append(buffer, "driver/"...)
	for shift := 28; shift >= 0; shift -= 4 {
		buffer = append(buffer, 'a'+byte(number>>shift&15))
	}
	return buffer
}

func (w *benchmarkWorkload) appendRecord(records []byte, number int, counter uint64) []byte {
	var name [benchmarkNameBytes]byte
	return register.AppendRecord(records, appendDriverName(name[:0], number), register.Tag{Counter: counter}, 0,
		w.value[:])
}

func (w *benchmarkWorkload) fillKeys(keys []Key) {
	for index := range keys {
		keys[index].Name = appendDriverName(keys[index].Name[:0], w.random.IntN(w.recordCount))
	}
	for index := range keys {
		keys[index].Hash = register.HashName(keys[index].Name)
	}
}

func getCPUNanoseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}

// runBatchBenchmark reports the process CPU time per record of runBatch, which includes generating its input.
func runBatchBenchmark(b *testing.B, runBatch func(workload *benchmarkWorkload, batchSize int)) {
	for _, recordCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			workload := newBenchmarkWorkload(recordCount)
			for _, batchSize := range []int{16, 256} {
				b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
					startTime := getCPUNanoseconds(b)
					for b.Loop() {
						runBatch(workload, batchSize)
					}
					b.ReportMetric((getCPUNanoseconds(b)-startTime)/float64(b.N*batchSize), "cpu-ns/record")
				})
			}
		})
	}
}

func BenchmarkVisitBatch(b *testing.B) {
	keys := make([]Key, 256)
	var reply []byte
	appendValue := func(_ int, record register.Record) { reply = append(reply, record.Value()...) }
	runBatchBenchmark(b, func(workload *benchmarkWorkload, batchSize int) {
		workload.fillKeys(keys[:batchSize])
		reply = reply[:0]
		reader := workload.table.OpenReader()
		reader.VisitBatch(keys[:batchSize], true, appendValue)
		reader.Close()
	})
}

func BenchmarkFind(b *testing.B) {
	keys := make([]Key, 256)
	var reply []byte
	runBatchBenchmark(b, func(workload *benchmarkWorkload, batchSize int) {
		workload.fillKeys(keys[:batchSize])
		workload.table.RLock()
		reply = reply[:0]
		for _, key := range keys[:batchSize] {
			reply = append(reply, workload.table.Find(key).Value()...)
		}
		workload.table.RUnlock()
	})
}

func BenchmarkMerge(b *testing.B) {
	var records []byte
	counter := uint64(1)
	runBatchBenchmark(b, func(workload *benchmarkWorkload, batchSize int) {
		records, counter = records[:0], counter+1
		for range batchSize {
			records = workload.appendRecord(records, workload.random.IntN(workload.recordCount), counter)
		}
		workload.table.Merge(records, 1)
	})
}

// BenchmarkLargeTable measures the passes of scans, reclamation and moves over 10 million records.
func BenchmarkLargeTable(b *testing.B) {
	const recordCount, chunkBytes = 10_000_000, 256 << 10
	workload := newBenchmarkWorkload(recordCount)
	measure := func(name string, runStep func() (recordCount int)) {
		b.Run(name, func(b *testing.B) {
			startTime, totalCount := getCPUNanoseconds(b), 0
			for b.Loop() {
				totalCount += runStep()
			}
			b.ReportMetric((getCPUNanoseconds(b)-startTime)/float64(totalCount), "cpu-ns/record")
		})
	}
	hashes := allHashes
	measure("list", func() (visitedCount int) {
		hashes.First = 1 + workload.table.VisitRange(hashes, chunkBytes, func(record register.Record) {
			visitedCount += int(record.Name()[0] / 'd')
		})
		return visitedCount
	})
	var listed, marked []byte
	measure("mark", func() int {
		listed, marked = listed[:0], marked[:0]
		hashes.First = 1 + workload.table.VisitRange(hashes, chunkBytes, func(record register.Record) {
			listed = append(listed, record...)
		})
		for record := range register.Records(listed) { // The larger value changes the size class.
			version := register.Version{Tag: register.Tag{Counter: record.Mark() + 1}, Mark: record.Mark() + 2}
			marked = register.AppendExpiringRecord(marked, record.Name(), version, 0, 0,
				listed[:len(record.Value())+16])
		}
		return workload.table.Merge(marked, 1)
	})
	measure("drop", func() int { return workload.table.DropRange(allHashes, 512) })
}
