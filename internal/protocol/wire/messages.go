package wire

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Empty is a message without fields.
type Empty struct{}

// State is the lifecycle state of a node.
type State string

// States of a node. No node reports StateUnreachable about itself.
const (
	StateUninitialized State = "uninitialized"
	StateRecovering    State = "recovering"
	StateServing       State = "serving"
	StateSealed        State = "sealed"
	StateRetired       State = "retired"
	StateFailed        State = "failed"
	StateUnreachable   State = "unreachable"
)

// NodeStatus is the reply of GetStatus.
type NodeStatus struct {
	directory.Member
	Target
	NodeID  directory.NodeID `json:"node_id"`
	State   State            `json:"state"`
	Version string           `json:"version"`
	// StartID is random for each start of the process.
	StartID uint64 `json:"start_id,string"`
	// RelayPort is the port of a relay on the node's host that forwards queries and stores to it, or 0.
	RelayPort int `json:"relay_port,omitempty"`
	// Supervisor is zero unless the nodes command runs the node.
	Supervisor Supervisor `json:"supervisor,omitzero"`
	// Failure is the storage error of a node in StateFailed.
	Failure     string       `json:"failure,omitempty"`
	IsTrusted   bool         `json:"is_trusted"`
	Incarnation register.Tag `json:"incarnation"`
	// ReplacedAddress is the address that the member had before this node took it over.
	ReplacedAddress string `json:"replaced_address,omitempty"`
	// ReplacedHost is the host name that belongs to ReplacedAddress.
	ReplacedHost string `json:"replaced_host,omitempty"`
	// Origin and Ballot are those of the directory.Ancestry of the node's cluster. Release 0.4.0 omits them.
	Origin directory.ClusterID `json:"origin,omitzero"`
	Ballot uint64              `json:"ballot,omitzero"`
	// Seal is zero unless the node is in StateSealed, or about to be.
	Seal Seal `json:"seal,omitzero"`
	// SupportsRebuild is false up to release 0.4.0.
	SupportsRebuild bool `json:"supports_rebuild,omitempty"`
	// SupportsExpiry is false up to release 0.4.0 (R33).
	SupportsExpiry bool `json:"supports_expiry,omitempty"`
	// HasData reports that the disk has belonged to a group, even if the node has lost its identity.
	HasData       bool                    `json:"has_data"`
	GroupManifest directory.GroupManifest `json:"group_manifest,omitzero"`
	// Secret is the cluster secret, or a random candidate if the node is uninitialized. Only platform.RoleAdmin gets
	// it.
	Secret []byte `json:"secret,omitempty"`
	// ServingMemberCount is the number of members of the group, this one included, that served at their last heartbeat.
	ServingMemberCount int `json:"serving_member_count"`
	// UnusableMemberCount is the number of those members that add no tolerated failure, because of their Failure.
	UnusableMemberCount int `json:"unusable_member_count,omitempty"`

	IsNearLimit          bool          `json:"is_near_limit"`
	RecordCount          int64         `json:"record_count"`
	TombstoneCount       int64         `json:"tombstone_count"`
	RecordBytes          int64         `json:"record_bytes"`
	MemoryBytes          int64         `json:"memory_bytes"`
	MirrorBytes          int64         `json:"mirror_bytes,omitempty"`
	DiskBytes            int64         `json:"disk_bytes"`
	FreeMemoryBytes      int64         `json:"free_memory_bytes"`
	FreeDiskBytes        int64         `json:"free_disk_bytes"`
	SyncP99              time.Duration `json:"sync_p99_ns"`
	SyncTotal            time.Duration `json:"sync_total_ns"`
	CommitCount          uint64        `json:"commit_count"`
	CommittedRecordCount uint64        `json:"committed_record_count"`
	QueryFrameCount      uint64        `json:"query_frame_count"`
	QueryCount           uint64        `json:"query_count"`
	StoreFrameCount      uint64        `json:"store_frame_count"`
	StoreCount           uint64        `json:"store_count"`
	RefusalCount         uint64        `json:"refusal_count"`
	QueueDropCount       uint64        `json:"queue_drop_count"`
	RepairedRecordCount  uint64        `json:"repaired_record_count"`
	// ExpiringCount is the part of RecordCount that has a deadline.
	ExpiringCount int64 `json:"expiring_count,omitempty"`
	// ReclamationCycleCount counts the cycles that this node has completed (R29). ReclaimedTombstoneCount counts the
	// tombstones that it has removed, whoever ran their cycle.
	ReclamationCycleCount   uint64 `json:"reclamation_cycle_count"`
	ReclaimedTombstoneCount int64  `json:"reclaimed_tombstone_count"`
	// RecoveryReceivedBytes is the size of the summaries and chunks that recovery has received since the process
	// started.
	RecoveryReceivedBytes uint64 `json:"recovery_received_bytes"`
	// RecoveryProgress changes with each step of a recovery, and not with clients' stores.
	RecoveryProgress uint64 `json:"recovery_progress,omitempty"`
	// MaxMemoryBytes is the configured limit, or 0 if there is none.
	MaxMemoryBytes int64 `json:"max_memory_bytes,omitempty"`
	// HighestFloor is the highest floor (R25) of any shard in the node's directory.
	HighestFloor uint64 `json:"highest_floor,omitempty"`
	// ClockSamples give the node's bound (R29) for any minimum age. They are in descending order of age.
	ClockSamples []ClockSample `json:"clock_samples,omitempty"`

	// IsSpare reports that the node was started with --spare, and has never served (R35).
	IsSpare bool `json:"is_spare,omitempty"`
	// Copy is zero unless such a node copies the records of a group.
	Copy SpareCopy `json:"copy,omitzero"`
	// Spares lists the spares that have recently announced themselves to this member, sorted by address.
	Spares []SpareReport `json:"spares,omitempty"`
	// IsReplacementSuspended reports that the node's directory suspends automatic replacement.
	IsReplacementSuspended bool `json:"is_replacement_suspended,omitempty"`
}

