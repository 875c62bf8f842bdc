// Package replication is the part of a transfer that runs on a node. It is separate from package transfer so that
// clients do not link the table.
//
// Recovery and repair merge a peer's table in three steps. The receiver first reads a summary with one digest per
// range of hashes. It narrows the ranges that differ to their recently changed hashes, where the other hashes agree.
// For what remains, it sends listings with one digest per record that it holds, and the peer replies with its other
// records. The first peer therefore sends the values of a range, and later peers send only the versions that differ.
// The sender keeps no state between requests. A range is a table partition, a part of a large one, or one hash.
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

// AppendRange answers the request of a scan or a move from source, whose read lock the caller holds.
func AppendRange(records []byte, source *table.Table, request wire.TransferRequest) ([]byte, wire.TransferReply) {
	maxBytes := chunkBytes
	if request.MaxBytes > 0 {
		maxBytes = min(maxBytes, request.MaxBytes)
	}
	var header register.Record
	return appendChunk(records, request, func(hashes register.HashRange, visit func(register.Record)) uint64 {
		hashes.Last = source.VisitCandidates(hashes, request.Prefix, maxBytes, func(record register.Record) {
			switch {
			case !bytes.HasPrefix(record.Name(), request.Prefix), request.OnlyTombstones && !record.IsTombstone():
			case request.OmitValues:
				header = record.AppendWithoutValue(header[:0])
				visit(header)
			default:
				visit(record)
			}
		})
		if request.IncludesVoid {
			source.VisitVoid(hashes, visit)
		}
		return hashes.Last
	})
}

// AppendDiskReply answers a request with IncludesVoid. All shards up to reply.LastHash have one freed sweep. records
// may extend beyond that hash.
func AppendDiskReply(
	records []byte, source *replica.Replica, request wire.TransferRequest,
) (_ []byte, reply wire.TransferReply) {
	stored, layout := source.Store.Table(), source.Directory()
	length := len(records)
	sweep, lastShard := source.ReadUnderFreedSweep(layout.GetShard(request.Hashes.First), func() {
		stored.RLock()
		defer stored.RUnlock()
		records, reply = AppendRange(records[:length], stored, request)
	})
	reply.LastHash, reply.FreedSweep = min(reply.LastHash, layout.GetHashRange(lastShard, lastShard).Last), sweep
	return records, reply
}

// AppendReply answers a request that has IsReplication set. buffer must be empty, and only its capacity is used.
func AppendReply(
	buffer []byte, source *replica.Replica, request wire.TransferRequest, encodedListing []byte,
) (payload []byte, reply wire.TransferReply, err error) {
	records := source.Store.Table()
	if request.IsSummary && request.RecentBytes > 0 {
		return appendSplitSummaries(buffer, source, request, encodedListing)
	}
	if request.IsSummary {
		payload = appendSummary(buffer, records, source.Directory().Manifest.Hasher)
		return payload, wire.TransferReply{RecordBytes: records.Stats().RecordBytes}, nil
	}
	listing, err := wire.ParseListing(encodedListing)
	if err != nil {
		return buffer, reply, err
	}
	for _, listed := range listing.Ranges {
		if request.Hashes.Intersect(listed.Hashes).IsEmpty() {
			err = fmt.Errorf("%w: range %+v is outside %+v", wire.ErrMalformed, listed.Hashes, request.Hashes)
			return buffer, reply, err
		}
	}
	payload, reply = appendChunk(buffer, request, func(hashes register.HashRange, visit func(register.Record)) uint64 {
		request.Hashes = hashes
		return visitUnlistedRecords(source, request, listing.Ranges, visit)
	})
	// The directory is read after the records, so it has every sweep that the records depend on (R28).
	registers := source.Directory().GetDifference(listing.DirectoryDigests, 0)
	return wire.AppendChunkRegisters(payload, registers), reply, nil
}

func appendSummary(summary []byte, source *table.Table, hasher register.Hasher) []byte {
	stats := source.Stats()
	var entries []wire.RangeDigest
	hasEqualRanges := !hasher.UsesHashTags
	maxRecordCount := int((stats.RecordCount + stats.TombstoneCount) / maxRangeFraction)
	source.VisitSummaries(maxRecordCount, func(entry table.RangeSummary) {
		entries = append(entries, wire.RangeDigest(entry))
		hasEqualRanges = hasEqualRanges && entry.Hashes.Last-entry.Hashes.First == math.MaxUint64/table.PartitionCount
	})
	for _, entry := range entries {
		if hasEqualRanges {
			entry.RecordCount = 0
		}
		summary = entry.Append(summary)
	}
	return summary
}

// visitUnlistedRecords visits the records of ranges within request.Hashes that the listings lack. It stops
// after about chunkBytes, and returns the last hash that it covered.
func visitUnlistedRecords(
	source *replica.Replica, request wire.TransferRequest, ranges []wire.RangeListing, visit func(register.Record),
) (lastHash uint64) {
	hashes, listed, visitedBytes := request.Hashes, make(map[uint64]struct{}), 0
	var counters listedCounters
	scan := tableScan{source: source}
	visitIfUnlisted := func(record register.Record) {
		if _, isListed := listed[computeRecordDigest(record)]; !isListed && !counters.supersedes(record) {
			visitedBytes += len(record)
			visit(record)
		}
	}
	isFull := func() bool { return visitedBytes >= chunkBytes }
	for _, listing := range ranges {
		remaining := hashes.Intersect(listing.Hashes)
		if remaining.IsEmpty() {
			continue
		}
		clear(listed)
		counters = parseCounters(request, listing.RecordDigests)
		for digests := listing.RecordDigests; len(digests) >= wire.RecordDigestBytes; {
			listed[binary.LittleEndian.Uint64(digests)] = struct{}{}
			digests = digests[wire.RecordDigestBytes:]
		}
		if lastHash := scan.visitRange(remaining, visitIfUnlisted, isFull); isFull() {
			return lastHash
		}
	}
	return hashes.Last
}

// tableScan visits the records of a replica in steps of about scanStepBytes. Between two steps, it releases the lock
// of the table and yields, because a node with one processor serves no client during a step.
type tableScan struct {
	source *replica.Replica
	// visitedBytes is the size of the records since the last yield.
	visitedBytes int
}

// visitRange visits the records from hashes.First to lastHash. lastHash is hashes.Last, unless isFull returns true
// after an earlier step.
func (s *tableScan) visitRange(
	hashes register.HashRange, visit func(register.Record), isFull func() bool,
) (lastHash uint64) {
	for records := s.source.Store.Table(); ; hashes.First = lastHash + 1 {
		records.RLock()
		lastHash = records.VisitRange(hashes, 2*scanStepBytes, func(record register.Record) {
			s.visitedBytes += len(record)
			visit(record)
		})
		records.RUnlock()
		s.yieldIfDue()
		if lastHash == hashes.Last || isFull() {
			return lastHash
		}
	}
}

func (s *tableScan) yieldIfDue() {
	if s.visitedBytes >= scanStepBytes {
		s.visitedBytes = 0
		s.source.Runtime.Yield()
	}
}
