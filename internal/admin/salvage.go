package admin

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Salvage holds the disks of one cluster that have answered.
type Salvage struct {
	// Cluster is the latest one that a seed belongs to.
	Cluster   directory.ClusterID `json:"cluster"`
	DiskCount int                 `json:"disk_count"`
	// LostGroups have shards, and fewer than three trusted disks that answer.
	LostGroups []directory.GroupID `json:"lost_groups"`
	// MissingShardCount is the number of shards of which no disk answers.
	MissingShardCount int `json:"missing_shard_count"`

	merger diskMerger
	round  *probeRound
}

// PrepareSalvage finds the disks from which a rebuild would merge each shard. It seals nothing.
func (c *Client) PrepareSalvage(ctx context.Context) (*Salvage, error) {
	isSeed := func(address string) bool { return slices.Contains(c.config.Seeds, address) }
	s, err := requireCluster(c.probeLatestCluster(ctx, c.getCallTimeout(), isSeed))
	if err != nil {
		return nil, err
	}
	if len(s.getSecret()) == 0 {
		return nil, errNotAdmin
	}
	c.readDirectories(ctx, s)
	current, disks := s.connection.Directory(), s.listDisks()
	for index := range disks {
		disks[index].mayAdopt = true // A disk that an unfinished rebuild has left behind is as good as the others.
	}
	salvage := &Salvage{Cluster: current.Manifest.ClusterID, LostGroups: []directory.GroupID{}, round: s}
	merger, byGroup := &salvage.merger, classifyDisks(s, disks)
	*merger = diskMerger{Client: c, layout: current, isLost: make(map[directory.GroupID]bool)}
	for _, id := range current.ListPlacementGroups() {
		if byGroup[id] == nil || !byGroup[id].trusted.IsQuorum() {
			merger.isLost[id], salvage.LostGroups = true, append(salvage.LostGroups, id)
		}
	}
	for _, listed := range disks {
		if merger.isLost[listed.Group] || listed.isTrusted(current) {
			isMember := !listed.Incarnation.Less(current.GetGroup(listed.Group).View[listed.MemberIndex])
			merger.disks = append(merger.disks, diskSource{listed.NodeStatus, isMember})
		}
	}
	salvage.DiskCount = len(merger.disks)
	for shard := range current.Manifest.ShardCount {
		if !slices.ContainsFunc(current.GetPlacement(shard).Groups, func(id directory.GroupID) bool {
			return byGroup[id] != nil && byGroup[id].hasDisk
		}) {
			salvage.MissingShardCount++
		}
	}
	return salvage, ctx.Err()
}

// ReadRecords is a bulk.Source like that of bulk.NewBackupSource. It fails if a shard moves meanwhile, because the
// former owner then drops its records.
func (s *Salvage) ReadRecords(ctx context.Context, visit bulk.Visitor, onProgress func(float64)) error {
	layout := s.merger.layout
	for _, hashes := range listPlacementRanges(layout) {
		err := s.merger.mergeRange(ctx, hashes, func(records []register.Record, covered register.HashRange) error {
			for _, record := range records {
				if converted, isSaved := bulk.NewBackupRecord(record); isSaved {
					if err := visit(converted); err != nil {
						return err
					}
				}
			}
			onProgress(float64(covered.Last) / math.MaxUint64)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	s.merger.readDirectories(ctx, s.round)
	current := s.round.connection.Directory()
	for shard := range layout.Manifest.ShardCount {
		if current.GetPlacement(shard).Owner != layout.GetPlacement(shard).Owner {
			return fmt.Errorf("%w: shard %d has moved during the salvage; repeat it", register.ErrUnavailable, shard)
		}
	}
	if floor := current.GetHighestFloor(); floor > abd.MinTimestamp {
		return visit(bulk.NewFloorRecord(floor))
	}
	return nil
}
