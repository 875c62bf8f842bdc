package replica

import (
	"cmp"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// sweepRun is the sweep of the shards from the end of the previous run to LastShard.
type sweepRun struct {
	LastShard int    `json:"last_shard"`
	Sweep     uint64 `json:"sweep"`
}

// sweepRuns is an immutable sweep for each shard, in ascending order of shard. It is 0 after the last run.
type sweepRuns []sweepRun

// findRun returns the run that includes shard.
func (s sweepRuns) findRun(shard int) sweepRun {
	index, _ := slices.BinarySearchFunc(s, shard, func(run sweepRun, shard int) int {
		return cmp.Compare(run.LastShard, shard)
	})
	if index == len(s) {
		return sweepRun{LastShard: directory.MaxShardCount - 1}
	}
	return s[index]
}

// mergeDirectory returns the higher of each shard's sweeps in s and in source.
func (s sweepRuns) mergeDirectory(source *directory.Directory) (merged sweepRuns) {
	for shard := range source.Manifest.ShardCount {
		sweep := max(s.findRun(shard).Sweep, source.GetPlacement(shard).Sweep)
		if len(merged) == 0 || merged[len(merged)-1].Sweep != sweep {
			merged = append(merged, sweepRun{Sweep: sweep})
		}
		merged[len(merged)-1].LastShard = shard
	}
	return merged
}
