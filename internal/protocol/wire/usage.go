package wire

import (
	"encoding/binary"
	"fmt"
)

// ShardUsage is one entry of the reply payload of a Transfer with IsUsage. The entries of one shard add up.
type ShardUsage struct {
	Shard       uint32
	RecordBytes uint64
	// QueryRate estimates the operations per second whose queries reached the node in the last 10 to 20 seconds.
	QueryRate uint32
}

// EncodeShardUsage returns the little-endian fields of entries.
func EncodeShardUsage(entries []ShardUsage) []byte {
	payload, _ := binary.Append(nil, binary.LittleEndian, entries) // It fails only for a type without a fixed size.
	return payload
}

// ParseShardUsage decodes the output of EncodeShardUsage for a cluster with shardCount shards.
func ParseShardUsage(payload []byte, shardCount int) ([]ShardUsage, error) {
	entries := make([]ShardUsage, len(payload)/binary.Size(ShardUsage{}))
	if byteCount, _ := binary.Decode(payload, binary.LittleEndian, entries); byteCount != len(payload) {
		return nil, fmt.Errorf("%w: shard usage has %d trailing bytes", ErrMalformed, len(payload)-byteCount)
	}
	for _, entry := range entries {
		if int(entry.Shard) >= shardCount {
			return nil, fmt.Errorf("%w: usage of shard %d, expected one below %d",
				ErrMalformed, entry.Shard, shardCount)
		}
	}
	return entries, nil
}
