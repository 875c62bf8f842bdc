package reclamation_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Threshold registers are never removed, so cycles eventually store one for every block that they can name.
func TestThresholdsOfTheMostShardsFitInAFrame(t *testing.T) {
	const shardCount = directory.MaxShardCount
	c := &quietCluster{directory: newDirectory(shardCount), table: table.New()}
	c.table.Merge(append(c.encodeTombstone(3, testThreshold-1), c.encodeTombstone(8, testThreshold-1)...), 0)
	c.delayedRecords = c.encodeTombstone(8, 1)
	result, err := reclamation.Run(c, c.directory.ListOwnedShards(c.directory.GetPlacement(0).Owner.Group), testThreshold)
	testkit.RequireNoError(t, err)
	if result.ReclaimedCount != 1 || result.DeferredCount != 1 {
		t.Fatalf("result = %+v, expected 1 reclaimed and 1 deferred tombstone", result)
	}
	smallestBlockSize := shardCount
	for _, entry := range c.directory.Registers() {
		smallestBlockSize = min(smallestBlockSize, int(entry.Key.Group))
	}

	var registers []directory.Register
	for shard := range shardCount {
		owner := directory.Assignment{Group: 1, Tag: register.Tag{Counter: 2}}
		registers = append(registers, directory.NewOwnerRegister(shard, owner))
		for size := smallestBlockSize; size <= shardCount && shard%size == 0; size *= 2 {
			for kind := directory.KindFloor; kind <= directory.KindSweep; kind++ {
				registers = append(registers, directory.NewThresholdRegisters(kind, shard, shard+size-1, 1)...)
			}
		}
	}
	if actual := len(directory.AppendRegisters(nil, registers)); actual > wire.MaxFrameBytes {
		t.Errorf("the registers of all blocks from %d shards have %d bytes, expected at most %d",
			smallestBlockSize, actual, wire.MaxFrameBytes)
	}
}
