package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	splitSummaryHeaderBytes = 12
	hashDigestBytes         = 20
)

// AppendRecentRange appends one range to the request payload of a transfer with RecentBytes, together with the hashes
// that the receiver has recently changed in it:
//
//	hashes | length of the recent hashes (4) | recent hashes (8 each)
func AppendRecentRange(payload []byte, hashes register.HashRange, recentHashes []uint64) []byte {
	payload = binary.LittleEndian.AppendUint32(appendHashes(payload, hashes, false), uint32(8*len(recentHashes)))
	for _, hash := range recentHashes {
		payload = binary.LittleEndian.AppendUint64(payload, hash)
	}
	return payload
}

// CutRecentRange decodes the output of AppendRecentRange at the start of payload. It appends to recentHashes.
func CutRecentRange(
	payload []byte, recentHashes []uint64,
) (hashes register.HashRange, _ []uint64, remaining []byte, err error) {
	hashes, offset := decodeHashes(payload)
	encoded, remaining, err := cutSections(payload[offset:], MaxFrameBytes)
	if offset == 0 || err != nil || len(encoded)%8 != 0 {
		return hashes, nil, nil, fmt.Errorf("%w: range of recent hashes is invalid", ErrMalformed)
	}
	for ; len(encoded) > 0; encoded = encoded[8:] {
		hash := binary.LittleEndian.Uint64(encoded)
		if hash < hashes.First || hash > hashes.Last {
			return hashes, nil, nil, fmt.Errorf("%w: recent hash %d is outside %+v", ErrMalformed, hash, hashes)
		}
		recentHashes = append(recentHashes, hash)
	}
	return hashes, recentHashes, remaining, nil
}

// HashDigest describes the records of one hash. Digest and RecordBytes are 0 if there are none.
type HashDigest struct {
	Hash        uint64
	Digest      uint64
	RecordBytes int
}

// SplitSummary describes one range of a table at one instant (R37). The reply payload of a transfer with RecentBytes
// has one for each of the first requested ranges:
//
//	remainder digest (8) | hash count (4) | for each hash: hash (8) | digest (8) | record bytes (4)
type SplitSummary struct {
	// RemainderDigest is the digest of the range without Hashes.
	RemainderDigest uint64
	// Hashes is in ascending order.
	Hashes []HashDigest
}

// Append appends the encoding of s to payload.
func (s *SplitSummary) Append(payload []byte) []byte {
	payload = binary.LittleEndian.AppendUint64(payload, s.RemainderDigest)
	payload = binary.LittleEndian.AppendUint32(payload, uint32(len(s.Hashes)))
	for _, entry := range s.Hashes {
		payload = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(payload, entry.Hash), entry.Digest)
		payload = binary.LittleEndian.AppendUint32(payload, uint32(min(entry.RecordBytes, MaxFrameBytes)))
	}
	return payload
}

// Cut sets s to the summary of hashes at the start of payload. It reuses the memory of s.Hashes.
func (s *SplitSummary) Cut(payload []byte, hashes register.HashRange) (remaining []byte, err error) {
	if len(payload) < splitSummaryHeaderBytes ||
		int(binary.LittleEndian.Uint32(payload[8:])) > (len(payload)-splitSummaryHeaderBytes)/hashDigestBytes {
		return nil, fmt.Errorf("%w: split summary of %+v is truncated at %d bytes", ErrMalformed, hashes, len(payload))
	}
	s.RemainderDigest, s.Hashes = binary.LittleEndian.Uint64(payload), s.Hashes[:0]
	remaining = payload[splitSummaryHeaderBytes:]
	for index := range binary.LittleEndian.Uint32(payload[8:]) {
		entry := HashDigest{
			Hash: binary.LittleEndian.Uint64(remaining), Digest: binary.LittleEndian.Uint64(remaining[8:]),
			RecordBytes: int(binary.LittleEndian.Uint32(remaining[16:])),
		}
		isAscending := index == 0 || s.Hashes[index-1].Hash < entry.Hash
		if !isAscending || entry.Hash < hashes.First || entry.Hash > hashes.Last {
			return nil, fmt.Errorf("%w: hash %d is out of order or outside %+v", ErrMalformed, entry.Hash, hashes)
		}
		s.Hashes, remaining = append(s.Hashes, entry), remaining[hashDigestBytes:]
	}
	return remaining, nil
}
