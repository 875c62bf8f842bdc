package admin

import (
	"context"

	"github.com/korimo/quoreg/internal/client/reclaimer"
)

// RaiseFence makes timestamps below fence expire in every shard (R23), unless fence is in the future.
func (c *Client) RaiseFence(ctx context.Context, fence uint64) error {
	client, err := c.connectCoordinator(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	owner := client.Cluster().Directory().GetPlacement(0).Owner.Group
	if _, err := c.fetchQuorumStatus(ctx, client.Cluster(), owner); err != nil {
		return err
	}
	return reclaimer.RaiseFence(ctx, client, fence, c.config.Timeout)
}
