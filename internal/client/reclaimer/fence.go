package reclaimer

import (
	"context"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// RaiseFence raises the floor and then the fence of every shard, as a cycle that is interrupted after step 3 of R29
// does. It does nothing if fence is in the future.
func RaiseFence(ctx context.Context, client *coordinator.Coordinator, fence uint64, timeout time.Duration) error {
	current := client.Cluster().Directory()
	r := &reclaimer{ctx: ctx, coordinator: client, Client: client.Cluster(), Options: Options{
		Group: current.GetPlacement(0).Owner.Group, Bound: fence, Timeout: timeout,
	}}
	if clock, err := r.fetchConfirmedClock(); err != nil || clock < fence {
		return err
	}
	for _, kind := range []directory.Kind{directory.KindFloor, directory.KindFence} {
		registers := directory.NewThresholdRegisters(kind, 0, current.Manifest.ShardCount-1, fence)
		if err := r.StoreThresholds(registers, current.ListPlacementGroups()); err != nil {
			return err
		}
	}
	return nil
}
