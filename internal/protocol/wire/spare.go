package wire

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

// SpareState is what a spare is doing (R35).
type SpareState string

// States of a spare.
const (
	// SpareIdle means that no member is silent.
	SpareIdle SpareState = "idle"
	// SpareWaiting means that a member is silent, and that SpareReport.Reason delays its replacement.
	SpareWaiting SpareState = "waiting"
	// SpareCopying means that the spare copies records, and has superseded no member yet.
	SpareCopying SpareState = "copying"
	// SpareJoining means that its nodes have caught up, and run R16.
	SpareJoining SpareState = "joining"
)

// WaitReason says why a spare does not replace a silent member yet.
type WaitReason string

// Reasons for SpareWaiting.
const (
	WaitNotDue         WaitReason = "not_due"
	WaitSuspended      WaitReason = "suspended"
	WaitWideOutage     WaitReason = "wide_outage"
	WaitNoQuorum       WaitReason = "no_quorum"
	WaitInterval       WaitReason = "replace_interval"
	WaitOtherCandidate WaitReason = "other_candidate"
	WaitColocation     WaitReason = "colocation"
	WaitCapacity       WaitReason = "capacity"
	WaitEarlierRelease WaitReason = "earlier_release"
	WaitRebuild        WaitReason = "rebuild"
	WaitFailure        WaitReason = "failure"
)

// SpareReport describes one node or nodes command that was started with --spare and has an empty node.
type SpareReport struct {
	// Member has the address of its first node, which identifies the spare.
	directory.Member
	Version string `json:"version"`
	// NodeCount is the number of its nodes that are not members, including those that copy or join.
	NodeCount    int           `json:"node_count"`
	ReplaceAfter time.Duration `json:"replace_after_ns"`
	State        SpareState    `json:"state"`
	// SilentHost and SilentMemberCount describe the members that the spare attends to, unless it is idle.
	SilentHost        string `json:"silent_host,omitempty"`
	SilentMemberCount int    `json:"silent_member_count,omitempty"`
	// Reason and Detail are set in SpareWaiting. Detail is a complete explanation for operators, in one line.
	Reason WaitReason `json:"reason,omitempty"`
	Detail string     `json:"detail,omitempty"`
	// Age is the time since the node that lists the report has received it.
	Age time.Duration `json:"age_ns"`
}
