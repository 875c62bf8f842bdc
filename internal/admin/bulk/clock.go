package bulk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// clusterClock is one reading of the cluster's time, which the monotonic clock advances.
type clusterClock struct {
	// initialTime is in Unix microseconds.
	initialTime uint64
	readTime    time.Time
}

// fetchClusterClock returns the local time, limited to the range of the clocks of a quorum of the owner of hash. That
// is correct if the local clock and three members' clocks are, or if all members' clocks are.
func fetchClusterClock(ctx context.Context, client *cluster.Client, hash uint64) (*clusterClock, error) {
	current := client.Directory()
	clocks, err := cluster.Gather(ctx, client, cluster.Request[uint64]{
		Group: current.GetPlacement(current.GetShard(hash)).Owner.Group, Timeout: clockTimeout,
		CallMember: func(endpoint rpc.Endpoint) (uint64, quorum.Stamp, error) {
			reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
			return reply.Clock, reply.Stamp, err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("read the clocks of the cluster: %w", err)
	}
	now := time.Now()
	initialTime := min(max(uint64(now.UnixMicro()), slices.Min(clocks)), slices.Max(clocks))
	return &clusterClock{initialTime: initialTime, readTime: now}, nil
}

func (c *clusterClock) getTime() time.Time {
	return time.UnixMicro(int64(c.initialTime)).Add(time.Since(c.readTime))
}

// isValidTimestamp applies the upper limit of R23 at the time of the reading, which bounds the sum of all waits.
func (c *clusterClock) isValidTimestamp(timestamp uint64) bool {
	return timestamp <= c.initialTime+abd.MaxTimestampLead
}

// waitForMinAge returns when timestamp is minTimestampAge old. A Put that a later query misses has then begun after
// timestamp, so its counter is higher (R2, R5).
func (c *clusterClock) waitForMinAge(ctx context.Context, timestamp uint64) error {
	delay := time.UnixMicro(int64(timestamp)).Add(minTimestampAge).Sub(c.getTime())
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
