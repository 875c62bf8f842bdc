package wire

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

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
