package wire

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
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
	// SpareJoining means that its nodes have caught up, and recover as the new members.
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
	// SilentHost and SilentMemberCount describe the members that the spare would replace next, unless it is idle.
	SilentHost        string `json:"silent_host,omitempty"`
	SilentMemberCount int    `json:"silent_member_count,omitempty"`
	// Reason and Detail are set in SpareWaiting. Detail is a complete explanation for operators, in one line.
	Reason WaitReason `json:"reason,omitempty"`
	Detail string     `json:"detail,omitempty"`
	// Age is the time since the node that lists the report has received it.
	Age time.Duration `json:"age_ns"`
}

// CountTextBytes returns the total length of the texts of r.
func (r *SpareReport) CountTextBytes() int {
	return len(r.Address) + len(r.Zone) + len(r.Host) + len(r.Version) + len(r.State) + len(r.SilentHost) +
		len(r.Reason) + len(r.Detail)
}

// MaxSpareTextBytes bounds SpareReport.CountTextBytes, so that a NodeStatus can list many spares.
const MaxSpareTextBytes = 1536

// SpareAnnouncement is the request of AnnounceSpare.
type SpareAnnouncement struct {
	// Report removes the earlier announcement of the spare if its NodeCount is 0.
	Report SpareReport `json:"report"`
	// Lifetime is the time for which the member keeps the announcement.
	Lifetime time.Duration `json:"lifetime_ns"`
	// Claim is zero unless the spare intends to replace a member of the receiver's group.
	Claim Claim `json:"claim,omitzero"`
}

// Claim is the intention to replace a member of one group.
type Claim struct {
	// Address and StartID identify the node that would become the member.
	Address string `json:"address"`
	StartID uint64 `json:"start_id,string"`
	// Priority decides between two claims on one group, and then the lower Spare does.
	Priority uint32 `json:"priority"`
	// Spare is the address of the SpareReport, or empty for the candidate of a command.
	Spare string `json:"spare,omitempty"`
}

// Outranks reports whether the spare of other must yield to c.
func (c Claim) Outranks(other Claim) bool {
	return c.Priority > other.Priority || (c.Priority == other.Priority && c.Spare < other.Spare)
}

// SpareReply is the reply of AnnounceSpare.
type SpareReply struct {
	// Status omits the spares. It has the secret if the request has a claim.
	Status          NodeStatus `json:"status"`
	DirectoryDigest uint64     `json:"directory_digest"`
	// Silence is the time for which each member of View has answered none of the sender's heartbeats.
	Silence [quorum.MemberCount]time.Duration `json:"silence_ns"`
	View    quorum.View                       `json:"view"`
	// Claims are those of other spares and of recent commands.
	Claims []Claim `json:"claims,omitempty"`
	// HasReachedNode reports that the sender has reached the node of the request's claim at its address.
	HasReachedNode bool `json:"has_reached_node,omitempty"`
}

// SpareStep is the step of an automatic replacement that a JoinRequest starts.
type SpareStep string

const (
	// SpareStepCopy makes an empty spare copy the records of the group. It stays uninitialized.
	SpareStepCopy SpareStep = "copy"
	// SpareStepReplace lets a spare that has caught up supersede JoinRequest.ReplacedIncarnation.
	SpareStepReplace SpareStep = "replace"
)

// SpareCopy describes the copy of an uninitialized spare.
type SpareCopy struct {
	Target     Target `json:"target"`
	IsCaughtUp bool   `json:"is_caught_up,omitempty"`
	// Failure is the error of the latest pass, unless records have arrived since.
	Failure string `json:"failure,omitempty"`
}
