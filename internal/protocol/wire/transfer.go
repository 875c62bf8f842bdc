package wire

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// TransferRequest is the request of Transfer.
type TransferRequest struct {
	Hashes register.HashRange `json:"hashes"`
	// Fingerprint is the placement that every shard in Hashes must have (R9), unless IsReplication is set.
	Fingerprint uint64 `json:"fingerprint,omitempty"`
	// IsReplication marks recovery and repair, which a node answers in any state. It needs platform.RoleNode.
	IsReplication bool   `json:"is_replication,omitempty"`
	Prefix        []byte `json:"prefix,omitempty"`
	OmitValues    bool   `json:"omit_values,omitempty"`
	// OnlyTombstones lets the node omit the names that exist. Releases up to 0.4.0 ignore it.
	OnlyTombstones bool `json:"only_tombstones,omitempty"`
	// IsInspection makes a node list the range in any state and under any placement. It needs platform.RoleNode.
	IsInspection bool `json:"is_inspection,omitempty"`
	// IncludesVoid adds the void records that the node has not freed (R28) to an inspection.
	IncludesVoid bool `json:"includes_void,omitempty"`
	// IsSummary makes a replication request return the digests of the nonempty table partitions, and no records.
	IsSummary bool `json:"is_summary,omitempty"`
	// RecentBytes, with IsSummary, requests a SplitSummary of the ranges in the payload, with the hashes of at least
	// that many bytes of the last records that the node has written. Release 0.4.0 ignores it.
	RecentBytes int64 `json:"recent_bytes,omitempty"`
	// HasCounters reports that the listing also has the counter of each name, so that the node can omit older records.
	HasCounters bool `json:"has_counters,omitempty"`
	// IsUsage makes a serving node return the output of EncodeShardUsage, and no records.
	IsUsage bool `json:"is_usage,omitempty"`
	// MaxBytes lowers the node's limit on the size of the records that one chunk examines.
	MaxBytes int `json:"max_bytes,omitempty"`
	// AcceptsPages lets the reply end within a hash, at TransferReply.LastName. Every caller sets it, because
	// a node of release 0.4.0 otherwise sends no page.
	AcceptsPages bool `json:"accepts_pages,omitempty"`
	// AfterName requests the next page: the records of Hashes.First whose names follow it bytewise.
	AfterName []byte `json:"after_name,omitempty"`
}

// TransferReply is the reply of Transfer.
type TransferReply struct {
	// LastHash ends the range that the chunk covers completely, unless LastName is set.
	LastHash uint64 `json:"last_hash"`
	// LastName is set if the chunk is a page of the first requested hash that lacks the names after it.
	LastName []byte `json:"last_name,omitempty"`
	// FreedSweep answers TransferRequest.IncludesVoid: the node has freed the records of the chunk's range whose marks
	// are below it.
	FreedSweep uint64 `json:"freed_sweep,omitempty"`
	// RecordBytes is the size of all the records in a summary.
	RecordBytes int64 `json:"record_bytes,omitempty"`
	// RecentBytes confirms TransferRequest.RecentBytes, rounded up to what the node has selected.
	RecentBytes int64 `json:"recent_bytes,omitempty"`
	// IsUsage confirms TransferRequest.IsUsage. The commands of release 0.4.0 require it.
	IsUsage bool `json:"is_usage,omitempty"`
	// StoreDelay is the time by which the sender's recent acknowledgements of clients' stores were later than usual.
	StoreDelay time.Duration `json:"store_delay_ns,omitempty"`
	// StoreRate is the number of records that clients stored at the sender in the last second.
	StoreRate uint64 `json:"store_rate,omitempty"`
	// QueryRate is the number of names that clients queried there in that time. Releases up to 0.4.0 omit it.
	QueryRate uint64 `json:"query_rate,omitempty"`
}

// MoveRequest is the request of Move.
type MoveRequest struct {
	Hashes register.HashRange `json:"hashes"`
	// Fingerprint is the placement that every shard in Hashes must have when the chunk commits (R9).
	Fingerprint uint64 `json:"fingerprint"`
	// UsesReserve lets a move that cannot be canceled fill the space between the soft and the hard limit.
	UsesReserve bool `json:"uses_reserve,omitempty"`
}
