package wire

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Release 0.4.0 refuses these methods.
var (
	// MeasurePrefixes sums the names at the start of a range of hashes. The payloads are the output of
	// AppendPrefixRows: any sorted prefixes in the request, and in the reply those that are one segment longer.
	MeasurePrefixes = Method[MeasureRequest, MeasureReply]{Kind: 56, Role: platform.RoleClient}
	// ReportQuotas passes the usage of a group to the node that sums it, and returns that of the other groups (R36).
	ReportQuotas = Method[QuotaReport, QuotaReport]{Kind: 57, Role: platform.RoleNode}
	// RefreshQuotas returns once the node has counted and reported the usage of the quotas in its directory.
	RefreshQuotas = Method[Empty, Empty]{Kind: 58, Role: platform.RoleAdmin}
)

// MeasureRequest is the request of MeasurePrefixes.
type MeasureRequest struct {
	Hashes register.HashRange `json:"hashes"`
	// Fingerprint is the placement that every shard in Hashes must have (R9).
	Fingerprint uint64 `json:"fingerprint"`
	Prefix      []byte `json:"prefix,omitempty"`
	// OmitRows asks only for the sums of MeasureReply.
	OmitRows bool `json:"omit_rows,omitempty"`
}

// MeasureReply is the reply of MeasurePrefixes, for the names with the requested prefix and a hash up to LastHash.
type MeasureReply struct {
	LastHash       uint64       `json:"last_hash"`
	Total          prefix.Usage `json:"total"`
	TombstoneCount int64        `json:"tombstone_count"`
	// Listed has the usage of each prefix in the payload of the request.
	Listed []prefix.Usage `json:"listed,omitempty"`
	// IsPartial reports that some names are in no row.
	IsPartial bool `json:"is_partial,omitempty"`
	// StoreDelay is that of TransferReply.
	StoreDelay time.Duration `json:"store_delay_ns,omitempty"`
}

// QuotaReport is the usage of the quotas in the shards of one group, or in a reply in those of all others.
type QuotaReport struct {
	Group       directory.GroupID `json:"group,omitzero"`
	MemberIndex int               `json:"member_index,omitzero"`
	// Digest identifies the list of prefixes, in whose order Bytes is.
	Digest     uint64  `json:"digest,omitzero"`
	ShardCount int     `json:"shard_count"`
	Bytes      []int64 `json:"bytes"`
}

const prefixRowHeaderBytes = 18

// AppendPrefixRows appends each row as: name count (8) | bytes (8) | prefix length (2) | prefix.
func AppendPrefixRows(payload []byte, rows []prefix.Row) []byte {
	for _, row := range rows {
		payload = binary.LittleEndian.AppendUint64(payload, uint64(row.NameCount))
		payload = binary.LittleEndian.AppendUint64(payload, uint64(row.Bytes))
		payload = append(binary.LittleEndian.AppendUint16(payload, uint16(len(row.Prefix))), row.Prefix...)
	}
	return payload
}

// ParsePrefixRows decodes the output of AppendPrefixRows. No prefix is empty.
func ParsePrefixRows(payload []byte) (rows []prefix.Row, err error) {
	for len(payload) > 0 {
		end := prefixRowHeaderBytes
		if len(payload) >= end {
			end += int(binary.LittleEndian.Uint16(payload[16:]))
		}
		if end == prefixRowHeaderBytes || end > len(payload) {
			return nil, fmt.Errorf("%w: prefix row %d is empty or truncated", ErrMalformed, len(rows))
		}
		rows = append(rows, prefix.Row{Prefix: string(payload[prefixRowHeaderBytes:end]), Usage: prefix.Usage{
			NameCount: int64(binary.LittleEndian.Uint64(payload)),
			Bytes:     int64(binary.LittleEndian.Uint64(payload[8:])),
		}})
		payload = payload[end:]
	}
	return rows, nil
}
