package node

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ReclamationConfig overrides the limits of automatic cycles (R29). A zero field keeps the default.
type ReclamationConfig struct {
	// MinAge and MinTombstoneCount apply while space is ample.
	MinAge            time.Duration
	MinTombstoneCount int64
	// FenceDelay is reclaimer.Options.FenceDelay.
	FenceDelay time.Duration
}

// reclamationState schedules the automatic cycles of a node.
type reclamationState struct {
	clientTask
	cycleCount atomic.Uint64

	// The remaining fields belong to the task that has set isRunning.

	// dueTime is the time since which a cycle has been due and thresholdSum has not changed, or 0.
	dueTime      time.Duration
	thresholdSum uint64
	backoff      time.Duration
}

// reclaimIfDue runs a cycle on the shards of the node's group if the local table calls for one. Any member may do so,
// and they take turns only to save work.
func (n *Node) reclaimIfDue() error {
	state, current, now := &n.reclamation, n.Snapshot(), n.config.Runtime.Now()
	minAge, hasManyTombstones := n.selectTombstoneAge()
	bound := reclamation.ComputeBound(n.clocks.listSamples(now), minAge)
	if !hasManyTombstones || current.State != wire.StateServing || !n.hasOldTombstones(bound) {
		state.dueTime, state.backoff = 0, 0
		return nil
	}
	shards, thresholdSum := listReclaimableShards(current)
	if state.dueTime == 0 || thresholdSum != state.thresholdSum {
		state.dueTime, state.thresholdSum = now, thresholdSum
	}
	if len(shards) == 0 || now < state.dueTime+state.backoff+n.computeTakeoverDelay(current.Target.MemberIndex) {
		return nil
	}
	previousCount := state.cycleCount.Load()
	if err := n.runCycle(current, shards, minAge, bound); err != nil && !n.isClosed.Load() {
		n.config.Logger.Warn("reclamation of tombstones failed, and will be repeated", "error", err)
	}
	state.dueTime, state.backoff = 0, min(max(2*state.backoff, time.Second), maxReclamationBackoff)
	if state.cycleCount.Load() > previousCount {
		state.backoff = 0
	}
	return nil
}

func (n *Node) computeTakeoverDelay(memberIndex int) time.Duration {
	counts := n.replica.Store.Table().Stats()
	scanDuration := time.Duration(counts.RecordCount)*markDuration + time.Duration(counts.TombstoneCount)*listDuration
	return time.Duration(n.countServingPeers(memberIndex)) * (takeoverDelay + scanDuration)
}

// selectTombstoneAge returns the age up to which tombstones are kept, and whether there are enough for a cycle.
func (n *Node) selectTombstoneAge() (minAge time.Duration, hasManyTombstones bool) {
	counts, config := n.replica.Store.Table().Stats(), n.config.Reclamation
	if counts.TombstoneCount == 0 || counts.TombstoneCount*valuesPerTombstoneAtHighUsage < counts.RecordCount {
		return 0, false
	}
	usage := n.replica.Store.Stats().LimitUsage
	if usage >= highUsage || (usage >= halfUsage && counts.TombstoneCount >= counts.RecordCount) {
		return reclaimer.ShortestAge, true
	}
	minCount := max(cmp.Or(config.MinTombstoneCount, defaultMinTombstoneCount), counts.RecordCount/valuesPerTombstone)
	return cmp.Or(config.MinAge, reclaimer.DefaultAge), counts.TombstoneCount >= minCount
}

// hasOldTombstones reports whether enough tombstones in a sample of the table have marks below bound.
func (n *Node) hasOldTombstones(bound uint64) bool {
	runtime, records := n.config.Runtime, n.replica.Store.Table()
	tombstoneCount, oldCount := 0, 0
	countRecord := func(record register.Record) {
		if record.IsTombstone() {
			tombstoneCount++
			if record.Mark() < bound {
				oldCount++
			}
		}
	}
	records.VisitSample(runtime.Random(), sampleBytes, countRecord)
	return oldCount > 0 && oldCount*maxScannedPerReclaimed >= tombstoneCount
}

// listReclaimableShards returns the shards that the group owns, and a number that changes with their thresholds. It
// omits the shards that are being moved, because each step of a cycle would restart their move (R11).
func listReclaimableShards(current *replica.Snapshot) (shards []int, thresholdSum uint64) {
	shards = slices.DeleteFunc(current.Directory.ListOwnedShards(current.Target.Group), func(shard int) bool {
		return len(current.Directory.GetPlacement(shard).Targets) > 0
	})
	for _, shard := range shards {
		placement := current.Directory.GetPlacement(shard)
		thresholdSum += placement.Floor + placement.Fence + placement.Sweep
	}
	return shards, thresholdSum
}

func (n *Node) runCycle(current *replica.Snapshot, shards []int, minAge time.Duration, bound uint64) error {
	ctx, startTime := context.Background(), n.config.Runtime.Now()
	defer n.reclamation.stop()
	client, err := n.reclamation.connect(n, coordinator.Config{Timeout: reclamationTimeout})
	if err != nil {
		return err
	}
	result, err := reclaimer.Run(ctx, client, reclaimer.Options{
		Group: current.Target.Group, Shards: shards, MinAge: minAge, FenceDelay: n.config.Reclamation.FenceDelay,
		Bound: bound, Timeout: reclamationTimeout, IsUrgent: n.replica.Store.Stats().LimitUsage >= halfUsage,
	})
	if result.CycleCount > 0 {
		n.reclamation.cycleCount.Add(uint64(result.CycleCount))
		n.config.Logger.Info("reclaimed tombstones", "tombstone_count", result.ReclaimedCount,
			"shard_count", result.SweptShardCount, "min_age", minAge, "duration", n.config.Runtime.Now()-startTime)
	}
	return err
}