// IsDuplicate reports whether the node acts as member, and is not the process with startID.
func (s *NodeStatus) IsDuplicate(member Target, startID uint64) bool {
	return s.Target == member && s.StartID != startID && (s.State == StateServing || s.State == StateRecovering)
}

// ClockSample summarizes a member's samples, up to Age, of the clock that three members have reached (R29).
type ClockSample struct {
	Age time.Duration `json:"age_ns"`
	// Clock is the lowest of those samples in Unix microseconds, each advanced by the monotonic time since.
	Clock uint64 `json:"clock"`
}

// Supervisor describes a nodes command. Its nodes have consecutive ports.
type Supervisor struct {
	FirstAddress string `json:"first_address"`
	NodeCount    int    `json:"node_count"`
}

// ExchangeReply is the reply of ExchangeDirectory.
type ExchangeReply struct {
	// StartID is random per start of the process, and never zero.
	StartID uint64 `json:"start_id"`
	State   State  `json:"state"`
}

// JoinRequest is the request of Join. Repeating it has no effect.
type JoinRequest struct {
	Group       directory.GroupManifest `json:"group"`
	MemberIndex int                     `json:"member_index"`
	Secret      []byte                  `json:"secret"`
	// StartID, unless zero, makes an uninitialized node refuse the request if its NodeStatus.StartID differs.
	StartID uint64 `json:"start_id,omitempty"`
	// Replace lets a node that does not serve supersede a member that has another address.
	Replace bool `json:"replace,omitempty"`
	// ReplacedIncarnation is the highest incarnation that Replace covers. Zero means the one in the request's directory
	// and its restarts, which a directory omits unless it was exchanged for this group.
	ReplacedIncarnation register.Tag `json:"replaced_incarnation,omitzero"`
	// Ballot, unless zero, makes a node with that Seal.Ballot adopt the request's cluster (R19).
	Ballot uint64 `json:"ballot,omitempty"`
	// IsLost makes the node the untrusted member of a lost group, with the incarnation in the request's directory. It
	// needs Ballot, and also applies to an uninitialized node.
	IsLost bool `json:"is_lost,omitempty"`
	// SpareStep is accepted only by a node with NodeStatus.IsSpare. It needs StartID, and excludes the other modes.
	SpareStep SpareStep `json:"spare_step,omitempty"`
}

// Progress is what R18 compares to detect a disk that was rolled back.
type Progress struct {
	Incarnation    register.Tag `json:"incarnation,omitzero"`
	CommitSequence uint64       `json:"commit_sequence,omitzero"`
	// LogSequence follows the stores that the host log has made durable (R32). It is 0 if it is unknown, and at least 1
	// for a serving member. Release 0.4.0 neither reports nor records it.
	LogSequence uint64 `json:"log_sequence,omitzero"`
}

// Less reports whether p precedes other. Within one incarnation, neither sequence ever decreases.
func (p Progress) Less(other Progress) bool {
	if p.Incarnation != other.Incarnation {
		return p.Incarnation.Less(other.Incarnation)
	}
	return p.CommitSequence < other.CommitSequence || (p.LogSequence != 0 && p.LogSequence < other.LogSequence)
}

// ProbeRequest is the request of Probe.
type ProbeRequest struct {
	// Clock is the time of a heartbeat's sender in Unix microseconds (R29).
	Clock uint64 `json:"clock,omitempty"`

	MemberIndex int `json:"member_index"`
	// Progress is zero unless the caller serves.
	Progress    Progress `json:"progress,omitzero"`
	TableDigest uint64   `json:"table_digest,omitzero"`
	// Failure is the NodeStatus.Failure of a heartbeat's sender.
	Failure string `json:"failure,omitempty"`
}

// ProbeReply is the reply of Probe.
type ProbeReply struct {
	ExchangeReply
	IsTrusted bool     `json:"is_trusted"`
	Progress  Progress `json:"progress"`
	Failure   string   `json:"failure,omitempty"`
	// Observed is the highest Progress recorded for each member. Only a caller that does not serve gets it.
	Observed        [quorum.MemberCount]Progress `json:"observed,omitzero"`
	DirectoryDigest uint64                       `json:"directory_digest"`
	TableDigest     uint64                       `json:"table_digest"`
	// Silence describes the sender's heartbeats to each member. Only a caller that does not serve gets it.
	Silence [quorum.MemberCount]Silence `json:"silence,omitzero"`
	// HasMirror reports that the load of the sender has given it a mirror. Only a caller that does not serve gets it.
	HasMirror bool `json:"has_mirror,omitempty"`
}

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

// HotNames is the reply of GetHotNames, in descending order of rate.
type HotNames struct {
	Names []HotName `json:"names"`
	// The remaining fields are empty in a cluster without hash tags. Each Name of BusiestHashTags is a hash tag.
	BusiestHashTags []HotName              `json:"busiest_hash_tags,omitempty"`
	LargestHashTags []register.HashTagSize `json:"largest_hash_tags,omitempty"`
}

// HotName is the estimated rate of the operations on one name whose queries reached one node.
type HotName struct {
	Name          []byte  `json:"name"`
	RatePerSecond float64 `json:"rate_per_second"`
}
