package table

import (
	"fmt"
	"math"
	"reflect"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// largeTagNameCount splits a partition three times.
const largeTagNameCount = 50_000

var hashTagHasher = register.Hasher{UsesHashTags: true}

func mergeTaggedNames(tested *Table, hashTag string, nameCount int) {
	var records []byte
	for index := range nameCount {
		name := fmt.Sprintf("driver/{%s}/%06d", hashTag, index)
		records = register.AppendRecord(records, name, register.Tag{Counter: 1}, 0, nil)
	}
	tested.Merge(records, 0)
}

func newTableWithLargeTag() *Table {
	tested := New()
	tested.SetHasher(hashTagHasher)
	mergeTaggedNames(tested, "lagos", largeTagNameCount)
	return tested
}

func TestLargeHashTagIsVisitedInSmallSteps(t *testing.T) {
	const maxBytes = 10_000
	tested, visitCounts := newTableWithLargeTag(), make(map[string]int)
	for leaf, covered := range tested.nonemptyLeaves(allHashes) {
		if leaf.recordCount > maxLeafRecordCount {
			t.Fatalf("leaf %+v has %d records, expected at most %d", covered, leaf.recordCount, maxLeafRecordCount)
		}
	}
	for hashes, lastHash := allHashes, uint64(0); lastHash != hashes.Last; hashes.First = lastHash + 1 {
		visitedBytes := 0
		lastHash = tested.VisitRange(hashes, maxBytes, func(record register.Record) {
			visitCounts[string(record.Name())]++
			if visitedBytes >= maxBytes || visitCounts[string(record.Name())] > 1 {
				t.Fatalf("%q is repeated, or follows %d bytes", record.Name(), visitedBytes)
			}
			if tested.Find(tested.makeKey(record)) == nil {
				t.Fatalf("Find(%q) = nil, expected the visited record", record.Name())
			}
			visitedBytes += len(record)
		})
	}
	if len(visitCounts) != largeTagNameCount {
		t.Errorf("visited %d names, expected %d", len(visitCounts), largeTagNameCount)
	}
}

func TestSetHasherDuringCompactionPassKeepsEveryRecord(t *testing.T) {
	tested, expected, pass, visitedCount := New(), newTableWithLargeTag(), CompactionPass{}, 0
	countVisit := func(register.Record) { visitedCount++ }
	mergeTaggedNames(tested, "lagos", largeTagNameCount)
	tested.AdvancePass(&pass, 1, PartitionCount-100, math.MaxInt, math.MaxInt32, countVisit)
	tested.SetHasher(hashTagHasher)
	if tested.Digest() != expected.Digest() || tested.Stats() != expected.Stats() {
		t.Errorf("reindexed table has %+v, expected %+v and the same digest", tested.Stats(), expected.Stats())
	}
	for !pass.IsComplete() {
		previousCount := visitedCount
		tested.AdvancePass(&pass, 1, 1, math.MaxInt, math.MaxInt32, countVisit)
		if visitedCount-previousCount > maxLeafRecordCount {
			t.Fatalf("one step visited %d records, expected at most %d", visitedCount-previousCount, maxLeafRecordCount)
		}
	}
	if visitedCount != largeTagNameCount {
		t.Errorf("the pass visited %d records, expected %d", visitedCount, largeTagNameCount)
	}
}

func TestSummariesDoNotDependOnSplits(t *testing.T) {
	const remainingCount = 1000
	split, unsplit := newTableWithLargeTag(), New()
	unsplit.SetHasher(hashTagHasher)
	var ranges []register.HashRange
	split.VisitSummaries(0, func(summary RangeSummary) { ranges = append(ranges, summary.Hashes) })
	split.DropRange(allHashes, largeTagNameCount-remainingCount)
	split.VisitRange(allHashes, math.MaxInt, func(record register.Record) { unsplit.Merge(record, 0) })
	recordCount := 0
	for _, hashes := range ranges {
		actual, expected := split.SummarizeRange(hashes), unsplit.SummarizeRange(hashes)
		if actual != expected {
			t.Fatalf("summary of the split table = %+v, expected %+v", actual, expected)
		}
		recordCount += actual.RecordCount
	}
	if recordCount != remainingCount {
		t.Errorf("the summaries cover %d records, expected %d", recordCount, remainingCount)
	}
	split.DropRange(allHashes, math.MaxInt)
	if split.stats != (Stats{}) || split.Digest() != 0 {
		t.Errorf("the emptied table has %+v and digest %#x, expected zeros", split.stats, split.Digest())
	}
}

func TestListLargestHashTags(t *testing.T) {
	tested := newTableWithLargeTag()
	for hashTag, nameCount := range map[string]int{"accra": 700, "kano": 30, "": 5000} {
		mergeTaggedNames(tested, hashTag, nameCount)
	}
	expected := []register.HashTagSize{
		{HashTag: []byte("lagos"), RecordCount: largeTagNameCount}, {HashTag: []byte("accra"), RecordCount: 700},
	}
	if actual := tested.ListLargestHashTags(2); !reflect.DeepEqual(actual, expected) {
		t.Errorf("ListLargestHashTags(2) = %v, expected %v", actual, expected)
	}
}
