// Package replication is the part of a transfer that runs on a node. It is separate from package transfer so that
// clients do not link the table.
//
// Recovery and repair merge a peer's table in two steps. The receiver first reads a summary with one digest per
// partition. For the partitions that differ, it then sends listings with one digest per record that it holds, and the
// peer replies with its other records. The first peer therefore sends the values of a partition, and later peers send
// only the versions that differ. The sender keeps no state between requests.
package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

const hashesPerPartition = math.MaxUint64/table.PartitionCount + 1

// intersectPartition returns the part of hashes that lies in a partition. Its First exceeds its Last if it is empty.
func intersectPartition(hashes register.HashRange, partitionIndex int) register.HashRange {
	firstHash := uint64(partitionIndex) * hashesPerPartition
	lastHash := firstHash + (hashesPerPartition - 1)
	return register.HashRange{First: max(hashes.First, firstHash), Last: min(hashes.Last, lastHash)}
}

// computeRecordDigest covers the name, the tag and the mark of record (R28). The tag determines the value.
func computeRecordDigest(record register.Record) uint64 {
	return xxhash.Sum64(record[:len(record)-len(record.Value())])
}

// NewChunkBuffer returns an empty buffer that holds a chunk of small records without growing.
func NewChunkBuffer() []byte { return make([]byte, 0, chunkBytes+chunkBytes/2) }

// AppendRange answers the request of a scan or a move from source, whose read lock the caller holds. It returns the
// last hash that it covered.
func AppendRange(records []byte, source *table.Table, request wire.TransferRequest) (_ []byte, lastHash uint64) {
	maxBytes := chunkBytes
	if request.MaxBytes > 0 {
		maxBytes = min(maxBytes, request.MaxBytes)
	}
	lastHash = source.VisitRange(request.Hashes, maxBytes, func(record register.Record) {
		switch {
		case !bytes.HasPrefix(record.Name(), request.Prefix):
		case request.OmitValues:
			records = register.AppendMarkedRecord(records, record.Name(), record.Version(), record.Flags(), nil)
		default:
			records = append(records, record...)
		}
	})
	return records, lastHash
}

// AppendReply answers a request that has IsReplication set. buffer must be empty, and only its capacity is used.
func AppendReply(
	buffer []byte, source *replica.Replica, request wire.TransferRequest, encodedListing []byte,
) (payload []byte, reply wire.TransferReply, err error) {
	records := source.Store.Table()
	if request.IsSummary {
		return appendSummary(buffer, records), wire.TransferReply{RecordBytes: records.Stats().RecordBytes}, nil
	}
	listing, err := wire.ParseListing(encodedListing)
	if err != nil {
		return buffer, reply, err
	}
	payload, reply.LastHash, err = appendUnlistedRecords(buffer, records, request.Hashes, listing.Partitions)
	// The directory is read after the records, so it has every sweep that the records depend on (R28).
	registers := source.Directory().GetDifference(listing.DirectoryDigests, 0)
	return wire.AppendChunkRegisters(payload, registers), reply, err
}

func appendSummary(summary []byte, source *table.Table) []byte {
	source.RLock()
	defer source.RUnlock()
	for index := range table.PartitionCount {
		if digest := source.PartitionDigest(index); digest != 0 {
			summary = wire.PartitionDigest{Index: index, Digest: digest}.Append(summary)
		}
	}
	return summary
}

// appendUnlistedRecords appends the records of partitions that are within hashes and that the listings lack. It stops
// after about chunkBytes, and returns the last hash that it covered.
func appendUnlistedRecords(
	records []byte, source *table.Table, hashes register.HashRange, partitions []wire.PartitionListing,
) (_ []byte, lastHash uint64, err error) {
	listed := make(map[uint64]struct{})
	appendIfUnlisted := func(record register.Record) {
		if _, isListed := listed[computeRecordDigest(record)]; !isListed {
			records = append(records, record...)
		}
	}
	for _, partition := range partitions {
		remaining := intersectPartition(hashes, partition.Index)
		if partition.Index >= table.PartitionCount || remaining.First > remaining.Last {
			return records, 0, fmt.Errorf("%w: partition %d is outside %+v", wire.ErrMalformed, partition.Index, hashes)
		}
		clear(listed)
		for digests := partition.RecordDigests; len(digests) >= wire.RecordDigestBytes; {
			listed[binary.LittleEndian.Uint64(digests)] = struct{}{}
			digests = digests[wire.RecordDigestBytes:]
		}
		for isComplete := false; !isComplete; remaining.First = lastHash + 1 {
			source.RLock()
			lastHash = source.VisitRange(remaining, chunkBytes, appendIfUnlisted)
			source.RUnlock()
			if len(records) >= chunkBytes {
				return records, lastHash, nil
			}
			isComplete = lastHash == remaining.Last
		}
	}
	return records, hashes.Last, nil
}
