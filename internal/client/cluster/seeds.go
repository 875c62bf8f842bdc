package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// seedCheckTimeout is the longest delay that a silent seed outside the directory adds to Connect.
	seedCheckTimeout = time.Second
	// maxCheckedSeeds bounds the connections that Connect opens if a long list has other spellings than the directory.
	maxCheckedSeeds = 32
)

// CheckSameCluster fails if node, which answered at address, belongs to another cluster than current.
func CheckSameCluster(current *directory.Directory, address string, node wire.NodeStatus) error {
	if node.Cluster == 0 || node.Cluster == current.Manifest.ClusterID {
		return nil
	}
	return fmt.Errorf("%w: %s is in cluster %v, but a seed is in cluster %v",
		register.ErrInvalidArgument, address, node.Cluster, current.Manifest.ClusterID)
}

// checkSeeds fails if a seed answers for another cluster. It asks only the seeds that the directory does not list,
// from firstIndex on, so that a paused member does not delay Connect.
func (c *Client) checkSeeds(ctx context.Context, firstIndex int) error {
	current, runtime := c.Directory(), c.Pool.Runtime
	isMember := make(map[string]bool)
	for _, id := range current.ListLiveGroups() {
		for _, address := range current.GetGroup(id).Addresses() {
			isMember[address] = true
		}
	}
	unlisted := slices.Concat(c.seeds[firstIndex:], c.seeds[:firstIndex])
	unlisted = slices.DeleteFunc(unlisted, func(address string) bool { return isMember[address] })
	timeout := seedCheckTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, max(time.Until(deadline)/2, time.Millisecond))
	}
	results, pendingCount := platform.NewInbox[error](runtime), min(len(unlisted), maxCheckedSeeds)
	for _, address := range unlisted[:pendingCount] {
		runtime.Go(func() {
			endpoint := rpc.Endpoint{Peer: c.Pool.GetPeer(address), Timeout: timeout}
			reply, _ := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil) // A seed may be stopped.
			results.Put(CheckSameCluster(current, address, reply.Message))
		})
	}
	for pendingCount > 0 && ctx.Err() == nil {
		for _, err := range results.Take(pollInterval) {
			if err != nil {
				return err
			}
			pendingCount--
		}
	}
	return nil
}
