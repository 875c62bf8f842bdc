// Package reclamation is the cycle that removes tombstones (R29). It reads no clock, and performs its I/O through a
// Cluster, so that tests can interleave its steps with other operations.
package reclamation

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// maxRememberedCount ends the first scan at the next shard boundary. At about 20 bytes per tombstone, it bounds the
	// memory of a cycle to about 20 MB.
	maxRememberedCount = 900_000
	// maxBoundaryCount bounds the adjacent shards of a group whose thresholds differ because cycles have skipped the
	// shards without tombstones. Each such boundary costs every scan one round trip.
	maxBoundaryCount = 64
	// maxBlockCount bounds the blocks of shards that cycles select or skip as a whole. Threshold registers accumulate,
	// up to 6 of 57 bytes per block, and a directory must fit in a frame of 6 MiB with one owner of 65 bytes per shard.
	maxBlockCount = 8192
)

// Cluster performs the I/O of a cycle.
type Cluster interface {
	// Directory returns a directory that is no older than any that the other methods have used or stored.
	Directory() *directory.Directory
	// ReadChunk reads, by R27, every name with a hash from hashes.First to lastHash. The records have no values. Unless
	// includesValues is set, it may omit the names that exist.
	ReadChunk(hashes register.HashRange, includesValues bool) (records []register.Record, lastHash uint64, err error)
	// FinalizeTombstones replaces the provisional tombstones with final ones (R33), and returns the records of their
	// names as ReadChunk would.
	FinalizeTombstones(provisional []register.Record) ([]register.Record, error)
	// StoreThresholds stores registers of one kind at a quorum of each of groups.
	StoreThresholds(registers []directory.Register, groups []directory.GroupID) error
}

// Result describes one or more cycles.
type Result struct {
	// CycleCount counts the cycles that raised a sweep, and SweptShardCount their shards.
	CycleCount      int `json:"cycle_count"`
	SweptShardCount int `json:"swept_shard_count"`
	// ReclaimedCount counts the tombstones that became void.
	ReclaimedCount int64 `json:"reclaimed_tombstone_count"`
	// RecentCount counts the tombstones that remain because their marks are not below the threshold.
	RecentCount int64 `json:"recent_tombstone_count"`
	// DeferredCount counts the tombstones that remain because of a concurrent cycle or a delayed Delete.
	DeferredCount int64 `json:"deferred_tombstone_count"`
}

// Add adds the counts of other to r.
func (r *Result) Add(other Result) {
	r.CycleCount += other.CycleCount
	r.SweptShardCount += other.SweptShardCount
	r.ReclaimedCount += other.ReclaimedCount
	r.RecentCount += other.RecentCount
	r.DeferredCount += other.DeferredCount
}

// Run reclaims the tombstones of shards whose marks are below bound, which no F exceeds (R29). shards is sorted. It
// changes nothing if there is no such tombstone and no unfinished cycle.
func Run(cluster Cluster, shards []int, bound uint64) (total Result, err error) {
	unfinished, isSwept := make(map[uint64][]int), make(map[int]bool)
	for _, shard := range shards {
		if placement := cluster.Directory().GetPlacement(shard); placement.Sweep < placement.Floor {
			unfinished[placement.Floor] = append(unfinished[placement.Floor], shard)
		}
	}
	// The fence of an unfinished cycle refuses new tombstones below its floor, so old DeleteAts cannot stop it again.
	for _, floor := range slices.Sorted(maps.Keys(unfinished)) {
		if floor >= bound {
			break
		}
		repetition := cycle{cluster: cluster, bound: floor + 1, isRepetition: true, isSwept: isSwept}
		result, err := runCycles(repetition, unfinished[floor])
		result.RecentCount, result.DeferredCount = 0, 0 // The last cycles count the tombstones that remain.
		total.Add(result)
		if err != nil {
			return total, err
		}
	}
	result, err := runCycles(cycle{cluster: cluster, bound: bound, isSwept: isSwept}, shards)
	total.Add(result)
	return total, err
}

// runCycles runs a copy of template for every maxRememberedCount tombstones of shards.
func runCycles(template cycle, shards []int) (total Result, err error) {
	for len(shards) > 0 && err == nil {
		c := template
		c.remembered, c.counts = map[uint64]struct{}{}, map[int]int64{}
		if c.isRepetition {
			c.threshold = c.bound
		}
		shards, err = c.run(shards)
		total.Add(c.result)
	}
	return total, err
}

