package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// diskChunk is everything that one disk holds for a range of hashes.
type diskChunk struct {
	records []byte
	wire.TransferReply
}

// AppendDiskChunk is AppendDiskReply for the local node, whose chunk needs no pages.
func AppendDiskChunk(records []byte, source *replica.Replica, hashes register.HashRange) ([]byte, wire.TransferReply) {
	return AppendDiskReply(records, source, wire.TransferRequest{Hashes: hashes, IncludesVoid: true})
}

// AppendDiskReply answers a request with IncludesVoid. All shards up to reply.LastHash have one freed sweep. records
// may extend beyond that hash.
func AppendDiskReply(
	records []byte, source *replica.Replica, request wire.TransferRequest,
) (_ []byte, reply wire.TransferReply) {
	table, layout := source.Store.Table(), source.Directory()
	length := len(records)
	sweep, lastShard := source.ReadUnderFreedSweep(layout.GetShard(request.Hashes.First), func() {
		table.RLock()
		defer table.RUnlock()
		records, reply = replication.AppendRange(records[:length], table, request)
	})
	reply.LastHash, reply.FreedSweep = min(reply.LastHash, layout.GetHashRange(lastShard, lastShard).Last), sweep
	return records, reply
}

// diskSource is a peer whose void records are read too.
type diskSource struct {
	*source
	// startID, unless zero, is the process that must answer. Another one may have lost data.
	startID uint64
}

// markSelector returns the lowest mark that the newest version of a name in shard needs to be kept, and the mark that
// it then gets. chunks has one element for each source index, which is empty unless that disk was read.
type markSelector func(chunks []diskChunk, shard int, placement *directory.Placement) (minMark, newMark uint64)

// markRecords gives each name its newest version on any source, void or not, with the floor of the command as its mark
// (R19), or the sweep if a higher one has arrived since. Every member computes the same records, also from a source
// that has already stored them and freed its void ones.
func (r *round) markRecords() error {
	var peers []diskSource
	for _, peer := range r.sources {
		peers = append(peers, diskSource{source: peer})
	}
	if err := r.sendSweeps(peers); err != nil {
		return err
	}
	return r.markRange(register.HashRange{Last: math.MaxUint64}, peers, r.selectForcedMark)
}

// sendSweeps precedes markRange. A peer that lacked a sweep could acknowledge a void record after its disk was read.
func (r *round) sendSweeps(peers []diskSource) error {
	for _, peer := range peers {
		if _, err := rpc.SyncDirectory(peer.getRoutedEndpoint(), r.Replica); err != nil {
			return fmt.Errorf("send the sweeps to source %d: %w", peer.index, err)
		}
	}
	return nil
}

// selectForcedMark raises no mark in a shard that is moving to the group. Its owner holds every value, so a record that
// a sweep voids there has been deleted.
func (r *round) selectForcedMark(
	chunks []diskChunk, shard int, placement *directory.Placement,
) (minMark, newMark uint64) {
	if placement.Owner.Group != r.start.Target.Group &&
		!slices.ContainsFunc(placement.Targets, directory.Assignment.IsRetaining) {
		return placement.Sweep, 0
	}
	newMark = max(r.ForcedDirectory.GetPlacement(shard).Floor, placement.Sweep)
	return computeQuorumSweep(chunks, placement.Sweep), newMark
}

// markRange stores the newest version that this node and peers hold of each name within hashes, as selectMark decides.
func (r *round) markRange(hashes register.HashRange, peers []diskSource, selectMark markSelector) error {
	for {
		if r.IsInterrupted() {
			return ErrInterrupted
		}
		chunks, covered, err := r.fetchDiskChunks(hashes, peers)
		if err != nil {
			return err
		}
		if err := r.commitInSlices(r.mergeDiskChunks(chunks, covered, selectMark)); err != nil || covered == hashes {
			return err
		}
		hashes.First = covered.Last + 1
	}
}

