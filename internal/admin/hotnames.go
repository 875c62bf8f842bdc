package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// HotName is the estimated rate of the operations on one name.
type HotName struct {
	Name          string
	RatePerSecond float64
	Shard         int
	Group         directory.GroupID
}

// GetHotNames merges the samples of the serving nodes, in descending order of rate.
func (c *Client) GetHotNames(ctx context.Context) ([]HotName, HashTagRanking, error) {
	s, err := c.probeCluster(ctx, c.config.Timeout)
	if err != nil {
		return nil, HashTagRanking{}, err
	}
	current := s.connection.Directory()
	samples, err := c.fetchSamples(s)
	rates := make(map[string]float64)
	for _, sample := range samples {
		for _, hot := range sample.Names {
			rates[string(hot.Name)] += hot.RatePerSecond / quorum.Size // An operation queries one quorum.
		}
	}
	names := make([]HotName, 0, len(rates))
	for name, rate := range rates {
		shard := current.GetShardOfName(name)
		names = append(names,
			HotName{Name: name, RatePerSecond: rate, Shard: shard, Group: current.GetPlacement(shard).Owner.Group})
	}
	slices.SortFunc(names, func(a, b HotName) int {
		return cmp.Or(cmp.Compare(b.RatePerSecond, a.RatePerSecond), cmp.Compare(a.Name, b.Name))
	})
	return names, rankHashTags(current, samples), err
}

// fetchSamples asks the serving nodes of s. With an error, it still returns the samples that it has received.
func (c *Client) fetchSamples(s *probeRound) ([]wire.HotNames, error) {
	current, samples := s.connection.Directory(), make([]wire.HotNames, len(s.probes))
	err := c.runConcurrently(len(s.probes), func(index int) error {
		answer := s.probes[index]
		if node := answer.node; node.State != wire.StateServing || node.Cluster != current.Manifest.ClusterID ||
			node.Address != answer.address {
			return nil
		}
		reply, err := rpc.Call(c.getEndpoint(answer.address), wire.GetHotNames, wire.Empty{}, nil)
		if err != nil {
			return fmt.Errorf("%w: %w", register.ErrUnavailable, err)
		}
		samples[index] = reply.Message
		return nil
	})
	return samples, err
}
