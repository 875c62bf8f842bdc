package table

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// runAfterEachChange calls check after each operation that changes the names or the sizes of a leaf.
func runAfterEachChange(t *testing.T, check func(t *testing.T, tested *Table)) {
	tested := New()
	mergeNames := func(format string, count int, counter uint64, valueBytes int) {
		var records []byte
		for index := range count {
			name := fmt.Sprintf(format, index)
			records = register.AppendRecord(records, name, register.Tag{Counter: counter}, 0, make([]byte, valueBytes))
		}
		tested.Merge(records, 0)
	}
	for _, change := range []struct {
		name  string
		apply func()
	}{
		{"inserts", func() {
			mergeNames("driver/%d", 100_000, 1, 10)
			mergeNames("config/%d", 10, 1, 10)
			mergeNames("%d", 3, 1, 10)
			mergeNames("zone/{lagos}/%d", 3, 1, 10)
		}},
		{"overwrites in place", func() { mergeNames("driver/%d", 1000, 2, 9) }},
		{"overwrites in other cells", func() { mergeNames("driver/%d", 1000, 3, 100) }},
		{"another hasher", func() { tested.SetHasher(hashTagHasher) }},
		{"splits", func() { mergeTaggedNames(tested, "lagos", largeTagNameCount) }},
		{"drops", func() { tested.DropRange(register.HashRange{First: 1 << 60, Last: 1<<62 + 1<<51}, math.MaxInt) }},
	} {
		change.apply()
		t.Run(change.name, func(t *testing.T) { check(t, tested) })
	}
}

func TestPrefixScanVisitsEveryMatchAndFewOtherRecords(t *testing.T) {
	runAfterEachChange(t, func(t *testing.T, tested *Table) {
		for prefix, isRare := range map[string]bool{
			"": false, "d": false, "driver/12": false, "driver/{lagos}/0001": false, "1": false, "co": false,
			"con": false, "config/": true, "config/7": true, "zone/{lagos}": true, "absent": true,
		} {
			var visitedCount, actual, expected int
			countMatch := func(count *int, record register.Record) {
				if bytes.HasPrefix(record.Name(), []byte(prefix)) {
					*count++
				}
			}
			tested.VisitRange(allHashes, math.MaxInt, func(record register.Record) { countMatch(&expected, record) })
			tested.VisitCandidates(allHashes, []byte(prefix), math.MaxInt, func(record register.Record) {
				visitedCount++
				countMatch(&actual, record)
			})
			if actual != expected {
				t.Errorf("prefix=%q: VisitCandidates found %d names, expected %d", prefix, actual, expected)
			}
			if limit := int(tested.Stats().RecordCount / 20); isRare && visitedCount > limit {
				t.Errorf("prefix=%q: VisitCandidates read %d records, expected at most %d", prefix, visitedCount, limit)
			}
		}
	})
}

func TestMeasureRangeEqualsTheSizeOfTheRecords(t *testing.T) {
	runAfterEachChange(t, func(t *testing.T, tested *Table) {
		tagHash := hashTagHasher.HashNameString("{lagos}")
		for _, hashes := range []register.HashRange{allHashes, {Last: tagHash}, {First: math.MaxUint64 / 3, Last: 1 << 63}} {
			var expected int64
			tested.VisitRange(hashes, math.MaxInt, func(record register.Record) { expected += int64(len(record)) })
			actual, slotCount := tested.MeasureRange(hashes)
			if actual != expected || (hashes == allHashes && slotCount > 0) {
				t.Errorf("MeasureRange(%+v) = %d bytes after %d slots, expected %d", hashes, actual, slotCount, expected)
			}
		}
	})
}