type cycle struct {
	cluster Cluster
	// threshold is F, which is known after the first scan. It is at most bound.
	threshold, bound uint64
	// isRepetition reports that the cycle replaces an unfinished one. Its F is bound, and it skips no shard.
	isRepetition bool
	// remembered holds a hash of the name, tag and mark of each tombstone below threshold that the first scan returned.
	remembered map[uint64]struct{}
	// counts holds the number of those tombstones by block.
	counts map[int]int64
	// isSwept is shared by the cycles of one Run, which count a shard only once.
	isSwept map[int]bool
	result  Result
}

// run performs the steps of R29 on a prefix of shards, and returns the other shards.
func (c *cycle) run(shards []int) (remaining []int, err error) {
	scannedCount, err := c.rememberTombstones(shards)
	if err != nil {
		return nil, err
	}
	shards, remaining = c.selectShards(shards[:scannedCount]), shards[scannedCount:]
	if err := c.raiseThreshold(directory.KindFloor, shards); err != nil {
		return nil, err
	}
	if err := c.raiseThreshold(directory.KindFence, shards); err != nil {
		return nil, err
	}
	if shards, err = c.markValues(shards); err != nil {
		return nil, err
	}
	if err := c.raiseThreshold(directory.KindSweep, shards); err != nil {
		return nil, err
	}
	for _, shard := range shards {
		c.result.ReclaimedCount += c.counts[c.getBlock(shard)]
		delete(c.counts, c.getBlock(shard))
		if !c.isSwept[shard] {
			c.isSwept[shard] = true
			c.result.SweptShardCount++
		}
	}
	c.result.CycleCount = min(len(shards), 1)
	c.result.DeferredCount = int64(len(c.remembered)) - c.result.ReclaimedCount
	return remaining, nil
}

// rememberTombstones is the first scan. It returns the number of shards that it covered.
func (c *cycle) rememberTombstones(shards []int) (scannedCount int, err error) {
	isFull := func() bool { return len(c.remembered) >= maxRememberedCount }
	return c.scanTombstones(shards, c.readFinalizedChunk, isFull, func(shard int, tombstone register.Record) {
		if tombstone.Mark() >= c.bound {
			c.result.RecentCount++
			return
		}
		c.remembered[hashTombstone(tombstone)] = struct{}{}
		c.counts[c.getBlock(shard)]++
		c.threshold = max(c.threshold, tombstone.Mark()+1)
	})
}

// readFinalizedChunk is Cluster.ReadChunk for the first scan. It replaces the old provisional tombstones of expiries
// with final ones, which the cycle then remembers. If an expiry stored a final tombstone itself:
//  1. The first scan reads a value with an old mark.
//  2. The value expires before the floor rises, so its tombstone has an old mark too.
//  3. The second scan finds a tombstone that the first has not returned, and stops. Steady expiries stop every cycle.
func (c *cycle) readFinalizedChunk(hashes register.HashRange) (records []register.Record, lastHash uint64, err error) {
	if records, lastHash, err = c.cluster.ReadChunk(hashes, false); err != nil {
		return nil, 0, err
	}
	var provisional []register.Record
	records = slices.DeleteFunc(records, func(record register.Record) bool {
		isDue := record.IsProvisional() && record.Mark() < c.bound
		if isDue {
			provisional = append(provisional, record)
		}
		return isDue
	})
	if len(provisional) == 0 {
		return records, lastHash, nil
	}
	finalized, err := c.cluster.FinalizeTombstones(provisional)
	return append(records, finalized...), lastHash, err
}

// selectShards returns the scanned shards whose thresholds the cycle raises.
func (c *cycle) selectShards(scanned []int) []int {
	current := c.cluster.Directory()
	// The threshold must be above every floor of the first scan, and the current floors are at least as high as those.
	eligible := slices.DeleteFunc(slices.Clone(scanned), func(shard int) bool {
		return current.GetPlacement(shard).Floor >= c.threshold
	})
	needed := slices.DeleteFunc(slices.Clone(eligible),
		func(shard int) bool { return c.counts[c.getBlock(shard)] == 0 })
	if c.isRepetition || c.countBoundaries(current, scanned) > maxBoundaryCount {
		return eligible
	}
	return needed
}

