package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// spaceRequirement is the space that moves need at a member of their destination.
type spaceRequirement struct {
	storage.Footprint
	// usesReserve accepts a member that is already near its limits.
	usesReserve bool
}

// isMetBy reports whether node serves and stays within its memory and disk limits.
func (r spaceRequirement) isMetBy(node wire.NodeStatus) bool {
	free := storage.Footprint{
		RecordBytes: storage.ComputeFreeRecordBytes(node.RecordBytes, node.DiskBytes+node.FreeDiskBytes),
		MemoryBytes: node.FreeMemoryBytes,
	}
	return node.State == wire.StateServing && (r.usesReserve || !node.IsNearLimit) && r.Fits(free)
}

func (r spaceRequirement) countMembers(nodes []wire.NodeStatus) (count int) {
	for _, node := range nodes {
		if r.isMetBy(node) {
			count++
		}
	}
	return count
}

// checkSpace fails unless a quorum of group meets required.
func (m *mover) checkSpace(ctx context.Context, group directory.GroupID, required spaceRequirement) error {
	nodes, err := m.fetchQuorumStatus(ctx, m.connection, group)
	if err != nil || required.countMembers(nodes) >= quorum.Size {
		return err
	}
	var unusableCount atomic.Int32
	addresses := m.connection.Directory().GetGroup(group).Addresses()
	return m.runConcurrently(len(addresses), func(index int) error {
		member := runProbe(addresses[index], m.getEndpoint(addresses[index])).node
		if !required.isMetBy(member) && unusableCount.Add(1) == quorum.Size {
			return newNoSpaceError(group, required.RecordBytes)
		}
		return nil
	})
}

func newNoSpaceError(group directory.GroupID, addedBytes int64) error {
	err := fmt.Errorf("%w: fewer than %d members of group %v are below their memory and disk limits",
		register.ErrNoSpace, quorum.Size, group)
	if addedBytes > 0 {
		return fmt.Errorf("%w with space for %d bytes of records", err, addedBytes)
	}
	return err
}

// checkStepSpace fails unless the destination of step can hold all of its records. Every read of a name that a target
// lacks writes it back there (R10), so a target that is too small makes the shards unreadable.
func (m *mover) checkStepSpace(ctx context.Context, step directory.Move, usesReserve bool) error {
	sourceNodes, err := m.fetchQuorumStatus(ctx, m.connection, step.Source)
	if err != nil {
		return err
	}
	nodes, err := m.fetchQuorumStatus(ctx, m.connection, step.Destination)
	source := selectLargestTable(sourceNodes)
	wholeSource := spaceRequirement{estimateFootprint(source, source.RecordBytes), usesReserve}
	if err != nil || wholeSource.countMembers(nodes) >= quorum.Size { // The step then needs no measurement.
		return err
	}
	footprints, err := m.measureMoves(ctx, []directory.Move{step})
	if err != nil {
		return err
	}
	return m.checkSpace(ctx, step.Destination, spaceRequirement{footprints[step.Destination], usesReserve})
}

// checkPlanSpace fails unless each destination of moves is below its limits, and can hold all that it is to receive.
func (m *mover) checkPlanSpace(ctx context.Context, moves []directory.Move) error {
	footprints, err := m.measureMoves(ctx, moves)
	if err != nil {
		return err
	}
	groups := slices.Sorted(maps.Keys(footprints))
	return m.runConcurrently(len(groups), func(index int) error {
		return m.checkSpace(ctx, groups[index], spaceRequirement{Footprint: footprints[groups[index]]})
	})
}

// measureMoves returns what moves add to each of their destinations. It omits the shards whose placement already names
// the destination.
func (m *mover) measureMoves(
	ctx context.Context, moves []directory.Move,
) (map[directory.GroupID]storage.Footprint, error) {
	current, footprints := m.connection.Directory(), make(map[directory.GroupID]storage.Footprint)
	movesBySource := make(map[directory.GroupID][]directory.Move)
	for _, move := range moves {
		movesBySource[move.Source] = append(movesBySource[move.Source], move)
	}
	for _, group := range slices.Sorted(maps.Keys(movesBySource)) {
		nodes, err := m.fetchQuorumStatus(ctx, m.connection, group)
		if err != nil {
			return nil, err
		}
		shardBytes, err := m.fetchShardBytes(ctx, group, movesBySource[group])
		if err != nil {
			return nil, err
		}
		source := selectLargestTable(nodes)
		for _, move := range movesBySource[group] {
			var recordBytes int64
			for shard := move.FirstShard; shard <= move.LastShard; shard++ {
				if !current.GetPlacement(shard).Contains(move.Destination) {
					recordBytes += shardBytes[shard]
				}
			}
			footprints[move.Destination] = footprints[move.Destination].Add(estimateFootprint(source, recordBytes))
		}
	}
	return footprints, nil
}

// fetchShardBytes returns the highest size of each shard of moves at a quorum of group.
func (m *mover) fetchShardBytes(ctx context.Context, group directory.GroupID, moves []directory.Move) ([]int64, error) {
	current := m.connection.Directory()
	firstShard, lastShard := current.Manifest.ShardCount, 0
	for _, move := range moves {
		firstShard, lastShard = min(firstShard, move.FirstShard), max(lastShard, move.LastShard)
	}
	members, err := m.fetchRangeBytes(ctx, group, current.GetHashRange(firstShard, lastShard))
	if err != nil {
		return nil, err
	}
	shardBytes := make([]int64, current.Manifest.ShardCount)
	for _, entries := range members {
		memberBytes := make(map[uint32]int64)
		for _, entry := range entries {
			memberBytes[entry.Shard] += int64(entry.RecordBytes)
			shardBytes[entry.Shard] = max(shardBytes[entry.Shard], memberBytes[entry.Shard])
		}
	}
	return shardBytes, nil
}

func selectLargestTable(nodes []wire.NodeStatus) (largest wire.NodeStatus) {
	for _, node := range nodes {
		if node.RecordBytes >= largest.RecordBytes {
			largest = node
		}
	}
	return largest
}

// estimateFootprint returns the footprint of recordBytes of the records of source.
func estimateFootprint(source wire.NodeStatus, recordBytes int64) storage.Footprint {
	table := storage.Footprint{RecordBytes: source.RecordBytes, MemoryBytes: source.MemoryBytes}
	return table.EstimatePart(recordBytes, source.RecordCount+source.TombstoneCount)
}
