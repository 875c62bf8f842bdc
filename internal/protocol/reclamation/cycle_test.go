package reclamation_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

const (
	testShardCount = 128
	testThreshold  = 100
)

// quietCluster is a reclamation.Cluster of many shards whose members agree and have no other clients.
type quietCluster struct {
	directory *directory.Directory
	table     *table.Table
	// delayedRecords arrive after the first scan.
	delayedRecords []byte
}

func newQuietCluster() *quietCluster {
	return &quietCluster{directory: newDirectory(testShardCount), table: table.New()}
}

func (c *quietCluster) Directory() *directory.Directory { return c.directory }

func (c *quietCluster) ReadChunk(
	hashes register.HashRange, _ bool,
) (records []register.Record, lastHash uint64, _ error) {
	lastHash = c.table.VisitRange(hashes, 64<<10, func(record register.Record) { records = append(records, record) })
	return records, lastHash, nil
}

func (c *quietCluster) FinalizeTombstones(provisional []register.Record) (final []register.Record, _ error) {
	for _, record := range provisional {
		version := register.Version{Tag: record.Tag().Successor(), Mark: record.Mark()}
		final = append(final,
			register.AppendExpiringRecord(nil, record.Name(), version, register.FlagTombstone, 0, nil))
	}
	c.table.Merge(slices.Concat(final...), 0)
	return final, nil
}

func (c *quietCluster) StoreThresholds(registers []directory.Register, _ []directory.GroupID) error {
	parsed, err := directory.ParseRegisters(directory.AppendRegisters(nil, registers))
	c.directory = c.directory.Merge(parsed)
	c.table.Merge(c.delayedRecords, 0)
	return err
}

func (c *quietCluster) encodeTombstone(shard int, counter uint64) []byte {
	for index := 0; ; index++ {
		if name := fmt.Sprint(counter, "/", index); c.directory.GetShard(register.HashNameString(name)) == shard {
			return register.AppendRecord(nil, name, register.Tag{Counter: counter}, register.FlagTombstone, nil)
		}
	}
}

func (c *quietCluster) runCycles(t *testing.T, expected reclamation.Result) (sweptShards []int) {
	t.Helper()
	shards := c.directory.ListOwnedShards(c.directory.GetPlacement(0).Owner.Group)
	if actual, err := reclamation.Run(c, shards, testThreshold); actual != expected || err != nil {
		t.Fatalf("Run = %+v, %v, expected %+v", actual, err, expected)
	}
	return slices.DeleteFunc(shards, func(shard int) bool { return c.directory.GetPlacement(shard).Sweep == 0 })
}

func TestCycleSweepsOnlyShardsWithSettledOldTombstones(t *testing.T) {
	c := newQuietCluster()
	initial := c.directory
	for _, shard := range []int{3, 4, 5, 6, 7, 8, 9, 60, 127} {
		c.table.Merge(c.encodeTombstone(shard, testThreshold-1), 0)
	}
	c.table.Merge(c.encodeTombstone(20, testThreshold), 0)
	c.delayedRecords = c.encodeTombstone(60, 1)
	expected := reclamation.Result{
		CycleCount:      1,
		SweptShardCount: 8,
		ReclaimedCount:  8,
		RecentCount:     1,
		DeferredCount:   1,
	}
	if actual, expected := c.runCycles(t, expected), []int{3, 4, 5, 6, 7, 8, 9, 127}; !slices.Equal(actual, expected) {
		t.Errorf("swept shards = %v, expected %v", actual, expected)
	}
	if c.directory.GetPlacement(20) != initial.GetPlacement(20) {
		t.Error("the placement of a shard without old tombstones has changed")
	}
	for _, group := range initial.ListLiveGroups() {
		if isOwner := initial.GetPlacement(0).Contains(group); c.directory.SharesPlacements(initial, group) == isOwner {
			t.Errorf("SharesPlacements = %t for a group with isOwner=%t", isOwner, isOwner)
		}
	}
}

func TestCycleDoesNotFragmentThePlacements(t *testing.T) {
	c := newQuietCluster()
	for shard := 0; shard < testShardCount; shard += 2 {
		c.table.Merge(c.encodeTombstone(shard, 1), 0)
	}
	c.runCycles(t,
		reclamation.Result{CycleCount: 1, SweptShardCount: testShardCount, ReclaimedCount: testShardCount / 2})
	if actual := c.directory.GetLastShardOfRun(0); actual != testShardCount-1 {
		t.Errorf("the first run of equal placements ends at shard %d, expected %d", actual, testShardCount-1)
	}
}

