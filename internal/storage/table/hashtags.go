package table

import (
	"cmp"
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	hashTagShift = 64 - register.HashTagBits
	// minHashTagSampleCount names tell apart the hash tags that share their hash bits, with an error of about 2%.
	minHashTagSampleCount = 512
)

// ListLargestHashTags returns up to maxCount hash tags, in descending order of size. A size is estimated from a sample
// if a large tag shares its hash bits with other names or has tombstones. It takes the lock for one tag at a time.
func (t *Table) ListLargestHashTags(maxCount int) (sizes []register.HashTagSize) {
	var partitions []RangeSummary
	t.VisitSummaries(math.MaxInt, func(summary RangeSummary) { partitions = append(partitions, summary) })
	slices.SortStableFunc(partitions, func(a, b RangeSummary) int { return cmp.Compare(b.RecordCount, a.RecordCount) })
	for _, largest := range partitions[:min(len(partitions), maxCount)] {
		for index := range uint64(1 << (partitionShift - hashTagShift)) {
			hashes := getAlignedRange(largest.Hashes.First+index<<hashTagShift, hashTagShift)
			sizes = t.appendHashTagSizes(sizes, t.SummarizeRange(hashes))
		}
	}
	slices.SortFunc(sizes, func(a, b register.HashTagSize) int {
		return cmp.Or(cmp.Compare(b.RecordCount, a.RecordCount), slices.Compare(a.HashTag, b.HashTag))
	})
	return sizes[:min(len(sizes), maxCount)]
}

// appendHashTagSizes divides the records of summary among the hash tags of a sample of them.
func (t *Table) appendHashTagSizes(sizes []register.HashTagSize, summary RangeSummary) []register.HashTagSize {
	t.RLock()
	defer t.RUnlock()
	sampleCount, counts := int64(0), make(map[string]int64)
	for leaf := range t.nonemptyLeaves(summary.Hashes) {
		for occupied := range leaf.occupiedSlots {
			if !containsHash(summary.Hashes, occupied.hash) {
				continue
			}
			sampleCount++
			if record := t.arena.getRecord(occupied); !record.IsTombstone() {
				counts[string(register.FindHashTag(record.Name()))]++
			}
		}
		if sampleCount >= minHashTagSampleCount {
			break
		}
	}
	delete(counts, "")
	for hashTag, count := range counts {
		recordCount := count * int64(summary.RecordCount) / sampleCount
		sizes = append(sizes, register.HashTagSize{HashTag: []byte(hashTag), RecordCount: recordCount})
	}
	return sizes
}
