package wire

import (
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Empty is a message without fields.
type Empty struct{}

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
