package bulk

import (
	"context"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// detectClients reports whether the owner of hash receives a query during detectionDuration. The caller must have no
// operation in progress. Every operation queries a quorum, which shares a member with the one that is observed.
// A group that does not answer counts as busy.
func detectClients(ctx context.Context, client *cluster.Client, hash uint64) bool {
	current := client.Directory()
	results, err := cluster.Gather(ctx, client, cluster.Request[bool]{
		Group: current.GetPlacement(current.GetShard(hash)).Owner.Group, Timeout: detectionTimeout,
		CallMember: func(endpoint rpc.Endpoint) (bool, quorum.Stamp, error) {
			before, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
			if err != nil {
				return false, before.Stamp, err
			}
			time.Sleep(detectionDuration)
			after, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
			return after.Message.QueryFrameCount != before.Message.QueryFrameCount, after.Stamp, err
		},
	})
	return err != nil || slices.Contains(results, true)
}