// countBoundaries returns how many adjacent shards would differ in their floors if the cycle raised only those of the
// shards with tombstones.
func (c *cycle) countBoundaries(current *directory.Directory, shards []int) (boundaryCount int) {
	getFloor := func(shard int) uint64 {
		floor := current.GetPlacement(shard).Floor
		if c.counts[c.getBlock(shard)] > 0 {
			return max(floor, c.threshold)
		}
		return floor
	}
	for index := 1; index < len(shards); index++ {
		if shard := shards[index]; shards[index-1] == shard-1 && getFloor(shard-1) != getFloor(shard) {
			boundaryCount++
		}
	}
	return boundaryCount
}

// getBlock returns the index of the block of shard.
func (c *cycle) getBlock(shard int) int {
	return shard / ((c.cluster.Directory().Manifest.ShardCount + maxBlockCount - 1) / maxBlockCount)
}

// markValues is the second scan. It returns the shards that may be swept.
func (c *cycle) markValues(shards []int) ([]int, error) {
	isStopped := make(map[int]bool)
	isFull := func() bool { return false }
	readChunk := func(hashes register.HashRange) ([]register.Record, uint64, error) {
		return c.cluster.ReadChunk(hashes, true)
	}
	_, err := c.scanTombstones(shards, readChunk, isFull, func(shard int, tombstone register.Record) {
		if _, isRemembered := c.remembered[hashTombstone(tombstone)]; !isRemembered && tombstone.Mark() < c.threshold {
			isStopped[c.getBlock(shard)] = true
		}
	})
	return slices.DeleteFunc(shards, func(shard int) bool { return isStopped[c.getBlock(shard)] }), err
}

// hashTombstone covers the name, the tag and the mark.
func hashTombstone(tombstone register.Record) uint64 { return xxhash.Sum64(tombstone) }

// scanTombstones reads shards and visits their tombstones. Once shouldEnd returns true, it only completes the current
// shard. It returns the number of shards that it covered.
func (c *cycle) scanTombstones(
	shards []int, readChunk func(register.HashRange) ([]register.Record, uint64, error), shouldEnd func() bool,
	visit func(shard int, tombstone register.Record),
) (scannedCount int, err error) {
	layout := c.cluster.Directory()
	for _, run := range splitIntoRuns(shards) {
		hashes := layout.GetHashRange(run.firstShard, run.lastShard)
		for isComplete := false; !isComplete; {
			records, lastHash, err := readChunk(hashes)
			if err != nil {
				return 0, err
			}
			for _, record := range records {
				if record.IsTombstone() {
					visit(layout.GetShard(layout.Manifest.Hasher.HashName(record.Name())), record)
				}
			}
			if shouldEnd() {
				hashes = layout.GetHashRange(run.firstShard, layout.GetShard(lastHash))
			}
			hashes.First, isComplete = lastHash+1, lastHash == hashes.Last
		}
		scannedCount += layout.GetShard(hashes.Last) - run.firstShard + 1
		if shouldEnd() {
			break
		}
	}
	return scannedCount, nil
}

// raiseThreshold raises one threshold of shards to c.threshold, at every group of their placements.
func (c *cycle) raiseThreshold(kind directory.Kind, shards []int) error {
	if len(shards) == 0 {
		return nil
	}
	var registers []directory.Register
	for _, run := range splitIntoRuns(shards) {
		raised := directory.NewThresholdRegisters(kind, run.firstShard, run.lastShard, c.threshold)
		registers = append(registers, raised...)
	}
	var groups []directory.GroupID
	for _, shard := range shards {
		groups = append(groups, c.cluster.Directory().GetPlacement(shard).Groups...)
	}
	slices.Sort(groups)
	return c.cluster.StoreThresholds(registers, slices.Compact(groups))
}

// shardRun is the consecutive shards from firstShard to lastShard inclusive.
type shardRun struct{ firstShard, lastShard int }

func splitIntoRuns(shards []int) (runs []shardRun) {
	for _, shard := range shards {
		if len(runs) == 0 || runs[len(runs)-1].lastShard+1 != shard {
			runs = append(runs, shardRun{firstShard: shard})
		}
		runs[len(runs)-1].lastShard = shard
	}
	return runs
}
