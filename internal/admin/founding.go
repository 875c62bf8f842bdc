package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// GroupMembers lists the members of a group by member index.
type GroupMembers struct {
	Group   directory.GroupID                    `json:"group"`
	Members [quorum.MemberCount]directory.Member `json:"members"`
}

func listFounders(groups []directory.GroupManifest) []GroupMembers {
	listed := make([]GroupMembers, len(groups))
	for groupIndex, group := range groups {
		listed[groupIndex].Group = group.ID()
		for memberIndex, founder := range group.Founders {
			listed[groupIndex].Members[memberIndex] = founder.Member
		}
	}
	slices.SortFunc(listed, func(a, b GroupMembers) int { return cmp.Compare(a.Group, b.Group) })
	return listed
}

// fetchFounders returns the status of the nodes that are to form groups, in ascending order of node ID.
func (c *Client) fetchFounders(ctx context.Context, addresses []string) ([]wire.NodeStatus, error) {
	if len(addresses) == 0 || len(addresses)%quorum.MemberCount != 0 {
		return nil, fmt.Errorf("%w: address count is %d, expected a multiple of %d",
			register.ErrInvalidArgument, len(addresses), quorum.MemberCount)
	}
	nodes, err := c.fetchCandidates(ctx, addresses)
	sortByNodeID(nodes)
	return nodes, err
}

func sortByNodeID(nodes []wire.NodeStatus) {
	slices.SortFunc(nodes, func(a, b wire.NodeStatus) int { return cmp.Compare(a.NodeID, b.NodeID) })
}

func isInitialized(node wire.NodeStatus) bool { return node.Cluster != 0 }

// formGroups derives new groups from nodes, of which the uninitialized ones must be empty.
func formGroups(nodes []wire.NodeStatus, allowColocation bool) ([]directory.GroupManifest, error) {
	founders := make([]directory.Founder, len(nodes))
	for index, node := range nodes {
		if node.HasData && !isInitialized(node) {
			return nil, newNotEmptyError(node)
		}
		founders[index] = directory.Founder{ID: node.NodeID, Member: node.Member}
	}
	groups := deriveGroups(founders)
	for _, group := range listFounders(groups) {
		if err := checkColocation(group.Members); err != nil && !allowColocation {
			return nil, err
		}
	}
	return groups, nil
}

// prepareJoins returns for each node the request that makes it the founder with its address. It returns false unless
// nodes and the founders of groups have the same addresses.
func prepareJoins(nodes []wire.NodeStatus, groups []directory.GroupManifest, secret []byte) ([]wire.JoinRequest, bool) {
	byAddress := make(map[string]wire.JoinRequest)
	for _, group := range groups {
		for memberIndex, founder := range group.Founders {
			byAddress[founder.Address] = wire.JoinRequest{Group: group, MemberIndex: memberIndex, Secret: secret}
		}
	}
	requests := make([]wire.JoinRequest, len(nodes))
	for index, node := range nodes {
		var isFounder bool
		requests[index], isFounder = byAddress[node.Address]
		if !isFounder {
			return nil, false
		}
		// A node that has restarted may have lost the manifest of another command.
		requests[index].StartID = node.StartID
	}
	return requests, len(nodes) == len(groups)*quorum.MemberCount
}

// joinFounders sends each node its request and waits until all serve. A node starts as trusted only if the request
// lists its node ID, so a wiped member recovers from its peers (R20).
//
// The first node joins alone. Of two commands that derived different manifests from the same nodes, it refuses one
// before that has changed anything.
func (c *Client) joinFounders(
	ctx context.Context, nodes []wire.NodeStatus, requests []wire.JoinRequest, current *directory.Directory,
) error {
	encoded := wire.EncodeDirectory(current)
	join := func(index int) error { return c.sendJoin(ctx, nodes[index].Address, requests[index], encoded) }
	if err := join(0); err != nil {
		return err
	}
	if err := c.runConcurrently(len(nodes)-1, func(index int) error { return join(index + 1) }); err != nil {
		return err
	}
	return c.waitUntilServing(ctx, nodes...)
}
