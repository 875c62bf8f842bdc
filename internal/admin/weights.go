package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Values of directory.ShardWeights.Tolerance. A smaller excess results from few names or few samples.
const (
	toleratedBytes = 1 << 20
	toleratedRate  = 1000
)

// newWeightedPlanner measures the weight of each shard at its owner.
func (m *mover) newWeightedPlanner(ctx context.Context) (*directory.WeightedPlanner, error) {
	current := m.connection.Directory()
	groups, weights := current.ListLiveGroups(), make([]float64, current.Manifest.ShardCount)
	fetch, tolerance := m.fetchGroupBytes, float64(toleratedBytes)
	getWeight := func(usage wire.ShardUsage) float64 { return float64(usage.RecordBytes) }
	if m.WeighsLoad {
		fetch, tolerance = m.fetchGroupRates, toleratedRate
		getWeight = func(usage wire.ShardUsage) float64 { return float64(usage.QueryRate) }
	}
	shardCounts := current.CountShards()
	groups = slices.DeleteFunc(slices.Clone(groups), func(id directory.GroupID) bool { return shardCounts[id] == 0 })
	err := m.runConcurrently(len(groups), func(index int) error {
		members, err := fetch(ctx, groups[index])
		for _, usage := range slices.Concat(members...) {
			if current.GetPlacement(int(usage.Shard)).Owner.Group == groups[index] {
				weights[usage.Shard] += getWeight(usage) / quorum.Size // One quorum counts each byte or operation.
			}
		}
		return err
	})
	return &directory.WeightedPlanner{ShardWeights: directory.ShardWeights{Weights: weights, Tolerance: tolerance}}, err
}

// fetchGroupBytes returns the usage at each member of a quorum of group, or nothing if the group has been removed.
func (m *mover) fetchGroupBytes(ctx context.Context, group directory.GroupID) ([][]wire.ShardUsage, error) {
	return m.fetchRangeBytes(ctx, group, register.HashRange{Last: math.MaxUint64})
}

// fetchRangeBytes is fetchGroupBytes for the records with hashes.
func (m *mover) fetchRangeBytes(
	ctx context.Context, group directory.GroupID, hashes register.HashRange,
) ([][]wire.ShardUsage, error) {
	members, err := cluster.Gather(ctx, m.connection, cluster.Request[[]wire.ShardUsage]{
		Group: group, Timeout: m.config.Timeout, IsObsolete: cluster.NewRemovalCheck(group),
		CallMember: func(endpoint rpc.Endpoint) ([]wire.ShardUsage, quorum.Stamp, error) {
			return m.fetchUsage(endpoint, hashes)
		},
	})
	switch {
	case errors.Is(err, cluster.ErrObsolete):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return members[:quorum.Size], nil
}

// fetchGroupRates asks every member of group, because each receives a different share of the queries.
func (m *mover) fetchGroupRates(_ context.Context, group directory.GroupID) ([][]wire.ShardUsage, error) {
	addresses := m.connection.Directory().GetGroup(group).Addresses()
	members, failures := make([][]wire.ShardUsage, len(addresses)), make([]error, len(addresses))
	err := m.runConcurrently(len(addresses), func(index int) error {
		members[index], _, failures[index] = m.fetchUsage(m.getEndpoint(addresses[index]), register.HashRange{})
		return nil
	})
	failures = slices.DeleteFunc(failures, func(failure error) bool { return failure == nil })
	if len(addresses)-len(failures) < quorum.Size {
		return nil, fmt.Errorf("%w: group %v: %w", register.ErrUnavailable, group, errors.Join(failures...))
	}
	return members, err
}

// fetchUsage returns the usage of hashes at one node.
func (m *mover) fetchUsage(endpoint rpc.Endpoint, hashes register.HashRange) ([]wire.ShardUsage, quorum.Stamp, error) {
	request := wire.TransferRequest{Hashes: hashes, IsUsage: true}
	for shards := []wire.ShardUsage{}; ; {
		reply, err := rpc.Call(endpoint, wire.Transfer, request, nil)
		if err != nil {
			return nil, reply.Stamp, err
		}
		entries, err := wire.ParseShardUsage(reply.Payload, m.connection.Directory().Manifest.ShardCount)
		err = cmp.Or(err, transfer.ValidateLastHash(reply.Message.LastHash, request.Hashes))
		shards = append(shards, entries...)
		if err != nil || reply.Message.LastHash == hashes.Last {
			return shards, reply.Stamp, err
		}
		request.Hashes.First = reply.Message.LastHash + 1
	}
}
