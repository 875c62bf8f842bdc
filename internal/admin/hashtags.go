package admin

import (
	"cmp"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// statusHashTagCount is the length of each list of hash tags in a Status.
const statusHashTagCount = 5

// HashTagReport describes one hash tag. It has RecordCount or RatePerSecond, depending on its list.
type HashTagReport struct {
	HashTag string `json:"hash_tag"`
	// Encoded is set if HashTag is not UTF-8, which JSON cannot hold.
	Encoded       []byte            `json:"hash_tag_base64,omitempty"`
	RecordCount   int64             `json:"record_count,omitzero"`
	RatePerSecond int64             `json:"rate_per_second,omitzero"`
	Shard         int               `json:"shard"`
	Group         directory.GroupID `json:"group"`
}

// HashTagRanking lists hash tags in descending order. It is empty for a cluster without hash tags.
type HashTagRanking struct {
	LargestHashTags []HashTagReport `json:"largest_hash_tags,omitempty"`
	BusiestHashTags []HashTagReport `json:"busiest_hash_tags,omitempty"`
}

// Truncate returns the first maxCount hash tags of each list.
func (r HashTagRanking) Truncate(maxCount int) HashTagRanking {
	return HashTagRanking{
		LargestHashTags: r.LargestHashTags[:min(len(r.LargestHashTags), maxCount)],
		BusiestHashTags: r.BusiestHashTags[:min(len(r.BusiestHashTags), maxCount)],
	}
}

// rankHashTags takes the highest record count that a node reports for each hash tag, because one group has all of its
// names. It adds up the rates, because each operation queries only one quorum.
func rankHashTags(current *directory.Directory, samples []wire.HotNames) (ranking HashTagRanking) {
	recordCounts, rates := make(map[string]int64), make(map[string]int64)
	for _, sample := range samples {
		for _, size := range sample.LargestHashTags {
			recordCounts[string(size.HashTag)] = max(recordCounts[string(size.HashTag)], size.RecordCount)
		}
		for _, load := range sample.BusiestHashTags {
			rates[string(load.Name)] += int64(load.RatePerSecond / quorum.Size)
		}
	}
	ranking.LargestHashTags, ranking.BusiestHashTags = listHashTags(current, recordCounts), listHashTags(current, rates)
	for index, report := range ranking.LargestHashTags {
		ranking.LargestHashTags[index].RecordCount = recordCounts[report.HashTag]
	}
	for index, report := range ranking.BusiestHashTags {
		ranking.BusiestHashTags[index].RatePerSecond = rates[report.HashTag]
	}
	return ranking
}

// listHashTags locates the hash tags of weights, in descending order of weight.
func listHashTags(current *directory.Directory, weights map[string]int64) (reports []HashTagReport) {
	compareWeights := func(a, b string) int { return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b)) }
	for _, hashTag := range slices.SortedFunc(maps.Keys(weights), compareWeights) {
		shard := current.GetShardOfName("{" + hashTag + "}")
		report := HashTagReport{HashTag: hashTag, Shard: shard, Group: current.GetPlacement(shard).Owner.Group}
		if !utf8.ValidString(hashTag) {
			report.Encoded = []byte(hashTag)
		}
		reports = append(reports, report)
	}
	return reports
}
