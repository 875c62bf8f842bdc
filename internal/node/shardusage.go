package node

import (
	"cmp"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxUsageSlotCount bounds the work of one request to about 2 ms. Shards that begin and end with the table's
// partitions, as the default ones do, need no slot.
const maxUsageSlotCount = 64 << 10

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
	examinedCount := 0
	for shard := current.GetShard(hashes.First); examinedCount < maxUsageSlotCount; shard++ {
		measured := current.GetHashRange(shard, shard).Intersect(hashes)
		recordBytes, slotCount := source.MeasureRange(measured)
		shards[shard].RecordBytes, reply.LastHash = uint64(recordBytes), measured.Last
		if measured.Last == hashes.Last {
			break
		}
		examinedCount += slotCount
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