// commitInSlices is CommitFromPeer for records of any size, as the names of one hash can have.
func (r *round) commitInSlices(records []byte) error {
	length := 0
	for record := range register.Records(records) {
		if length+len(record) > storage.MaxCommitBytes {
			if err := r.Replica.CommitFromPeer(records[:length]); err != nil {
				return err
			}
			records, length = records[length:], 0
		}
		length += len(record)
	}
	return r.Replica.CommitFromPeer(records)
}

// fetchDiskChunks returns the first chunk of hashes on each disk by source index, and the hashes that all cover.
func (r *round) fetchDiskChunks(
	hashes register.HashRange, peers []diskSource,
) (chunks []diskChunk, covered register.HashRange, failures error) {
	chunks = make([]diskChunk, len(r.contacts))
	results := platform.NewInbox[error](r.Pool.Runtime)
	own := &chunks[r.start.Target.MemberIndex]
	own.records, own.TransferReply = AppendDiskChunk(nil, r.Replica, hashes)
	hashes.Last = own.LastHash
	for _, peer := range peers {
		r.Pool.Runtime.Go(func() {
			var err error
			chunks[peer.index], err = r.fetchDiskChunk(peer, hashes)
			results.Put(err)
		})
	}
	for pendingCount := len(peers); pendingCount > 0; {
		for _, err := range results.Take(platform.NoTimeout) {
			pendingCount, failures = pendingCount-1, errors.Join(failures, err)
		}
	}
	covered = hashes
	for _, peer := range peers {
		covered.Last = min(covered.Last, chunks[peer.index].LastHash)
	}
	return chunks, covered, failures
}

func (r *round) fetchDiskChunk(peer diskSource, hashes register.HashRange) (diskChunk, error) {
	endpoint := peer.getRoutedEndpoint()
	request := wire.TransferRequest{Hashes: hashes, IsInspection: true, IncludesVoid: true}
	reply, err := transfer.FetchRecords(endpoint, request)
	if err != nil {
		return diskChunk{}, err
	}
	r.ReceivedBytes.Add(uint64(len(reply.Payload)))
	// The directory is read after the records, so it has every sweep that they depend on (R28).
	exchange, err := rpc.SyncDirectory(endpoint, r.Replica)
	if err == nil && peer.startID != 0 && exchange.Message.StartID != peer.startID {
		err = errPeerChanged
	}
	return diskChunk{records: reply.Payload, TransferReply: reply.Message}, err
}

// mergeDiskChunks returns the marked record of each name within hashes that the group keeps.
func (r *round) mergeDiskChunks(
	chunks []diskChunk, hashes register.HashRange, selectMark markSelector,
) (records []byte) {
	current, versions := r.Replica.Directory(), make(map[string][]register.Record)
	for _, chunk := range chunks {
		for record := range register.Records(chunk.records) {
			versions[string(record.Name())] = append(versions[string(record.Name())], record)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		hash := current.Manifest.Hasher.HashNameString(name)
		shard := current.GetShard(hash)
		placement := current.GetPlacement(shard)
		if hash < hashes.First || hash > hashes.Last || !placement.Contains(r.start.Target.Group) {
			continue
		}
		newest := mergeVersions(versions[name], placement.Sweep)
		if minMark, newMark := selectMark(chunks, shard, placement); newest.Mark() >= minMark {
			records = append(records, newest.WithMark(newMark)...)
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

// computeQuorumSweep returns the highest sweep, up to that of the shard, that three members have freed. One of them
// holds each mark of its cycle, so a name without such a mark was deleted, and does not return from a stale disk.
func computeQuorumSweep(chunks []diskChunk, shardSweep uint64) uint64 {
	var sweeps [quorum.MemberCount]uint64
	for memberIndex := range sweeps {
		sweeps[memberIndex] = min(chunks[memberIndex].FreedSweep, shardSweep)
	}
	slices.Sort(sweeps[:])
	return sweeps[quorum.MemberCount-quorum.Size]
}
