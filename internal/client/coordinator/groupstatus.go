package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Two members may store a write after its acknowledgment, so a count waits briefly for the members to agree.
const (
	maxCountAttempts   = 5
	countRetryInterval = 20 * time.Millisecond
)

// ListShardOwners returns the groups that hold shards.
func (c *Coordinator) ListShardOwners() []directory.GroupID {
	return c.client.Directory().ListPlacementGroups()
}

// ReadQuorumStatus returns the status of a quorum of serving members of group.
func (c *Coordinator) ReadQuorumStatus(ctx context.Context, group directory.GroupID) ([]wire.NodeStatus, error) {
	request := cluster.NewStatusRequest(group, c.config.Timeout)
	request.IsHedged = true
	return cluster.Gather(ctx, c.client, request)
}

// NameCounts holds the number of existing names, and of those among them whose values have a deadline.
type NameCounts struct{ Total, Expiring int64 }

// CountNames estimates the number of existing names. The result is exact if no write, move or repair is in progress.
// It fails if any group has no quorum, because a partial sum would be misleading.
func (c *Coordinator) CountNames(ctx context.Context) (NameCounts, error) {
	for {
		owners := c.ListShardOwners()
		total, err := c.sumNameCounts(ctx, owners)
		if slices.Equal(owners, c.ListShardOwners()) {
			return total, err
		}
	}
}

func (c *Coordinator) sumNameCounts(ctx context.Context, groups []directory.GroupID) (total NameCounts, _ error) {
	type countResult struct {
		counts NameCounts
		err    error
	}
	results := platform.NewInbox[countResult](c.config.Runtime)
	for _, group := range groups {
		c.config.Runtime.Go(func() {
			counts, err := c.countGroupNames(ctx, group)
			results.Put(countResult{counts, err})
		})
	}
	for pendingCount := len(groups); pendingCount > 0; {
		for _, result := range results.Take(platform.NoTimeout) {
			if result.err != nil {
				return NameCounts{}, result.err
			}
			total.Total += result.counts.Total
			total.Expiring += result.counts.Expiring
			pendingCount--
		}
	}
	return total, nil
}

// countGroupNames returns the median count of a quorum of group. It syncs the directory first, because a coordinator
// without operations would otherwise not learn that shards have moved to a new group.
func (c *Coordinator) countGroupNames(ctx context.Context, group directory.GroupID) (NameCounts, error) {
	if err := c.client.SyncQuorum(ctx, group, c.config.Timeout); err != nil {
		return NameCounts{}, err
	}
	for attempt := 1; ; attempt++ {
		members, err := c.ReadQuorumStatus(ctx, group)
		if err != nil {
			return NameCounts{}, err
		}
		var counts []NameCounts
		for _, member := range members {
			counts = append(counts, NameCounts{Total: member.RecordCount, Expiring: member.ExpiringCount})
		}
		slices.SortFunc(counts, func(a, b NameCounts) int {
			return cmp.Or(cmp.Compare(a.Total, b.Total), cmp.Compare(a.Expiring, b.Expiring))
		})
		if counts[0] == counts[len(counts)-1] || attempt == maxCountAttempts {
			return counts[len(counts)/2], nil
		}
		platform.Sleep(c.config.Runtime, countRetryInterval)
	}
}
