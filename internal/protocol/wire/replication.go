package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// RecordDigestBytes is the size of one element of PartitionListing.RecordDigests.
	RecordDigestBytes    = 8
	partitionDigestBytes = 10
	listingHeaderBytes   = 6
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
}

// PartitionDigest is the digest of one nonempty table partition. A summary is a sequence of them, in ascending order:
//
//	partition index (2) | digest (8)
type PartitionDigest struct {
	Index  int
	Digest uint64
}

// Append appends the encoding of p to summary.
func (p PartitionDigest) Append(summary []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint16(summary, uint16(p.Index)), p.Digest)
}

// ParseSummary decodes the summary of a table that has partitionCount partitions.
func ParseSummary(summary []byte, partitionCount int) ([]PartitionDigest, error) {
	partitions := make([]PartitionDigest, 0, len(summary)/partitionDigestBytes)
	for ; len(summary) > 0; summary = summary[partitionDigestBytes:] {
		if len(summary) < partitionDigestBytes || int(binary.LittleEndian.Uint16(summary)) >= partitionCount {
			return nil, fmt.Errorf("%w: entry %d of a table summary is invalid", ErrMalformed, len(partitions))
		}
		index, digest := binary.LittleEndian.Uint16(summary), binary.LittleEndian.Uint64(summary[2:])
		partitions = append(partitions, PartitionDigest{Index: int(index), Digest: digest})
	}
	return partitions, nil
}

// PartitionListing lists the records that the receiver of a transfer holds in one table partition:
//
//	partition index (2) | length of the record digests (4) | record digests
type PartitionListing struct {
	Index         int
	RecordDigests []byte
}

// Listing is the request payload of a replication chunk. It describes what the receiver holds:
//
//	directory digests (512) | partition listings in ascending order
type Listing struct {
	DirectoryDigests directory.Digests
	Partitions       []PartitionListing
}

// Encode returns the encoding of l.
func (l *Listing) Encode() []byte {
	partitionBytes := 0
	for _, partition := range l.Partitions {
		partitionBytes += listingHeaderBytes + len(partition.RecordDigests)
	}
	payload := slices.Grow(encodeDirectoryDigests(l.DirectoryDigests), partitionBytes)
	for _, partition := range l.Partitions {
		payload = binary.LittleEndian.AppendUint16(payload, uint16(partition.Index))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(len(partition.RecordDigests)))
		payload = append(payload, partition.RecordDigests...)
	}
	return payload
}

// ParseListing decodes the output of Listing.Encode. The result aliases payload.
func ParseListing(payload []byte) (listing Listing, err error) {
	listing.DirectoryDigests, payload, err = cutDirectoryDigests(payload)
	for err == nil && len(payload) >= listingHeaderBytes {
		partition := PartitionListing{Index: int(binary.LittleEndian.Uint16(payload))}
		partition.RecordDigests, payload, err = cutSections(payload[2:], MaxFrameBytes)
		listing.Partitions = append(listing.Partitions, partition)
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
