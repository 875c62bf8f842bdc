package table

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const denseRecordCount = 5000

// newDenseTable returns a table whose last partition is as full as in a cluster of 20 million names.
func newDenseTable() *Table {
	dense := New()
	var name []byte
	for number, recordCount := int64(1e12), 0; recordCount < denseRecordCount; number++ {
		name = strconv.AppendInt(name[:0], number, 10)
		if register.HashName(name)>>partitionShift == PartitionCount-1 {
			record := register.AppendRecord(nil, name, register.Tag{Counter: 1}, 0, make([]byte, 100))
			recordCount += dense.Merge(record, 1)
		}
	}
	return dense
}

func TestConsecutiveRangesOfOnePartitionVisitEachRecordOnce(t *testing.T) {
	dense := newDenseTable()
	recordBytes := int(dense.Stats().RecordBytes / denseRecordCount)
	for _, maxBytes := range []int{1000, 25_600, 256_000, 1 << 20} {
		visitedCount, names := 0, map[string]bool{}
		for hashes, lastHash := allHashes, uint64(0); lastHash != hashes.Last; hashes.First = lastHash + 1 {
			visitedBytes := 0
			lastHash = dense.VisitRange(hashes, maxBytes, func(record register.Record) {
				names[string(record.Name())] = true
				visitedBytes += len(record)
				visitedCount++
			})
			if visitedBytes >= maxBytes+recordBytes || (visitedBytes < maxBytes && lastHash != hashes.Last) {
				t.Fatalf("VisitRange(%+v) visited %d bytes, expected %d", hashes, visitedBytes, maxBytes)
			}
		}
		if visitedCount != denseRecordCount || len(names) != denseRecordCount {
			t.Errorf("maxBytes=%d: %d visits of %d names, expected %d",
				maxBytes, visitedCount, len(names), denseRecordCount)
		}
	}
}

func BenchmarkVisitRange(b *testing.B) {
	dense := newDenseTable()
	for _, maxBytes := range []int{25_600, 256_000} {
		b.Run(fmt.Sprint(maxBytes), func(b *testing.B) {
			hashes, recordCount := allHashes, 0
			startNanoseconds := getCPUNanoseconds(b)
			for b.Loop() {
				hashes.First = dense.VisitRange(hashes, maxBytes, func(register.Record) { recordCount++ }) + 1
			}
			b.ReportMetric((getCPUNanoseconds(b)-startNanoseconds)/float64(recordCount), "cpu-ns/record")
		})
	}
}
