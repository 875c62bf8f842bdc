package replication

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Peer is the sender of a transfer. Its functions are called concurrently.
type Peer struct {
	// Call sends one wire.Transfer request. It may pace the transfer by blocking, and end it by returning an error.
	Call func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error)
	// OnMerge, if set, receives the records that were newer than the local ones, once they are durable.
	OnMerge func(records []byte)
	// IsLikelyStale, if set, reports that the records which differ are likely to be older than the local ones. The next
	// listing then has three times the size, and the peer omits those records.
	IsLikelyStale func() bool
}

// stream compares the table of one peer with the local one.
type stream struct {
	local *replica.Replica
	peer  Peer
	// peerRecordBytes is the size of the peer's table.
	peerRecordBytes int64
	// refusal holds the error of a chunk that did not fit, if the stream has continued after it.
	refusal atomic.Pointer[error]

	// Receiver.mutex guards the remaining fields. pending holds the ranges that no chunk has covered.
	pending      []peerRange
	waitDuration time.Duration
	// While defersRanges is set, the ranges that another stream has fetched go to deferred. They differ only in recent
	// records, so a second narrowing can spare their listings.
	defersRanges bool
	deferred     []peerRange
}

// peerRange is one entry of the summary of a peer.
type peerRange struct {
	wire.RangeDigest
	// expectedBytes estimates the size of its records. It is positive.
	expectedBytes int64
}

func compareRanges(a, b peerRange) int { return cmp.Compare(a.Hashes.First, b.Hashes.First) }

// openStream reads the summary of peer.
func openStream(local *replica.Replica, peer Peer) (*stream, error) {
	reply, err := peer.Call(wire.TransferRequest{IsReplication: true, IsSummary: true}, nil)
	if err != nil {
		return nil, err
	}
	summary, err := wire.ParseSummary(reply.Payload)
	totalWeight, pending := 0, make([]peerRange, len(summary))
	for _, entry := range summary {
		totalWeight += max(entry.RecordCount, 1)
	}
	for index, entry := range summary {
		bytesPerWeight := min(max(reply.Message.RecordBytes/int64(totalWeight), 1), math.MaxInt32)
		pending[index] = peerRange{RangeDigest: entry, expectedBytes: bytesPerWeight * int64(max(entry.RecordCount, 1))}
	}
	return &stream{local: local, peer: peer, peerRecordBytes: reply.Message.RecordBytes, pending: pending}, err
}

// getHashRange returns the hashes from the first to the last of ranges.
func getHashRange(ranges []peerRange) register.HashRange {
	return register.HashRange{First: ranges[0].Hashes.First, Last: ranges[len(ranges)-1].Hashes.Last}
}

func sumExpectedBytes(ranges []peerRange) (totalBytes int64) {
	for _, summed := range ranges {
		totalBytes += summed.expectedBytes
	}
	return totalBytes
}

// mergeRanges durably merges the peer's records in ranges, which are in ascending order.
func (s *stream) mergeRanges(ranges []peerRange) error {
	var afterName []byte
	for hashes := getHashRange(ranges); ; {
		records, end, err := s.fetchChunk(hashes, afterName, ranges)
		if err == nil {
			err = s.commitRecords(records)
		}
		if records != nil && errors.Is(err, register.ErrNoSpace) && s.local.Store.CanHold(s.peerRecordBytes) {
			s.refusal.Store(new(err))
			err = s.commitRecords(s.keepShrinkingRecords(records))
		}
		if afterName = end.LastName; err == nil && len(afterName) > 0 {
			continue
		}
		lastHash := end.LastHash
		if err != nil || lastHash == hashes.Last {
			return err
		}
		hashes.First = lastHash + 1
	}
}

// fetchChunk returns the peer's newer records in ranges, from hashes.First and afterName to the LastHash and LastName
// of end.
func (s *stream) fetchChunk(
	hashes register.HashRange, afterName []byte, ranges []peerRange,
) (records []byte, end wire.TransferReply, _ error) {
	hasCounters := s.peer.isLikelyStale()
	listing, listedHashes := s.listRecords(hashes, ranges, hasCounters)
	request := wire.TransferRequest{
		Hashes: listedHashes, IsReplication: true, HasCounters: hasCounters, AcceptsPages: true, AfterName: afterName,
	}
	reply, err := s.peer.Call(request, listing.Encode())
	if err == nil {
		err = transfer.ValidateChunkEnd(reply.Message, request)
	}
	if err != nil {
		return nil, end, err
	}
	records, registers, err := wire.ParseChunk(reply.Payload)
	if err != nil {
		return nil, end, err
	}
	// The sender's sweep is applied first, so that no void record takes a mark from one of its records (R28).
	if err := s.local.MergeDirectory(registers); err != nil {
		return nil, end, err
	}
	return s.keepNewerRecords(records), reply.Message, nil
}

// listRecords describes the local directory, and the local records of ranges that are within listedHashes. That is
// hashes, or the initial part of it whose listing has about maxListingBytes.
func (s *stream) listRecords(
	hashes register.HashRange, ranges []peerRange, hasCounters bool,
) (listing wire.Listing, listedHashes register.HashRange) {
	listing.DirectoryDigests = s.local.Directory().Digests()
	digests := make([]byte, 0, min(sumExpectedBytes(ranges)/recordBytesPerListingByte, maxListingBytes))
	appendDigest := func(record register.Record) {
		digests = binary.LittleEndian.AppendUint64(digests, computeRecordDigest(record))
		if hasCounters {
			digests = appendCounter(digests, record)
		}
	}
	isFull := func() bool { return len(digests) >= maxListingBytes }
	scan := tableScan{source: s.local}
	for _, current := range ranges {
		remaining, start := hashes.Intersect(current.Hashes), len(digests)
		if remaining.IsEmpty() {
			continue
		}
		lastHash := scan.visitRange(remaining, appendDigest, isFull)
		listed := wire.RangeListing{Hashes: current.Hashes, RecordDigests: digests[start:]}
		listing.Ranges = append(listing.Ranges, listed)
		if isFull() {
			return listing, register.HashRange{First: hashes.First, Last: lastHash}
		}
	}
	return listing, hashes
}

// keepNewerRecords removes, in place, the records that would not change the local table.
func (s *stream) keepNewerRecords(records []byte) []byte {
	// A record is moved only to an earlier offset, so none that is still to be visited is overwritten.
	newer := records[:0]
	s.local.Store.Table().VisitChanges(records, func(_, record register.Record) bool {
		newer = append(newer, record...)
		return true
	})
	return newer
}

// keepShrinkingRecords returns the records whose values are shorter than the local ones.
func (s *stream) keepShrinkingRecords(records []byte) (shrinking []byte) {
	s.local.Store.Table().VisitChanges(records, func(stored, record register.Record) bool {
		if stored != nil && len(record.Value()) < len(stored.Value()) {
			shrinking = append(shrinking, record...)
		}
		return true
	})
	return shrinking
}

func (s *stream) commitRecords(records []byte) error {
	if len(records) == 0 {
		return nil
	}
	err := s.local.CommitFromPeer(records)
	if err == nil && s.peer.OnMerge != nil {
		s.peer.OnMerge(records)
	}
	return err
}
