package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// SetQuota adds or changes a quota (R36), and returns once a quorum of every group enforces it.
func (c *Client) SetQuota(ctx context.Context, quota directory.Quota) error {
	if err := directory.ValidateQuotaPrefix(quota.Prefix); err != nil {
		return err
	}
	round, err := c.probeCluster(ctx, min(c.getCallTimeout(), measureTimeout))
	if err != nil {
		return err
	}
	for _, answer := range round.probes {
		node := answer.node
		if node.State == wire.StateServing && !node.SupportsExpiry { // The same release has introduced quotas.
			return fmt.Errorf("a quota needs a release after 0.4.0 on every node, and %s runs %s",
				node.Address, node.Version)
		}
	}
	newRegister := func(current *directory.Directory, exists bool) (directory.Register, error) {
		if count := len(current.ListQuotas()); !exists && count >= directory.MaxQuotaCount {
			return directory.Register{}, fmt.Errorf("%w: the cluster has %d quotas, which is the limit",
				register.ErrInvalidArgument, count)
		}
		return current.NewQuotaRegister(quota, platform.ReadUnixMicroseconds(c.config.Runtime)), nil
	}
	return c.changeQuota(ctx, quota.Prefix, newRegister)
}

// RemoveQuota removes the quota of prefix. It returns register.ErrNotFound if there is none.
func (c *Client) RemoveQuota(ctx context.Context, prefix string) error {
	if err := directory.ValidateQuotaPrefix(prefix); err != nil {
		return err
	}
	return c.changeQuota(ctx, prefix, func(current *directory.Directory, exists bool) (directory.Register, error) {
		if !exists {
			return directory.Register{}, fmt.Errorf("%w: prefix %q has no quota", register.ErrNotFound, prefix)
		}
		return current.NewQuotaRemoval(prefix, platform.ReadUnixMicroseconds(c.config.Runtime)), nil
	})
}

// changeQuota stores the result of newRegister at a quorum of every group. exists reports that prefix has a quota.
func (c *Client) changeQuota(
	ctx context.Context, prefix string,
	newRegister func(current *directory.Directory, exists bool) (directory.Register, error),
) error {
	connection, err := c.connectToAllGroups(ctx)
	if err != nil {
		return err
	}
	current := connection.Directory()
	if _, err := c.fetchQuorumStatus(ctx, connection, current.ListLiveGroups()[0]); err != nil { // It checks the role.
		return err
	}
	exists := slices.ContainsFunc(current.ListQuotas(),
		func(quota directory.Quota) bool { return quota.Prefix == prefix })
	entry, err := newRegister(current, exists)
	if err != nil {
		return err
	}
	_ = connection.MergeDirectory([]directory.Register{entry}) // It never fails.
	err = c.syncAllGroups(ctx, connection)
	for range 2 { // All groups report their usage, and then each learns the total.
		if err == nil {
			err = c.refreshQuotas(ctx, connection)
		}
	}
	if err != nil {
		return fmt.Errorf("the change may take effect later; repeat the command: %w", err)
	}
	return nil
}

func (c *Client) refreshQuotas(ctx context.Context, connection *cluster.Client) error {
	groups := connection.Directory().ListLiveGroups()
	return c.runConcurrently(len(groups), func(index int) error {
		_, err := cluster.Gather(ctx, connection, cluster.Request[wire.Empty]{
			Group: groups[index], Timeout: c.config.Timeout,
			CallMember: func(endpoint rpc.Endpoint) (wire.Empty, quorum.Stamp, error) {
				reply, err := rpc.Call(endpoint, wire.RefreshQuotas, wire.Empty{}, nil)
				if errors.Is(err, wire.StatusRefused) { // A node of release 0.4.0 has nothing to refresh.
					status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
					return wire.Empty{}, status.Stamp, err
				}
				return wire.Empty{}, reply.Stamp, err
			},
		})
		return err
	})
}
