package transfer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var allHashes = register.HashRange{Last: math.MaxUint64}

// encodeRecords returns recordCount records with the tag counter, or none if counter is 0.
func encodeRecords(recordCount int, counter uint64) (records []byte) {
	for index := 0; index < recordCount && counter > 0; index++ {
		name := fmt.Sprintf("driver/%d", index)
		records = register.AppendRecord(records, name, register.Tag{Counter: counter}, 0, make([]byte, 100))
	}
	return records
}

func TestMergeEntriesSelectsOneVersionPerName(t *testing.T) {
	const recordCount = 500
	for _, testCase := range []struct {
		counters    []uint64
		expected    uint64
		isConfirmed bool
	}{
		{counters: []uint64{2, 2, 2}, expected: 2, isConfirmed: true},
		{counters: []uint64{2, 3, 2}, expected: 3},
		{counters: []uint64{0, 0, 1}, expected: 1},
		{counters: []uint64{2, 2, 2, 2, 2, 2}, expected: 2, isConfirmed: true},
		{counters: []uint64{2, 2, 2, 0, 0, 0}, expected: 2},
		{counters: []uint64{2, 2, 2, 4, 4, 4}, expected: 4},
	} {
		var payloads replyPayloads
		for _, counter := range testCase.counters {
			payloads = append(payloads, encodeRecords(recordCount, counter))
		}
		entries := payloads.mergeEntries(register.Hasher{}, allHashes, 0)
		isSorted := slices.IsSortedFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Hash, b.Hash) })
		if len(entries) != recordCount || !isSorted {
			t.Fatalf("%+v: %d entries, isSorted=%t, expected %d sorted ones", testCase, len(entries), isSorted, recordCount)
		}
		for _, entry := range entries {
			if entry.Record.Tag().Counter != testCase.expected || entry.IsConfirmed != testCase.isConfirmed {
				t.Fatalf("tag=%v, IsConfirmed=%t, expected %+v", entry.Record.Tag(), entry.IsConfirmed, testCase)
			}
		}
	}
}

func TestMergeEntriesOmitsNamesOutsideTheRange(t *testing.T) {
	records := encodeRecords(100, 1)
	payloads := replyPayloads{records, records, records}
	all := payloads.mergeEntries(register.Hasher{}, allHashes, 0)
	for _, expectedCount := range []int{1, 2, 50} {
		hashes := register.HashRange{First: all[10].Hash, Last: all[10+expectedCount-1].Hash}
		if actual := len(payloads.mergeEntries(register.Hasher{}, hashes, 0)); actual != expectedCount {
			t.Errorf("%+v has %d entries, expected %d", hashes, actual, expectedCount)
		}
	}
	if actual := (replyPayloads{nil, nil, nil}).mergeEntries(register.Hasher{}, allHashes, 0); len(actual) > 0 {
		t.Errorf("empty replies have %d entries, expected 0", len(actual))
	}
}

func BenchmarkMergeEntries(b *testing.B) {
	const recordCount = 1800
	records := encodeRecords(recordCount, 1)
	for b.Loop() {
		replyPayloads{records, records, records}.mergeEntries(register.Hasher{}, allHashes, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/name")
}
