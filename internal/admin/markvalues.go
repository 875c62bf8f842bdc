package admin

import (
	"context"
	"slices"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// markRetainedValues reads the shards of run by R27 if two groups have served them (R19). A cycle of either may have
// scanned only its own values, and its sweep would void the others once they have been copied.
func (m *mover) markRetainedValues(ctx context.Context, placement *directory.Placement, run directory.Move) error {
	if !slices.ContainsFunc(placement.Targets, directory.Assignment.IsRetaining) {
		return nil
	}
	current := m.connection.Directory()
	client, err := coordinator.Connect(ctx, coordinator.Config{
		Runtime: m.config.Runtime, Network: m.config.Network, Timeout: m.config.Timeout,
		Seeds: current.GetGroup(placement.Owner.Group).Addresses(),
	})
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.Cluster().MergeDirectory(current.Registers()); err != nil {
		return err
	}
	request := wire.TransferRequest{Hashes: current.GetHashRange(run.FirstShard, run.LastShard), OmitValues: true}
	for {
		chunk, err := client.ReadChunk(ctx, request)
		if err != nil || chunk.LastHash == request.Hashes.Last {
			return err
		}
		request.Hashes.First = chunk.LastHash + 1
	}
}
