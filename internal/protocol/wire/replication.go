package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// RecordDigestBytes is the size of one element of PartitionListing.RecordDigests.
	RecordDigestBytes = 8
	// partitionShift is the number of low bits in which the hashes of one of the 4,096 table partitions differ.
	partitionShift = 52
	// explicitRangeIndex replaces the index of a partition before an explicit range.
	explicitRangeIndex    = math.MaxUint16
	explicitRangeBytes    = 18
	maxListingHeaderBytes = explicitRangeBytes + 4
)

// Silence describes the heartbeats that one member has sent to another (R17).
type Silence struct {
	// Duration is the age of the first heartbeat since the latest contact, or zero if there is no such heartbeat.
	Duration time.Duration `json:"duration_ns,omitzero"`
	// HasContact reports that the two members have been in contact since the reporting process started.
	HasContact bool `json:"has_contact,omitzero"`
}

// Announcement is the address at which a member says that it listens. It is a hint: R14 and R15 check every reply.
type Announcement struct {
	Address     string       `json:"address,omitzero"`
	Incarnation register.Tag `json:"incarnation,omitzero"`
	// WallClock orders the announcements of one incarnation. It is zero for an address from the directory.
	WallClock uint64 `json:"wall_clock,omitzero"`
}

// Supersedes reports whether a is more recent than other.
func (a Announcement) Supersedes(other Announcement) bool {
	return other.Incarnation.Less(a.Incarnation) ||
		(a.Incarnation == other.Incarnation && a.WallClock > other.WallClock)
}

// Announcements is the request and the reply of Announce.
type Announcements struct {
	Group   directory.GroupID                `json:"group"`
	Members [quorum.MemberCount]Announcement `json:"members"`
	// Seeds lists further nodes with which to exchange announcements.
	Seeds []string `json:"seeds,omitempty"`
	// Candidates holds the nodes that commands are about to make members of the receiver's group, by member index.
	Candidates [quorum.MemberCount]Candidate `json:"candidates,omitzero"`
	// Reserved holds the incarnations that untrusted disks of the receiver's group are about to take (R16). The reply
	// to a request with one has the highest ones, once they are durable.
	Reserved [quorum.MemberCount]register.Tag `json:"reserved,omitzero"`
}

// Candidate is a node that a command intends to authorize as a replacement (R20).
type Candidate struct {
	directory.Member
	ReplacedIncarnation register.Tag `json:"replaced_incarnation,omitzero"`
	// IsWithdrawn removes an earlier Candidate with the same Member.
	IsWithdrawn bool `json:"is_withdrawn,omitempty"`
}

// appendHashes encodes a whole table partition as its index (2), or any range as:
//
//	explicitRangeIndex (2) | first hash (8) | last hash (8)
func appendHashes(payload []byte, hashes register.HashRange, isExplicit bool) []byte {
	if index := hashes.First >> partitionShift; !isExplicit && hashes == getPartitionRange(index) {
		return binary.LittleEndian.AppendUint16(payload, uint16(index))
	}
	payload = binary.LittleEndian.AppendUint16(payload, explicitRangeIndex)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(payload, hashes.First), hashes.Last)
}

func getPartitionRange(index uint64) register.HashRange {
	return register.HashRange{First: index << partitionShift, Last: (index+1)<<partitionShift - 1}
}

// decodeHashes decodes the output of appendHashes at the start of payload. byteCount is 0 if that is invalid.
func decodeHashes(payload []byte) (hashes register.HashRange, byteCount int) {
	if len(payload) < 2 {
		return hashes, 0
	}
	switch index := uint64(binary.LittleEndian.Uint16(payload)); {
	case index <= math.MaxUint64>>partitionShift:
		return getPartitionRange(index), 2
	case index == explicitRangeIndex && len(payload) >= explicitRangeBytes:
		hashes.First, hashes.Last = binary.LittleEndian.Uint64(payload[2:]), binary.LittleEndian.Uint64(payload[10:])
		if !hashes.IsEmpty() {
			return hashes, explicitRangeBytes
		}
	}
	return hashes, 0
}

