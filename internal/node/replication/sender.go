// Package replication is the part of a transfer that runs on a node. It is separate from package transfer so that
// clients do not link the table.
//
// Recovery and repair merge a peer's table in two steps. The receiver first reads a summary with one digest per
// range of hashes. For the ranges that differ, it then sends listings with one digest per record that it holds, and the
// peer replies with its other records. The first peer therefore sends the values of a range, and later peers send
// only the versions that differ. The sender keeps no state between requests. A range is a table partition, or with hash
// tags a part of a large one.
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
		payload = appendSummary(buffer, records, source.Directory().Manifest.Hasher)
		return payload, wire.TransferReply{RecordBytes: records.Stats().RecordBytes}, nil
	}
	listing, err := wire.ParseListing(encodedListing)
	if err != nil {
		return buffer, reply, err
	}
	payload, reply.LastHash, err = appendUnlistedRecords(buffer, records, request.Hashes, listing.Ranges)
	// The directory is read after the records, so it has every sweep that the records depend on (R28).
	registers := source.Directory().GetDifference(listing.DirectoryDigests, 0)
	return wire.AppendChunkRegisters(payload, registers), reply, err
}

func appendSummary(summary []byte, source *table.Table, hasher register.Hasher) []byte {
	maxRecordCount := math.MaxInt
	if hasher.UsesHashTags {
		stats := source.Stats()
		maxRecordCount = int((stats.RecordCount + stats.TombstoneCount) / maxRangeFraction)
	}
	source.VisitSummaries(maxRecordCount, func(entry table.RangeSummary) {
		if !hasher.UsesHashTags {
			entry.RecordCount = 0
		}
		summary = wire.RangeDigest(entry).Append(summary)
	})
	return summary
}

// appendUnlistedRecords appends the records of ranges that are within hashes and that the listings lack. It stops
// after about chunkBytes, and returns the last hash that it covered.
func appendUnlistedRecords(
	records []byte, source *table.Table, hashes register.HashRange, ranges []wire.RangeListing,
) (_ []byte, lastHash uint64, err error) {
	listed := make(map[uint64]struct{})
	appendIfUnlisted := func(record register.Record) {
		if _, isListed := listed[computeRecordDigest(record)]; !isListed {
			records = append(records, record...)
		}
	}
	isFull := func() bool { return len(records) >= chunkBytes }
	for _, listing := range ranges {
		remaining := hashes.Intersect(listing.Hashes)
		if remaining.IsEmpty() {
			return records, 0, fmt.Errorf("%w: range %+v is outside %+v", wire.ErrMalformed, listing.Hashes, hashes)
		}
		clear(listed)
		for digests := listing.RecordDigests; len(digests) >= wire.RecordDigestBytes; {
			listed[binary.LittleEndian.Uint64(digests)] = struct{}{}
			digests = digests[wire.RecordDigestBytes:]
		}
		if lastHash := visitInSteps(source, remaining, appendIfUnlisted, isFull); isFull() {
			return records, lastHash, nil
		}
	}
	return records, hashes.Last, nil
}

// visitInSteps visits the records from hashes.First to lastHash, and takes the lock of source for chunkBytes of them at
// a time. lastHash is hashes.Last, unless isFull returns true after an earlier step.
func visitInSteps(
	source *table.Table, hashes register.HashRange, visit func(register.Record), isFull func() bool,
) (lastHash uint64) {
	for ; ; hashes.First = lastHash + 1 {
		source.RLock()
		lastHash = source.VisitRange(hashes, chunkBytes, visit)
		source.RUnlock()
		if lastHash == hashes.Last || isFull() {
			return lastHash
		}
	}
}
