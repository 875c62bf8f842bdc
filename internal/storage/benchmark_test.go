package storage

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// diskBenchmark runs a store with default options on the real file system.
type diskBenchmark struct {
	*harness
	recordCount uint64
	// hotCount is the number of names that are rewritten.
	hotCount uint64
	records  []byte
}

func newDiskBenchmark(b *testing.B, recordCount uint64) *diskBenchmark {
	// Writing each name once and then 4 times at random reaches the steady state of compaction.
	return loadDiskBenchmark(b, recordCount, recordCount, 5*recordCount)
}

// loadDiskBenchmark writes writeCount records, of which the first recordCount have distinct names.
func loadDiskBenchmark(b *testing.B, recordCount, hotCount, writeCount uint64) *diskBenchmark {
	options := Options{FileSystem: vfs.OS{}, Directory: b.TempDir()}
	d := &diskBenchmark{harness: newHarness(b, 1), recordCount: recordCount, hotCount: hotCount}
	d.options = options
	d.restartStore()
	for d.counter < writeCount {
		d.commitAndWait(d.makeRequest(int(min(recordCount, 4000))))
	}
	return d
}

func (d *diskBenchmark) commitAndWait(records []byte) {
	result := make(chan error, 1)
	d.requireSuccess(d.store.Commit(records, func(err error) { result <- err }))
	d.requireSuccess(<-result)
}

// makeRequest returns records of 145 bytes. They are valid until the next call.
func (d *diskBenchmark) makeRequest(recordCount int) []byte {
	var value [100]byte
	name := []byte("driver/00000000")
	d.records = d.records[:0]
	for range recordCount {
		number := d.counter
		d.counter++
		if number >= d.recordCount {
			number = d.random.Uint64N(d.hotCount) * (d.recordCount / d.hotCount)
		}
		for index := range 8 {
			name[len(name)-1-index] = 'a' + byte(number>>(4*index)&15)
		}
		d.records = register.AppendRecord(d.records, name, register.Tag{Counter: d.counter}, 0, value[:])
	}
	return d.records
}

func (h *harness) getResourceUsage() (usage syscall.Rusage) {
	h.requireSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

func (h *harness) getCPUTime() time.Duration {
	usage := h.getResourceUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOpenLoopWrites sends 250 records every millisecond and measures latency from the scheduled send time.
func BenchmarkOpenLoopWrites(b *testing.B) {
	const recordsPerRequest = 250
	for _, recordCount := range []uint64{50_000, 1_000_000} {
		b.Run(fmt.Sprintf("records=%d", recordCount), func(b *testing.B) {
			d := newDiskBenchmark(b, recordCount)
			var latencies []time.Duration
			var pending sync.WaitGroup
			var peakDiskBytes int64
			startTime, startCPUTime := time.Now(), d.getCPUTime()
			for index := 0; b.Loop(); index++ {
				scheduledTime := startTime.Add(time.Duration(index) * time.Millisecond)
				time.Sleep(time.Until(scheduledTime))
				pending.Add(1)
				d.requireSuccess(d.store.Commit(d.makeRequest(recordsPerRequest), func(error) {
					latencies = append(latencies, time.Since(scheduledTime))
					pending.Done()
				}))
				if index%100 == 0 {
					peakDiskBytes = max(peakDiskBytes, d.store.Stats().DiskBytes)
				}
			}
			pending.Wait()
			d.requireSuccess(d.store.Err())
			b.ReportMetric(float64(d.getCPUTime()-startCPUTime)/float64(b.N*recordsPerRequest), "cpu-ns/record")
			slices.Sort(latencies)
			b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(latencies[b.N-1].Seconds()*1e3, "max-ms")
			b.ReportMetric(float64(peakDiskBytes)/1e6, "disk-MB")
			b.ReportMetric(float64(d.store.Stats().MemoryBytes)/1e6, "table-MB")
		})
	}
}

var recordCountFlag = flag.Uint64("record-count", 1_000_000, "records of BenchmarkWriteAmplification")

// BenchmarkWriteAmplification rewrites a share of the records at random, 4 times the size of the table per iteration.
// It takes the written bytes from the kernel, so it needs Linux and a real disk.
func BenchmarkWriteAmplification(b *testing.B) {
	const recordsPerRequest, accountedBlockBytes = 2000, 512
	for _, hotPercent := range []uint64{5, 25, 100} {
		b.Run(fmt.Sprintf("rewritten=%d%%", hotPercent), func(b *testing.B) {
			recordCount := *recordCountFlag
			d := loadDiskBenchmark(b, recordCount, recordCount*hotPercent/100, recordCount)
			var requestBytes, peakDiskBytes int64
			startBlockCount, startCPUTime := d.getResourceUsage().Oublock, d.getCPUTime()
			for b.Loop() {
				for range 4 * recordCount / recordsPerRequest {
					d.commitAndWait(d.makeRequest(recordsPerRequest))
					requestBytes += int64(len(d.records))
					peakDiskBytes = max(peakDiskBytes, d.store.getUsage().diskBytes)
				}
			}
			writtenBytes := accountedBlockBytes * (d.getResourceUsage().Oublock - startBlockCount)
			b.ReportMetric(float64(writtenBytes)/float64(requestBytes), "written/requested")
			b.ReportMetric(float64(peakDiskBytes)/float64(d.store.getUsage().table.RecordBytes), "disk/live")
			b.ReportMetric(float64(d.getCPUTime()-startCPUTime)/float64(d.counter-recordCount), "cpu-ns/record")
		})
	}
}

func BenchmarkSequentialCommit(b *testing.B) {
	d := newDiskBenchmark(b, 1000)
	for b.Loop() {
		d.commitAndWait(d.makeRequest(1))
	}
}

func BenchmarkReplayMillionRecords(b *testing.B) {
	d := newDiskBenchmark(b, 1_000_000)
	for b.Loop() {
		d.requireSuccess(d.openStore())
	}
	if actual := d.store.Stats().RecordCount; actual != 1_000_000 {
		b.Fatalf("RecordCount = %d, expected 1000000", actual)
	}
}

// BenchmarkSimulatedStoreLifetime measures what a node's store costs the simulator.
func BenchmarkSimulatedStoreLifetime(b *testing.B) {
	h := newHarness(b, 1)
	b.ReportAllocs()
	for b.Loop() {
		h.disk.Wipe()
		h.requireSuccess(h.openStore())
		h.store.Start()
		h.requireSuccess(h.commitRequests(h.makeRecord("name", 0, 100)))
	}
}
