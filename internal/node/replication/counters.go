package replication

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// countedEntryBytes is the size of one record in the listing of a request with HasCounters:
//
//	record digest (8) | name digest (8) | counter (8)
const countedEntryBytes = 3 * wire.RecordDigestBytes

// computeNameDigest differs from the hash that places a name, which users can make equal for different names.
func computeNameDigest(record register.Record) uint64 {
	digest := sha256.Sum256(record.Name())
	return binary.LittleEndian.Uint64(digest[:])
}

// appendCounter completes the entry of record after its record digest.
func appendCounter(listing []byte, record register.Record) []byte {
	listing = binary.LittleEndian.AppendUint64(listing, computeNameDigest(record))
	return binary.LittleEndian.AppendUint64(listing, record.Counter())
}

// listedCounters maps the name digests of a listing to their counters.
type listedCounters map[uint64]uint64

// parseCounters returns the counters of listing, or none if request lacks HasCounters.
func parseCounters(request wire.TransferRequest, listing []byte) listedCounters {
	if !request.HasCounters {
		return nil
	}
	counters := make(listedCounters, len(listing)/countedEntryBytes)
	for ; len(listing) >= countedEntryBytes; listing = listing[countedEntryBytes:] {
		nameDigest := binary.LittleEndian.Uint64(listing[wire.RecordDigestBytes:])
		counters[nameDigest] = binary.LittleEndian.Uint64(listing[2*wire.RecordDigestBytes:])
	}
	return counters
}

// supersedes reports whether the receiver has both a higher tag and a higher mark than record (R25).
func (c listedCounters) supersedes(record register.Record) bool {
	return len(c) > 0 && record.Mark() < c[computeNameDigest(record)]
}

func (p *Peer) isLikelyStale() bool { return p.IsLikelyStale != nil && p.IsLikelyStale() }
