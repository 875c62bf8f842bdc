// Package reclaimer runs the cycles of package reclamation on a cluster, for nodes and for the reclaim command.
package reclaimer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
)

// Safety depends on none of these limits.
const (
	// DefaultAge is the age up to which tombstones are kept, and so the age up to which a PutAt cannot expire.
	DefaultAge = 10 * time.Minute
	// ShortestAge replaces DefaultAge when space is short.
	ShortestAge = 10 * time.Second
	// defaultFenceDelay exceeds the default timeout of an operation.
	defaultFenceDelay = coordinator.DefaultTimeout * 5 / 4
)

// ErrNoBound reports that no member has a bound (R29).
var ErrNoBound = errors.New("no member has observed the clocks of its group for the minimum age")

// Options select the tombstones to reclaim.
type Options struct {
	// Group owns Shards, which are sorted.
	Group  directory.GroupID
	Shards []int
	// MinAge is the time by which the new thresholds stay behind the clocks of three members of Group.
	MinAge time.Duration
	// Bound is the result of reclamation.ComputeBound for MinAge. If it is 0, Run counts the recent tombstones, and
	// fails with ErrNoBound if there is anything to reclaim.
	Bound uint64
	// IsUrgent lifts the budget of transfer.Pacer, because space is short.
	IsUrgent bool
	// FenceDelay, if not zero, overrides the time between raising the floor and the fence. A Create that lasts longer
	// may end with an unknown outcome (R26).
	FenceDelay time.Duration
	// Timeout bounds each wait for a quorum.
	Timeout time.Duration
	// OnScan, if set, gets the number of shards that either of the two scans has just completed.
	OnScan func(shardCount int)
}

// Run reclaims tombstones (R29). It may be interrupted at any time. client then follows no successor, in which the
// marks of the cycle may be lost (R19).
func Run(ctx context.Context, client *coordinator.Coordinator, options Options) (reclamation.Result, error) {
	r := &reclaimer{Options: options, ctx: ctx, coordinator: client, Client: client.Cluster()}
	r.SetFollowing(false)
	clock, err := r.fetchConfirmedClock()
	if err != nil {
		return reclamation.Result{}, err
	}
	// The latest sample behind options.Bound can be seconds old, and so precede the end of a step of the clocks.
	bound := reclamation.SubtractAge(clock, options.MinAge)
	if options.Bound != 0 {
		bound = min(bound, options.Bound)
	}
	return reclamation.Run(r, options.Shards, bound)
}

// reclaimer implements reclamation.Cluster for one call of Run.
type reclaimer struct {
	Options
	*cluster.Client
	ctx         context.Context
	coordinator *coordinator.Coordinator
	lastStep    scanStep
	pacer       transfer.Pacer
}

// StoreThresholds implements reclamation.Cluster.
func (r *reclaimer) StoreThresholds(registers []directory.Register, groups []directory.GroupID) error {
	if r.Bound == 0 {
		return ErrNoBound
	}
	if err := r.MergeDirectory(registers); err != nil {
		return err
	}
	for _, group := range groups {
		// A group that has been removed is in no placement.
		if err := r.SyncQuorum(r.ctx, group, r.Timeout); err != nil && !errors.Is(err, cluster.ErrObsolete) {
			return err
		}
	}
	if registers[0].Key.Kind == directory.KindFloor {
		platform.Sleep(r.Pool.Runtime, cmp.Or(r.FenceDelay, defaultFenceDelay))
	}
	return r.ctx.Err()
}
