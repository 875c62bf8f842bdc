package table

import (
	"math"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestRecentHashesAreThoseOfTheNewestGenerationsOfEachSpace(t *testing.T) {
	const cellBytes = 32
	table := New()
	for index, generation := range []Generation{
		SegmentGeneration(math.MaxInt16), SegmentGeneration(math.MaxInt16 + 1), SegmentGeneration(math.MaxInt16 + 3),
		LogGeneration(7), LogGeneration(8),
	} {
		table.Merge(register.AppendRecord(nil, "abcde"[index:index+1], register.Tag{Counter: 1}, 0, nil), generation)
	}
	for minBytes, names := range map[int64]string{1: "ce", cellBytes + 1: "bcde", 9 * cellBytes: "abcde"} {
		var expected []uint64
		for _, name := range names {
			expected = append(expected, register.HashNameString(string(name)))
		}
		actual := table.AppendRecentHashes(nil, allHashes, table.SelectRecentGenerations(minBytes))
		slices.Sort(expected)
		slices.Sort(actual)
		if !slices.Equal(actual, expected) {
			t.Errorf("minBytes=%d: hashes=%v, expected those of %q, %v", minBytes, actual, names, expected)
		}
	}
}

func TestRemainderExcludesEveryNameOfAHash(t *testing.T) {
	whole, remainder := New(), New()
	other := register.AppendRecord(nil, "other", register.Tag{Counter: 1}, 0, nil)
	whole.Merge(other, 0)
	remainder.Merge(other, 0)
	names, expectedBytes := makeCollidingNames(t, 3), 0
	for index, name := range names {
		record := register.AppendRecord(nil, name, register.Tag{Counter: uint64(1 + index)}, 0, nil)
		whole.Merge(record, 0)
		expectedBytes += len(record)
	}
	hash, expectedDigest := register.HashNameString(names[0]), remainder.SummarizeRange(allHashes).Digest
	var summaries []HashSummary
	actualDigest := whole.SummarizeRemainder(allHashes, []uint64{hash, hash + 1}, func(_ int, summary HashSummary) {
		summaries = append(summaries, summary)
	})
	expected := []HashSummary{
		{Hash: hash, Digest: whole.SummarizeRange(allHashes).Digest - expectedDigest, RecordBytes: expectedBytes},
		{Hash: hash + 1},
	}
	if actualDigest != expectedDigest || !slices.Equal(summaries, expected) {
		t.Errorf("remainder=%d, summaries=%+v, expected %d and %+v", actualDigest, summaries, expectedDigest, expected)
	}
	single := whole.SummarizeRange(register.HashRange{First: hash, Last: hash})
	if single.Digest != expected[0].Digest || single.RecordCount != len(names) {
		t.Errorf("summary of the hash is %+v, expected digest=%d", single, expected[0].Digest)
	}
}

// BenchmarkRecentHashes scans the indexes of a table in which 1% of the records are recent.
func BenchmarkRecentHashes(b *testing.B) {
	const recordCount = 5_000_000
	table := New()
	var name, record []byte
	for number := range recordCount {
		name = appendDriverName(name[:0], number)
		record = register.AppendRecord(record[:0], name, register.Tag{Counter: 1}, 0, nil)
		table.Merge(record, SegmentGeneration(uint64(number/(recordCount/100))))
	}
	var hashes []uint64
	for b.Loop() {
		hashes = table.AppendRecentHashes(hashes[:0], allHashes, table.SelectRecentGenerations(1))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}
