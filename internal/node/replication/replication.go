// Package replication is the part of a transfer that runs on a node: it reads chunks from the table, and fetches the
// records that the table lacks from a peer. It is separate from package transfer so that clients do not link the table.
package replication

import (
	"bytes"
	"math"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

const (
	// maxChunkBytes bounds the records that one chunk examines, and so the time for which it delays commits.
	maxChunkBytes = 256 << 10
	// maxDigestCount bounds the partitions that one replication request describes.
	maxDigestCount     = 128
	hashesPerPartition = math.MaxUint64/table.PartitionCount + 1
)

// AppendChunk answers request from source, whose read lock the caller holds. It skips the partitions whose digests
// equal the requester's, and returns the last hash that it covered.
func AppendChunk(records []byte, source *table.Table, request wire.TransferRequest, digests []byte) (_ []byte, lastHash uint64) {
	remainingBytes := maxChunkBytes
	if request.MaxBytes > 0 {
		remainingBytes = min(remainingBytes, request.MaxBytes)
	}
	visit := func(record register.Record) {
		remainingBytes -= len(record)
		switch {
		case !bytes.HasPrefix(record.Name(), request.Prefix):
		case request.OmitValues:
			records = register.AppendRecord(records, record.Name(), record.Tag(), record.Flags(), nil)
		default:
			records = append(records, record...)
		}
	}
	for firstHash := request.Hashes.First; ; firstHash = lastHash + 1 {
		partitionIndex := int(firstHash / hashesPerPartition)
		hashes := register.HashRange{First: firstHash, Last: min(firstHash|(hashesPerPartition-1), request.Hashes.Last)}
		var digest uint64
		digest, digests = wire.CutPartitionDigest(digests, partitionIndex)
		if lastHash = hashes.Last; digest != source.PartitionDigest(partitionIndex) {
			lastHash = source.VisitRange(hashes, remainingBytes, visit)
		}
		if lastHash < hashes.Last || lastHash == request.Hashes.Last || remainingBytes <= 0 {
			return records, lastHash
		}
	}
}

// FetchNewerRecords requests the replication chunk that starts at firstHash from a member of the same group. The
// payload of the result holds only the records that are newer than those in local.
func FetchNewerRecords(endpoint rpc.Endpoint, local *table.Table, firstHash uint64) (rpc.Reply[wire.TransferReply], error) {
	request := wire.TransferRequest{Hashes: register.HashRange{First: firstHash}, IsReplication: true}
	var digests []byte
	local.RLock()
	for index, digestCount := int(firstHash/hashesPerPartition), 0; index < table.PartitionCount && digestCount < maxDigestCount; index++ {
		request.Hashes.Last = uint64(index)*hashesPerPartition + (hashesPerPartition - 1)
		if digest := local.PartitionDigest(index); digest != 0 {
			digests = wire.AppendPartitionDigest(digests, index, digest)
			digestCount++
		}
	}
	local.RUnlock()
	reply, err := transfer.FetchRecords(endpoint, request, digests)
	if err != nil {
		return reply, err
	}
	// A record is moved only to an earlier offset, so none that is still to be visited is overwritten.
	newer := reply.Payload[:0]
	local.VisitChanges(reply.Payload, func(_, record register.Record) bool {
		newer = append(newer, record...)
		return true
	})
	reply.Payload = newer
	return reply, nil
}
