package directory

import (
	"math/bits"
	"math/rand/v2"
	"testing"
)

func TestShardMapAgreesWithItsValuesAtEveryShardBoundary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shardCount := range []int{1, 3, 255, 256, DefaultShardCount, MaxShardCount - 1, MaxShardCount} {
		for _, meanRunLength := range []int{1, 2, 100, MaxShardCount} {
			values := make([]int, shardCount)
			for shard := 1; shard < shardCount; shard++ {
				values[shard] = values[shard-1]
				if random.IntN(meanRunLength) == 0 {
					values[shard]++
				}
			}
			tested := NewShardMap(values)
			for shard := range values {
				hashes := computeHashRange(shard, shard, shardCount)
				for _, hash := range []uint64{hashes.First, hashes.Last, random.Uint64()} {
					expectedShard, _ := bits.Mul64(hash, uint64(shardCount))
					if actual := tested.Get(hash); actual != values[expectedShard] {
						t.Fatalf("Get(%#x) with %d shards = %d, expected %d", hash, shardCount, actual,
							values[expectedShard])
					}
				}
			}
		}
	}
}
