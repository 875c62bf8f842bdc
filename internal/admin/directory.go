package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// connectToAllGroups returns a connection whose directory includes every change that has reached a quorum.
func (c *Client) connectToAllGroups(ctx context.Context) (*cluster.Client, error) {
	connection, err := cluster.Connect(ctx, c.pool, c.config.Seeds)
	if err != nil {
		return nil, err
	}
	return connection, c.syncAllGroups(ctx, connection)
}

func (c *Client) connectCoordinator(ctx context.Context) (*coordinator.Coordinator, error) {
	return coordinator.Connect(ctx, coordinator.Config{
		Runtime: c.config.Runtime, Network: c.config.Network, Seeds: c.config.Seeds, Timeout: c.config.Timeout,
	})
}

// syncGroup exchanges the directory with a quorum of group, unless that has been removed and may be shut down.
func (c *Client) syncGroup(ctx context.Context, connection *cluster.Client, group directory.GroupID) error {
	isRemoved := func() bool { return connection.Directory().GetGroupState(group) == directory.GroupRemoved }
	if isRemoved() {
		return nil
	}
	if err := connection.SyncQuorum(ctx, group, c.config.Timeout); !isRemoved() {
		return err
	}
	return nil
}

// syncNode exchanges the directory, including the restarts in its group, with an initialized node.
func (c *Client) syncNode(ctx context.Context, connection *cluster.Client, node wire.NodeStatus) error {
	endpoint := c.getEndpoint(node.Address)
	endpoint.Target = getMemberTarget(connection.Directory(), node.Group, node.MemberIndex)
	return c.retryCall(ctx, func() error {
		_, err := rpc.SyncDirectory(endpoint, connection)
		return err
	})
}

// syncAllGroups exchanges the directory with a quorum of every group, and again whenever that changes the set of
// groups. Of an addition and a concurrent removal, at least one therefore stores the removal at the added group.
func (c *Client) syncAllGroups(ctx context.Context, connection *cluster.Client) error {
	return c.syncGroups(ctx, connection, (*directory.Directory).ListLiveGroups)
}

// syncGroups exchanges the directory with a quorum of each group that listGroups returns, until that list is stable.
func (c *Client) syncGroups(
	ctx context.Context, connection *cluster.Client, listGroups func(*directory.Directory) []directory.GroupID,
) error {
	for {
		groups := listGroups(connection.Directory())
		err := c.runConcurrently(len(groups), func(index int) error {
			return c.syncGroup(ctx, connection, groups[index])
		})
		if err != nil || slices.Equal(groups, listGroups(connection.Directory())) {
			return err
		}
	}
}

// announceDirectory exchanges the directory with every group that has a quorum, through which a coordinator finds a
// group whose addresses have all changed. A group without a quorum learns the registers in the background.
func (c *Client) announceDirectory(ctx context.Context, connection *cluster.Client) error {
	groups := connection.Directory().ListLiveGroups()
	return c.runConcurrently(len(groups), func(index int) error {
		_ = connection.SyncQuorum(ctx, groups[index], c.getCallTimeout())
		return ctx.Err()
	})
}

// fetchQuorumStatus returns the status of a quorum of serving members of group.
func (c *Client) fetchQuorumStatus(
	ctx context.Context, connection *cluster.Client, group directory.GroupID,
) ([]wire.NodeStatus, error) {
	nodes, err := cluster.Gather(ctx, connection, cluster.NewStatusRequest(group, c.config.Timeout))
	if err == nil && len(nodes[0].Secret) == 0 {
		err = errNotAdmin
	}
	return nodes, err
}

func getMemberTarget(current *directory.Directory, group directory.GroupID, memberIndex int) wire.Target {
	return wire.Target{Cluster: current.Manifest.ClusterID, Group: group, MemberIndex: memberIndex}
}

// findMember returns the member of a live group that has address.
func findMember(current *directory.Directory, address string) (member wire.Target, isFound bool) {
	for _, id := range current.ListLiveGroups() {
		if memberIndex := slices.Index(current.GetGroup(id).Addresses(), address); memberIndex >= 0 {
			return getMemberTarget(current, id, memberIndex), true
		}
	}
	return wire.Target{}, false
}

func newUnknownGroupError(group directory.GroupID) error {
	return fmt.Errorf("%w: the cluster has no group %v; status lists its groups", register.ErrNotFound, group)
}