func TestF207ShardOfTwoCyclesCountsOnce(t *testing.T) {
	c := newQuietCluster()
	c.directory = c.directory.Merge(directory.NewThresholdRegisters(directory.KindFloor, 3, 3, 10))
	c.table.Merge(c.encodeTombstone(3, testThreshold-1), 0)
	c.runCycles(t, reclamation.Result{CycleCount: 2, SweptShardCount: 1, ReclaimedCount: 1})
}

func TestManyTombstonesTakeSeveralCycles(t *testing.T) {
	const tombstoneCount = 1_000_000
	c := newQuietCluster()
	var record []byte
	for index := range tombstoneCount {
		record = register.AppendRecord(record[:0], fmt.Sprint(index), register.Tag{Counter: 1}, register.FlagTombstone,
			nil)
		c.table.Merge(record, 0)
	}
	c.runCycles(t, reclamation.Result{CycleCount: 2, SweptShardCount: testShardCount, ReclaimedCount: tombstoneCount})
}

func TestPlacementDoesNotDependOnTheOrderOfMerges(t *testing.T) {
	initial := newDirectory(testShardCount)
	target := directory.Assignment{Group: initial.ListLiveGroups()[0], Tag: register.Tag{Counter: 2}}
	registers := slices.Concat(
		directory.NewThresholdRegisters(directory.KindFloor, 0, 127, 30),
		[]directory.Register{directory.NewTargetRegister(8, target)},
		directory.NewThresholdRegisters(directory.KindFence, 5, 100, 20),
		directory.NewThresholdRegisters(directory.KindSweep, 8, 8, 10),
		directory.NewThresholdRegisters(directory.KindSweep, 0, 255, 99), // It exceeds the shard count, and is ignored.
	)
	forward, backward := initial.Merge(registers), initial
	for _, entry := range slices.Backward(registers) {
		backward = backward.Merge([]directory.Register{entry})
	}
	for shard := range testShardCount {
		if forward.GetPlacement(shard).Fingerprint != backward.GetPlacement(shard).Fingerprint {
			t.Errorf("placements of shard %d = %+v and %+v", shard, forward.GetPlacement(shard),
				backward.GetPlacement(shard))
		}
	}
	for shard, expected := range map[int]register.Thresholds{
		4: {Floor: 30}, 5: {Floor: 30, Fence: 20}, 8: {Floor: 30, Fence: 20, Sweep: 10}, 101: {Floor: 30},
	} {
		if actual := forward.GetPlacement(shard).Thresholds; actual != expected {
			t.Errorf("thresholds of shard %d = %+v, expected %+v", shard, actual, expected)
		}
	}
}

func TestF138SuccessiveCyclesDoNotFragmentThePlacements(t *testing.T) {
	requireBoundedRunCount(t, false)
}

// A backfill of ever older DeleteAts gives each cycle a threshold below the floors of the earlier ones.
func TestF138FallingThresholdsDoNotFragmentThePlacements(t *testing.T) {
	requireBoundedRunCount(t, true)
}

// requireBoundedRunCount runs one cycle for a tombstone in each shard. If isFalling, the counters descend, and it
// omits those that have expired.
func requireBoundedRunCount(t *testing.T, isFalling bool) {
	c := newQuietCluster()
	shards := c.directory.ListOwnedShards(c.directory.GetPlacement(0).Owner.Group)
	for shard := range testShardCount {
		counter := uint64(10 * (shard + 1))
		if isFalling {
			counter = uint64(10 * (testShardCount - shard))
		}
		if isFalling && counter < c.directory.GetPlacement(shard).Floor {
			continue
		}
		c.table = table.New()
		c.table.Merge(c.encodeTombstone(shard, counter), 0)
		if result, err := reclamation.Run(c, shards, counter+1); result.ReclaimedCount != 1 || err != nil {
			t.Fatalf("Run = %+v, %v, expected 1 reclaimed tombstone", result, err)
		}
		runCount := 0
		for firstShard := 0; firstShard < testShardCount; firstShard = c.directory.GetLastShardOfRun(firstShard) + 1 {
			runCount++
		}
		if runCount > 65 {
			t.Fatalf("%d cycles have left %d runs of equal placements, expected at most 65", shard+1, runCount)
		}
	}
}
