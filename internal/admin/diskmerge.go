package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// diskSource is a node whose records are merged.
type diskSource struct {
	wire.NodeStatus
	// isMember is set for at most one node of each member index of a lost group.
	isMember bool
}

// diskChunk is everything that one disk holds for a range of hashes.
type diskChunk struct {
	diskSource
	wire.TransferReply
	records []byte
}

// diskMerger computes the newest version of each name from disks that need not form a quorum.
type diskMerger struct {
	*Client
	layout *directory.Directory
	disks  []diskSource
	isLost map[directory.GroupID]bool
}

// listPlacementRanges divides the hashes into the ranges whose shards have one placement.
func listPlacementRanges(layout *directory.Directory) (ranges []register.HashRange) {
	for firstShard, lastShard := range layout.Runs() {
		ranges = append(ranges, layout.GetHashRange(firstShard, lastShard))
	}
	return ranges
}

func (m *diskMerger) getPlacement(hashes register.HashRange) *directory.Placement {
	return m.layout.GetPlacement(m.layout.GetShard(hashes.First))
}

// mergeRange passes the merged records of hashes, which have one placement, to visit in chunks.
func (m *diskMerger) mergeRange(
	ctx context.Context, hashes register.HashRange,
	visit func(records []register.Record, covered register.HashRange) error,
) error {
	placement := m.getPlacement(hashes)
	disks := slices.DeleteFunc(slices.Clone(m.disks), func(d diskSource) bool { return !placement.Contains(d.Group) })
	for {
		chunks, covered := make([]diskChunk, len(disks)), hashes
		err := m.runConcurrently(len(disks), func(index int) (err error) {
			chunks[index], err = m.fetchChunk(ctx, disks[index], hashes)
			return err
		})
		if err != nil {
			return err
		}
		for _, chunk := range chunks {
			covered.Last = min(covered.Last, chunk.LastHash)
		}
		if err := visit(m.mergeChunks(chunks, covered), covered); err != nil || covered == hashes {
			return err
		}
		hashes.First = covered.Last + 1
	}
}

func (m *diskMerger) fetchChunk(ctx context.Context, source diskSource, hashes register.HashRange) (diskChunk, error) {
	chunk, endpoint := diskChunk{diskSource: source}, m.getEndpoint(source.Address)
	endpoint.Target = source.Target
	err := m.retryCall(ctx, func() error {
		request := wire.TransferRequest{Hashes: hashes, IsInspection: true, IncludesVoid: true}
		reply, err := transfer.FetchRecords(endpoint, request)
		chunk.TransferReply, chunk.records = reply.Message, reply.Payload
		return err
	})
	if err != nil {
		err = fmt.Errorf("read the disk of %s: %w", source.Address, err)
	}
	return chunk, err
}

// mergeChunks returns the newest record of each name within hashes, with at least the sweep as its mark.
//
// A record is void if its mark is below the sweep. In an intact group, such a name has been deleted, or a quorum holds
// a marked copy, so the record is omitted. A lost group's void record counts, unless that group was only a target:
//  1. A cycle marks a value at A, B and C, and raises the sweep. D and E keep the old mark.
//  2. A, B and C lose their disks. The void records of D and E are the last copies of a live value.
func (m *diskMerger) mergeChunks(chunks []diskChunk, hashes register.HashRange) (records []register.Record) {
	placement, indexByName := m.getPlacement(hashes), make(map[string]int)
	sweep := placement.Sweep
	for _, chunk := range chunks {
		if !m.isLost[placement.Owner.Group] { // A group that serves during a salvage can sweep.
			sweep = max(sweep, chunk.FreedSweep)
		}
	}
	var versions [][]register.Record
	for _, chunk := range chunks {
		includesVoid := m.isLost[chunk.Group] && m.isLost[placement.Owner.Group]
		for record := range register.Records(chunk.records) {
			hash := m.layout.Manifest.Hasher.HashName(record.Name())
			if hash < hashes.First || hash > hashes.Last || (!includesVoid && record.Mark() < sweep) {
				continue
			}
			index, isKnown := indexByName[string(record.Name())]
			if !isKnown {
				index, indexByName[string(record.Name())] = len(versions), len(versions)
				versions = append(versions, make([]register.Record, 0, len(chunks)))
			}
			versions[index] = append(versions[index], record)
		}
	}
	minMark := computeQuorumSweep(chunks, placement)
	for _, ofName := range versions {
		if newest := mergeVersions(ofName, sweep); newest.Mark() >= minMark {
			records = append(records, newest.WithMark(sweep))
		}
	}
	return records
}

// mergeVersions merges the records of one name. A void record yields to any record with a higher mark, because a
// Create that follows a sweep has a lower tag than the swept tombstone.
func mergeVersions(versions []register.Record, sweep uint64) register.Record {
	merged := slices.MaxFunc(versions, func(a, b register.Record) int {
		return cmp.Or(cmp.Compare(a.Mark(), b.Mark()), a.Tag().Compare(b.Tag()))
	})
	for _, version := range versions {
		if version.Mark() >= sweep {
			merged, _ = register.MergeRecords(merged, version)
		}
	}
	return merged
}

// computeQuorumSweep returns the highest sweep, up to that of placement, whose void records three members of its owner
// have freed. The cycle of that sweep marked each live value at a quorum, and so at one of those three. A name without
// such a mark on any disk was therefore deleted, and must not return from a stale one.
func computeQuorumSweep(chunks []diskChunk, placement *directory.Placement) uint64 {
	var sweeps [quorum.MemberCount]uint64
	for _, chunk := range chunks {
		if chunk.isMember && chunk.Group == placement.Owner.Group {
			sweeps[chunk.MemberIndex] = min(chunk.FreedSweep, placement.Sweep)
		}
	}
	slices.Sort(sweeps[:])
	return sweeps[quorum.MemberCount-quorum.Size]
}
