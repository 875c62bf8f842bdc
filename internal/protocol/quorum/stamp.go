package quorum

import (
	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// StampBytes is the encoded size of a Stamp.
const StampBytes = (1 + MemberCount) * register.TagBytes

// View holds the highest known incarnation of each member of a group.
type View [MemberCount]register.Tag

// GetStamp returns the stamp of a member that has this view and is not superseded.
func (v *View) GetStamp(memberIndex int) Stamp { return Stamp{Incarnation: v[memberIndex], View: *v} }

// Stamp is the part of every reply that R15 checks.
type Stamp struct {
	// Incarnation is the incarnation under which the sender runs.
	Incarnation register.Tag
	// View was read no earlier than the state that the reply reports.
	View View
}

// Append appends the StampBytes-long encoding of s to buffer.
func (s Stamp) Append(buffer []byte) []byte {
	buffer = register.AppendTag(buffer, s.Incarnation)
	for _, incarnation := range s.View {
		buffer = register.AppendTag(buffer, incarnation)
	}
	return buffer
}

// Hash identifies s in a request. It is never 0.
func (s Stamp) Hash() uint64 { return max(xxhash.Sum64(s.Append(make([]byte, 0, StampBytes))), 1) }

// DecodeStamp decodes the first StampBytes of encoded.
func DecodeStamp(encoded []byte) (stamp Stamp) {
	stamp.Incarnation = register.DecodeTag(encoded)
	for index := range stamp.View {
		stamp.View[index] = register.DecodeTag(encoded[(1+index)*register.TagBytes:])
	}
	return stamp
}
