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
	// UncheckedAddresses lists the other members that the supervisors of the selected nodes run. IsSafeWithUnchecked is
	// IsSafe for a stop of those supervisors.
	UncheckedAddresses  []string `json:"unchecked_addresses"`
	IsSafeWithUnchecked bool     `json:"is_safe_with_unchecked"`
}

// StopEffect is the effect on one group of stopping some nodes.
type StopEffect struct {
	Group                directory.GroupID `json:"group"`
	ServingMemberCount   int               `json:"serving_member_count"`
	RemainingMemberCount int               `json:"remaining_member_count"`
}

// CheckStop reports whether every group would have a quorum of members that can store all names without the nodes at
// addresses and the members in domains.
func (c *Client) CheckStop(ctx context.Context, addresses []string, domains ...Domain) (StopCheck, error) {
	s, err := c.probeCluster(ctx, c.config.Timeout)
	if err != nil {
		return StopCheck{}, err
	}
	for _, domain := range domains {
		members, err := domain.selectMembers(listMembers(s.connection.Directory()))
		if err != nil {
			return StopCheck{}, err
		}
		addresses = slices.Concat(addresses, getMemberAddresses(members))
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
	check := s.computeStopEffects(stoppedIDs)
	check.UncheckedAddresses = []string{}
	for _, sibling := range s.listSiblings(stoppedIDs) {
		check.UncheckedAddresses = append(check.UncheckedAddresses, sibling.address)
		stoppedIDs = append(stoppedIDs, sibling.node.NodeID)
	}
	check.IsSafeWithUnchecked = s.computeStopEffects(stoppedIDs).IsSafe
	return check, nil
}

// supervisorKey identifies a nodes command.
type supervisorKey struct{ host, addressHost, firstAddress string }

func getSupervisorKey(node *wire.NodeStatus) supervisorKey {
	return supervisorKey{node.Host, getAddressHost(node.Address), node.Supervisor.FirstAddress}
}

// listSiblings returns the members that are not among nodeIDs, and share a supervisor with one of them.
func (s *probeRound) listSiblings(nodeIDs []directory.NodeID) (siblings []*probe) {
	isSelected := make(map[supervisorKey]bool)
	for _, answer := range s.probes {
		if key := getSupervisorKey(&answer.node); slices.Contains(nodeIDs, answer.node.NodeID) {
			isSelected[key] = key.firstAddress != ""
		}
	}
	for _, member := range listMembers(s.connection.Directory()) {
		answer := s.byAddress[member.Address]
		if isSelected[getSupervisorKey(&answer.node)] && !slices.Contains(nodeIDs, answer.node.NodeID) {
			siblings = append(siblings, answer)
		}
	}
	return siblings
}

func (s *probeRound) computeStopEffects(stoppedIDs []directory.NodeID) StopCheck {
	check := StopCheck{IsSafe: true, Groups: []StopEffect{}}
	for _, id := range s.connection.Directory().ListLiveGroups() {
		report, members := s.describeGroup(id)
		effect := StopEffect{Group: id, ServingMemberCount: report.ServingMemberCount}
		for _, member := range members {
			if wire.CanStoreAll(member.State, member.Error) && !slices.Contains(stoppedIDs, member.NodeID) {
				effect.RemainingMemberCount++
			}
		}
		if effect.RemainingMemberCount < max(effect.ServingMemberCount, quorum.Size) {
			check.Groups = append(check.Groups, effect)
		}
		check.IsSafe = check.IsSafe && effect.RemainingMemberCount >= quorum.Size
	}
	return check
}
