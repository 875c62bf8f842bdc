package replication

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// Peer is the sender of a transfer. Its functions are called concurrently.
type Peer struct {
	// Call sends one wire.Transfer request. It may pace the transfer by blocking, and end it by returning an error.
	Call func(request wire.TransferRequest, payload []byte) (rpc.Reply[wire.TransferReply], error)
	// OnMerge, if set, receives the records that were newer than the local ones, once they are durable.
	OnMerge func(records []byte)
}

// stream compares the table of one peer with the local one.
type stream struct {
	local *replica.Replica
	peer  Peer
	// partitionBytes is the mean size of the records in a nonempty partition of the peer. It is positive.
	partitionBytes int64

	// Receiver.mutex guards the remaining fields. pending holds the partitions that no chunk has covered.
	pending      []wire.PartitionDigest
	waitDuration time.Duration
}

// openStream reads the summary of peer.
func openStream(local *replica.Replica, peer Peer) (*stream, error) {
	reply, err := peer.Call(wire.TransferRequest{IsReplication: true, IsSummary: true}, nil)
	if err != nil {
		return nil, err
	}
	partitions, err := wire.ParseSummary(reply.Payload, table.PartitionCount)
	partitionBytes := min(max(reply.Message.RecordBytes/int64(max(len(partitions), 1)), 1), math.MaxInt32)
	return &stream{local: local, peer: peer, partitionBytes: partitionBytes, pending: partitions}, err
}

// getHashRange returns the hashes from the first to the last of the partitions at indexes.
func getHashRange(indexes []int) register.HashRange {
	all := register.HashRange{Last: math.MaxUint64}
	first, last := intersectPartition(all, indexes[0]), intersectPartition(all, indexes[len(indexes)-1])
	return register.HashRange{First: first.First, Last: last.Last}
}

// mergePartitions durably merges the peer's records in the partitions at indexes, which are in ascending order.
func (s *stream) mergePartitions(indexes []int) error {
	for hashes := getHashRange(indexes); ; {
		records, lastHash, err := s.fetchChunk(hashes, indexes)
		if err == nil {
			err = s.commitRecords(records)
		}
		if err != nil || lastHash == hashes.Last {
			return err
		}
		hashes.First = lastHash + 1
	}
}

// fetchChunk returns the peer's newer records in the partitions at indexes, from hashes.First to lastHash.
func (s *stream) fetchChunk(hashes register.HashRange, indexes []int) (records []byte, lastHash uint64, err error) {
	request := wire.TransferRequest{Hashes: hashes, IsReplication: true}
	reply, err := s.peer.Call(request, s.encodeListing(hashes, indexes))
	if err == nil {
		err = transfer.ValidateLastHash(reply.Message.LastHash, hashes)
	}
	if err != nil {
		return nil, 0, err
	}
	records, registers, err := wire.ParseChunk(reply.Payload)
	if err != nil {
		return nil, 0, err
	}
	// The sender's sweep is applied first, so that no void record takes a mark from one of its records (R28).
	if err := s.local.MergeDirectory(registers); err != nil {
		return nil, 0, err
	}
	return s.keepNewerRecords(records), reply.Message.LastHash, nil
}

// encodeListing describes the local directory, and the local records within hashes of the partitions at indexes.
func (s *stream) encodeListing(hashes register.HashRange, indexes []int) []byte {
	records, listing := s.local.Store.Table(), wire.Listing{DirectoryDigests: s.local.Directory().Digests()}
	digests := make([]byte, 0, min(int64(len(indexes))*s.partitionBytes/recordBytesPerListingByte, maxListingBytes))
	appendDigest := func(record register.Record) {
		if len(digests) < maxListingBytes {
			digests = binary.LittleEndian.AppendUint64(digests, computeRecordDigest(record))
		}
	}
	for _, index := range indexes {
		listed, start := intersectPartition(hashes, index), len(digests)
		if listed.First > listed.Last {
			continue
		}
		records.RLock()
		records.VisitRange(listed, math.MaxInt, appendDigest)
		records.RUnlock()
		partition := wire.PartitionListing{Index: index, RecordDigests: digests[start:]}
		listing.Partitions = append(listing.Partitions, partition)
	}
	return listing.Encode()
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
