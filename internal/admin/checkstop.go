package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// StopCheck is the result of CheckStop.
type StopCheck struct {
	IsSafe bool `json:"is_safe"`
	// Groups lists those that would lose a serving member or have no quorum.
	Groups []StopEffect `json:"groups"`
}

// StopEffect is the effect on one group of stopping some nodes.
type StopEffect struct {
	Group                directory.GroupID `json:"group"`
	ServingMemberCount   int               `json:"serving_member_count"`
	RemainingMemberCount int               `json:"remaining_member_count"`
}

// CheckStop reports whether every group would have a quorum of serving members without the nodes at addresses.
func (c *Client) CheckStop(ctx context.Context, addresses []string) (StopCheck, error) {
	s, err := c.probeCluster(ctx, c.config.Timeout)
	if err != nil {
		return StopCheck{}, err
	}
	// Node IDs identify a member under any spelling of its address.
	stoppedIDs := make([]directory.NodeID, len(addresses))
	err = c.runConcurrently(len(addresses), func(index int) error {
		answer := s.byAddress[addresses[index]]
		if answer == nil {
			if answer = runProbe(addresses[index], c.getEndpoint(addresses[index])); answer.err != nil {
				return fmt.Errorf("%w: %s is neither a member nor a seed, and does not answer",
					register.ErrInvalidArgument, addresses[index])
			}
		}
		stoppedIDs[index] = answer.node.NodeID
		return cluster.CheckSameCluster(s.connection.Directory(), addresses[index], answer.node)
	})
	if err != nil {
		return StopCheck{}, err
	}
	check := StopCheck{IsSafe: true, Groups: []StopEffect{}}
	for _, id := range s.connection.Directory().ListLiveGroups() {
		report, members := s.describeGroup(id)
		effect := StopEffect{Group: id, ServingMemberCount: report.ServingMemberCount}
		for _, member := range members {
			if member.State == wire.StateServing && !slices.Contains(stoppedIDs, member.NodeID) {
				effect.RemainingMemberCount++
			}
		}
		if effect.RemainingMemberCount < max(effect.ServingMemberCount, quorum.Size) {
			check.Groups = append(check.Groups, effect)
		}
		check.IsSafe = check.IsSafe && effect.RemainingMemberCount >= quorum.Size
	}
	return check, nil
}
