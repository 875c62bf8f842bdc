// Package transfer streams records by ranges of name hashes, for recovery, repair, moves and Scan. A cursor is a hash,
// so it is valid on every member, across restarts and across table resizes.
package transfer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Entry is the merge of the records of one name in a Chunk (R25). It may be a tombstone.
type Entry struct {
	Record register.Record
	Hash   uint64
	// IsConfirmed reports that a read may return Record without a write-back (R4, R27).
	IsConfirmed bool
}

// Chunk holds every name from the first requested hash to LastHash, in ascending order of hash.
type Chunk struct {
	Entries  []Entry
	LastHash uint64
	// StoreDelay is the highest wire.TransferReply.StoreDelay of the members that were read.
	StoreDelay time.Duration
	// HasClients is set if one of those members has had operations in the last second.
	HasClients bool
	// LowestClock and HighestClock are the extremes of those members' clocks, in Unix microseconds.
	LowestClock, HighestClock uint64
}

// ReadChunk reads the start of request.Hashes from a quorum of every group of placement, which each shard in that range
// must have. It returns cluster.ErrObsolete if the placement changes.
func ReadChunk(
	ctx context.Context, client *cluster.Client, placement *directory.Placement, request wire.TransferRequest,
	timeout time.Duration,
) (Chunk, error) {
	request.Fingerprint = placement.Fingerprint
	chunk := Chunk{LastHash: request.Hashes.Last, LowestClock: math.MaxUint64}
	var payloads replyPayloads
	for _, group := range placement.Groups {
		replies, err := cluster.Gather(ctx, client, cluster.Request[rpc.Reply[wire.TransferReply]]{
			Group: group, Timeout: timeout, IsHedged: true, IsBulk: true,
			IsObsolete: newPlacementCheck(request.Hashes, request.Fingerprint),
			CallMember: func(endpoint rpc.Endpoint) (rpc.Reply[wire.TransferReply], quorum.Stamp, error) {
				reply, err := FetchRecords(endpoint, request)
				return reply, reply.Stamp, err
			},
		})
		if err != nil {
			return Chunk{}, err
		}
		for _, reply := range replies[:quorum.Size] {
			chunk.LastHash = min(chunk.LastHash, reply.Message.LastHash)
			chunk.StoreDelay = max(chunk.StoreDelay, reply.Message.StoreDelay)
			chunk.HasClients = chunk.HasClients || reply.Message.StoreRate+reply.Message.QueryRate > 0
			chunk.LowestClock = min(chunk.LowestClock, reply.Clock)
			chunk.HighestClock = max(chunk.HighestClock, reply.Clock)
			payloads = append(payloads, reply.Payload)
		}
	}
	covered := register.HashRange{First: request.Hashes.First, Last: chunk.LastHash}
	chunk.Entries = payloads.mergeEntries(client.Directory().Manifest.Hasher, covered, placement.Fence)
	if request.OnlyTombstones { // A tombstone is confirmed only if no member has omitted a value in its place.
		chunk.Entries = slices.DeleteFunc(chunk.Entries, func(entry Entry) bool { return !entry.Record.IsTombstone() })
	}
	return chunk, nil
}

// StoreChunk stores records, which must fit in one frame, at a quorum of group as one chunk of a move (R11). It returns
// cluster.ErrObsolete if the placement changes or group can no longer receive the shards. records must not be modified
// afterwards. checkFailures is cluster.Request.CheckFailures.
func StoreChunk(
	ctx context.Context, client *cluster.Client, group directory.GroupID, request wire.MoveRequest, records []byte,
	timeout time.Duration, checkFailures func(failures error) error,
) error {
	hasPlacementChanged := newPlacementCheck(request.Hashes, request.Fingerprint)
	_, err := cluster.Gather(ctx, client, cluster.Request[wire.Empty]{
		Group: group, Timeout: timeout, IsBulk: true, CheckFailures: checkFailures,
		IsObsolete: func(current *directory.Directory) bool {
			return hasPlacementChanged(current) || !current.CanReceive(group, current.GetShard(request.Hashes.First))
		},
		CallMember: func(endpoint rpc.Endpoint) (wire.Empty, quorum.Stamp, error) {
			reply, err := rpc.Call(endpoint, wire.Move, request, records)
			return reply.Message, reply.Stamp, err
		},
	})
	return err
}

func newPlacementCheck(hashes register.HashRange, fingerprint uint64) func(*directory.Directory) bool {
	return func(current *directory.Directory) bool { return !current.HasFingerprint(hashes, fingerprint) }
}

// ValidateLastHash checks that the lastHash of a reply is within the requested hashes.
func ValidateLastHash(lastHash uint64, requested register.HashRange) error {
	if lastHash < requested.First || lastHash > requested.Last {
		return fmt.Errorf("%w: chunk ends at hash %d, outside %+v", wire.ErrMalformed, lastHash, requested)
	}
	return nil
}
