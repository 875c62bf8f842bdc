package node

import (
	"cmp"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// usageStepBytes, or about 400 small records, are counted under one hold of the table's read lock.
	usageStepBytes = 64 << 10
	// usageStepCount bounds the work of one request to 4 MiB.
	usageStepCount = 64
)

// handleUsage returns the bytes of each shard at the start of the requested hashes. The reply for the hash 0 also has
// the query rates of all shards.
func (n *Node) handleUsage(call transferCall) error {
	hashes := call.message.Hashes
	if err := cmp.Or(validateHashRange(hashes), n.checkServing(call.snapshot)); err != nil {
		return err
	}
	current, source := call.snapshot.Directory, n.replica.Store.Table()
	shards, reply := make([]wire.ShardUsage, current.Manifest.ShardCount), wire.TransferReply{IsUsage: true}
	if hashes.First == 0 {
		n.hotNames.addShardRates(shards, n.config.Runtime.Now())
	}
	for range usageStepCount {
		source.RLock()
		reply.LastHash = source.VisitRange(hashes, usageStepBytes, func(record register.Record) {
			shards[current.GetShard(current.Manifest.Hasher.HashName(record.Name()))].RecordBytes += uint64(len(record))
		})
		source.RUnlock()
		if reply.LastHash == hashes.Last {
			break
		}
		hashes.First = reply.LastHash + 1
	}
	usedShards := shards[:0]
	for shard, usage := range shards {
		if usage != (wire.ShardUsage{}) {
			usage.Shard = uint32(shard)
			usedShards = append(usedShards, usage)
		}
	}
	return call.respond(reply, wire.EncodeShardUsage(usedShards))
}
