package wire

import (
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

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
