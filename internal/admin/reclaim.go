package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/reclaimer"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxConcurrentCycles bounds the memory of Reclaim to about 160 MB.
const maxConcurrentCycles = 8

// ReclaimOptions are the parameters of Reclaim.
type ReclaimOptions struct {
	// MinAge is the age up to which tombstones are kept. Zero means reclaimer.DefaultAge, or reclaimer.ShortestAge for
	// a group that is near a space limit.
	MinAge time.Duration
	// FenceDelay is reclaimer.Options.FenceDelay.
	FenceDelay time.Duration
	// OnProgress, if set, gets the completed fraction of the scans. Its calls do not overlap.
	OnProgress func(fraction float64)
}

// Reclaim runs a cycle (R29) on the shards of every group.
func (c *Client) Reclaim(ctx context.Context, options ReclaimOptions) (reclamation.Result, error) {
	client, err := c.connectCoordinator(ctx)
	if err != nil {
		return reclamation.Result{}, err
	}
	defer client.Close()
	if err := c.syncAllGroups(ctx, client.Cluster()); err != nil {
		return reclamation.Result{}, err
	}
	r := &reclaimRun{Client: c, ReclaimOptions: options, coordinator: client, snapshot: client.Cluster().Directory()}
	for groups := range slices.Chunk(r.snapshot.ListLiveGroups(), maxConcurrentCycles) {
		err := c.runConcurrently(len(groups), func(index int) error {
			if err := r.reclaimShards(ctx, groups[index], r.snapshot.ListOwnedShards(groups[index])); err != nil {
				return fmt.Errorf("reclaim the tombstones of group %v: %w", groups[index], err)
			}
			return nil
		})
		if err != nil {
			return r.result, err
		}
	}
	return r.result, nil
}

// reclaimRun is the state of one call of Reclaim.
type reclaimRun struct {
	*Client
	ReclaimOptions
	coordinator *coordinator.Coordinator
	// snapshot divides the shards among the groups.
	snapshot *directory.Directory

	mutex             sync.Mutex
	result            reclamation.Result
	scannedShardCount int
}

// reclaimShards is reclaimGroup. If group has been removed, it uses the clocks of the new owners of shards instead.
func (r *reclaimRun) reclaimShards(ctx context.Context, group directory.GroupID, shards []int) error {
	if err := r.reclaimGroup(ctx, group, shards); !errors.Is(err, cluster.ErrObsolete) {
		return err
	}
	current := r.coordinator.Cluster().Directory()
	for _, owner := range current.ListLiveGroups() {
		isForeign := func(shard int) bool { return current.GetPlacement(shard).Owner.Group != owner }
		if owned := slices.DeleteFunc(slices.Clone(shards), isForeign); len(owned) > 0 {
			if err := r.reclaimShards(ctx, owner, owned); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reclaimRun) reclaimGroup(ctx context.Context, group directory.GroupID, shards []int) error {
	nodes, err := r.fetchQuorumStatus(ctx, r.coordinator.Cluster(), group)
	if err != nil {
		return err
	}
	options := reclaimer.Options{
		Group: group, Shards: shards, MinAge: r.MinAge, FenceDelay: r.FenceDelay,
		Timeout: r.config.Timeout, OnScan: r.reportScan,
		IsUrgent: slices.ContainsFunc(nodes, func(node wire.NodeStatus) bool { return node.IsNearLimit }),
	}
	if options.MinAge == 0 {
		options.MinAge = reclaimer.DefaultAge
		if options.IsUrgent {
			options.MinAge = reclaimer.ShortestAge
		}
	}
	report := r.awaitBound(ctx, group, nodes, options.MinAge)
	options.Bound = report.bound
	result, err := reclaimer.Run(ctx, r.coordinator, options)
	if errors.Is(err, reclaimer.ErrNoBound) {
		err = report.explainMissingBound(options.MinAge)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Add(result)
	return err
}

func (r *reclaimRun) reportScan(shardCount int) {
	const scansPerCycle = 2
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scannedShardCount += shardCount
	if r.OnProgress != nil {
		// The shards of an unfinished cycle are scanned in two cycles.
		r.OnProgress(min(float64(r.scannedShardCount)/float64(scansPerCycle*r.snapshot.Manifest.ShardCount), 1))
	}
}