// RangeDigest is the digest of one nonempty range of a table. A summary is a sequence of them, in ascending order:
//
//	hashes | digest (8) | record count (4), if the range is explicit
type RangeDigest struct {
	Hashes register.HashRange
	Digest uint64
	// RecordCount is 0 in a summary whose ranges are partitions of about equal size.
	RecordCount int
}

// Append appends the encoding of d to summary.
func (d RangeDigest) Append(summary []byte) []byte {
	summary = binary.LittleEndian.AppendUint64(appendHashes(summary, d.Hashes, d.RecordCount > 0), d.Digest)
	if d.RecordCount > 0 {
		summary = binary.LittleEndian.AppendUint32(summary, uint32(d.RecordCount))
	}
	return summary
}

// ParseSummary decodes the summary of a table.
func ParseSummary(summary []byte) (ranges []RangeDigest, _ error) {
	for len(summary) > 0 {
		hashes, offset := decodeHashes(summary)
		entry, end := RangeDigest{Hashes: hashes}, offset+8
		if offset == explicitRangeBytes {
			end += 4
		}
		if offset == 0 || end > len(summary) {
			return nil, fmt.Errorf("%w: entry %d of a table summary is invalid", ErrMalformed, len(ranges))
		}
		entry.Digest = binary.LittleEndian.Uint64(summary[offset:])
		if offset == explicitRangeBytes {
			entry.RecordCount = int(binary.LittleEndian.Uint32(summary[offset+8:]))
		}
		ranges, summary = append(ranges, entry), summary[end:]
	}
	return ranges, nil
}

// RangeListing lists the records that the receiver of a transfer holds in one range of the sender's summary:
//
//	hashes | length of the record digests (4) | record digests
type RangeListing struct {
	Hashes        register.HashRange
	RecordDigests []byte
}

// Listing is the request payload of a replication chunk. It describes what the receiver holds:
//
//	directory digests (512) | range listings in ascending order
type Listing struct {
	DirectoryDigests directory.Digests
	Ranges           []RangeListing
}

// Encode returns the encoding of l.
func (l *Listing) Encode() []byte {
	maxBytes := 0
	for _, listed := range l.Ranges {
		maxBytes += maxListingHeaderBytes + len(listed.RecordDigests)
	}
	payload := slices.Grow(encodeDirectoryDigests(l.DirectoryDigests), maxBytes)
	for _, listed := range l.Ranges {
		payload = appendHashes(payload, listed.Hashes, false)
		payload = binary.LittleEndian.AppendUint32(payload, uint32(len(listed.RecordDigests)))
		payload = append(payload, listed.RecordDigests...)
	}
	return payload
}

// ParseListing decodes the output of Listing.Encode. The result aliases payload.
func ParseListing(payload []byte) (listing Listing, err error) {
	listing.DirectoryDigests, payload, err = cutDirectoryDigests(payload)
	for err == nil {
		hashes, offset := decodeHashes(payload)
		if offset == 0 || offset+4 > len(payload) {
			break
		}
		listed := RangeListing{Hashes: hashes}
		listed.RecordDigests, payload, err = cutSections(payload[offset:], MaxFrameBytes)
		listing.Ranges = append(listing.Ranges, listed)
	}
	if err == nil && len(payload) > 0 {
		err = fmt.Errorf("%w: listing has %d trailing bytes", ErrMalformed, len(payload))
	}
	return listing, err
}

// AppendChunkRegisters completes the reply payload of a replication chunk:
//
//	user records | directory registers | length of the user records (4)
//
// The registers follow the records because the sender reads them last (R28).
func AppendChunkRegisters(records []byte, registers []directory.Register) []byte {
	return binary.LittleEndian.AppendUint32(directory.AppendRegisters(records, registers), uint32(len(records)))
}

// ParseChunk decodes and validates the output of AppendChunkRegisters. The records alias payload.
func ParseChunk(payload []byte) (records []byte, registers []directory.Register, err error) {
	end := len(payload) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(payload[end:])) > end {
		return nil, nil, fmt.Errorf("%w: chunk of %d bytes has an invalid record length", ErrMalformed, len(payload))
	}
	records = payload[:binary.LittleEndian.Uint32(payload[end:])]
	if _, err := ValidateUserRecords(records); err != nil {
		return nil, nil, err
	}
	registers, err = directory.ParseRegisters(payload[len(records):end])
	return records, registers, err
}
