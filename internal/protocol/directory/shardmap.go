package directory

import "math"

// bucketShift divides the hashes into 256 buckets. With 40 runs, 85% of the buckets lie within one run.
const bucketShift = 56

// ShardMap is an immutable map from name hashes to one value per shard. It stores each run of shards with equal values
// once, so it takes about 1 KiB of the CPU's cache where an array of 4,096 values takes 32 KiB.
type ShardMap[Value comparable] struct {
	runs []shardRun[Value]
	// firstRunIndexes holds the index of the run that contains the first hash of each bucket.
	firstRunIndexes [math.MaxUint64>>bucketShift + 1]uint16
}

type shardRun[Value comparable] struct {
	lastHash uint64
	value    Value
}

// NewShardMap returns the map for values, which has one element per shard.
func NewShardMap[Value comparable](values []Value) *ShardMap[Value] {
	m, bucket := new(ShardMap[Value]), uint64(0)
	for shard, value := range values {
		if shard+1 < len(values) && values[shard+1] == value {
			continue
		}
		lastHash := computeHashRange(shard, shard, len(values)).Last
		for ; bucket <= lastHash>>bucketShift; bucket++ {
			m.firstRunIndexes[bucket] = uint16(len(m.runs))
		}
		m.runs = append(m.runs, shardRun[Value]{lastHash, value})
	}
	return m
}

// Get returns the value of the shard of hash.
func (m *ShardMap[Value]) Get(hash uint64) Value {
	index := int(m.firstRunIndexes[hash>>bucketShift])
	for hash > m.runs[index].lastHash {
		index++
	}
	return m.runs[index].value
}
