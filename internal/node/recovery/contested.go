package recovery

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A group whose forced recovery has missed a move serves a shard at the same time as its owner (R19). A cycle of either
// group marks only its own values, and its sweep later voids those of the other. A cycle that does include a group
// leaves every acknowledged value marked, replaced or deleted at a quorum. So a value that is void at three members has
// not been deleted, and they mark it instead of freeing it (R28).

var errSweepChanged = errors.New("sweep rose while void values were being marked")

// MarkContestedValues marks such values in the shards of swept that two groups may have served. A serving node calls it
// before it frees the records that are void under swept, and must keep them after an error.
func MarkContestedValues(config Config, swept *directory.Directory) error {
	r := newAttempt(config).newRound(nil)
	for _, shard := range r.Replica.ListContestedShards(swept) {
		hashes, sweep := swept.GetHashRange(shard, shard), swept.GetPlacement(shard).Sweep
		if !r.Replica.Store.Table().HasVoidValue(hashes, func() {}) {
			continue
		}
		for isComplete := false; !isComplete; {
			lastHash, err := r.markContestedChunk(hashes, sweep)
			if err != nil {
				return err
			}
			hashes.First, isComplete = lastHash+1, lastHash == hashes.Last
		}
		if r.Replica.Directory().GetPlacement(shard).Sweep != sweep {
			return errSweepChanged
		}
	}
	return nil
}

// markContestedChunk handles the void values from hashes.First to lastHash. It drops the sources that do not answer.
func (r *round) markContestedChunk(hashes register.HashRange, sweep uint64) (lastHash uint64, _ error) {
	own, reply := AppendDiskChunk(nil, r.Replica, hashes)
	hashes.Last = reply.LastHash
	var tables []map[string]register.Record
	var answering []*source
	for _, peer := range r.sources {
		if chunk, isServing := r.fetchServingChunk(peer.getEndpoint(), hashes); isServing {
			hashes.Last = min(hashes.Last, chunk.LastHash)
			tables, answering = append(tables, indexRecords(chunk.records)), append(answering, peer)
		}
	}
	r.sources = answering
	var marked []byte
	for record := range register.Records(own) {
		if record.IsTombstone() || record.Mark() >= sweep ||
			r.start.Directory.Manifest.Hasher.HashName(record.Name()) > hashes.Last {
			continue
		}
		switch holderCount := 1 + countHolders(tables, record); {
		case holderCount >= quorum.Size:
			marked = append(marked, record.WithMark(sweep)...)
		case 1+len(tables)-holderCount < quorum.Size && !r.Replica.Store.IsNearLimit():
			return 0, fmt.Errorf("%d of the %d members that answer hold a void value, expected 3 with it or 3 without",
				holderCount, 1+len(tables))
		}
	}
	if len(marked) == 0 {
		return hashes.Last, nil
	}
	return hashes.Last, r.commitInSlices(marked)
}

// fetchServingChunk ignores a peer that does not serve, because the replay of a damaged disk can restore freed values.
func (r *round) fetchServingChunk(endpoint rpc.Endpoint, hashes register.HashRange) (chunk diskChunk, isServing bool) {
	status, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	if err != nil || status.Message.State != wire.StateServing {
		return chunk, false
	}
	chunk, err = r.fetchDiskChunk(endpoint, hashes)
	return chunk, err == nil
}

func indexRecords(records []byte) map[string]register.Record {
	byName := make(map[string]register.Record)
	for record := range register.Records(records) {
		byName[string(record.Name())] = record
	}
	return byName
}

// countHolders counts the tables that hold value, whether it is void there or has been marked.
func countHolders(tables []map[string]register.Record, value register.Record) (holderCount int) {
	for _, byName := range tables {
		if held, exists := byName[string(value.Name())]; exists && held.Tag() == value.Tag() {
			holderCount++
		}
	}
	return holderCount
}
