// Package wire encodes the frames that nodes and their clients exchange. Integers are little-endian.
//
//	request: version (1) | kind (1) | flags (1) | member index (1) | ID (8) | cluster (8) | group (8) | body
//	reply:   version (1) | kind (1) | flags (1) | status (1) | ID (8) | incarnation (24) | view (120) | body
//
// Every request names its target (R14), so a connection has no protocol state.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Protocol constants.
const (
	Version            = 1
	MaxFrameBytes      = 6 << 20
	RequestHeaderBytes = 28
	ReplyHeaderBytes   = 12 + (1+quorum.MemberCount)*register.TagBytes
)

// ErrMalformed is matched by the error for a frame that cannot be decoded.
var ErrMalformed = errors.New("malformed frame")

// Kind is the type of a request and of its reply. Control methods use the values above KindStore.
type Kind uint8

// Kinds of the data path.
const (
	KindQuery Kind = iota + 1
	KindStore
)

// Flags qualify a request or a reply.
type Flags uint8

const (
	// FlagValues asks for the values of the query entries that need one.
	FlagValues Flags = 1 << iota
	// FlagBulk raises the limits on the values in a query reply.
	FlagBulk
	// FlagNearLimit, in a reply, reports that the replica is near its memory or disk limit.
	FlagNearLimit
)

// Target is the member that a request is for. A zero Group matches any node of Cluster, and the zero Target any node.
type Target struct {
	Cluster     directory.ClusterID `json:"cluster"`
	Group       directory.GroupID   `json:"group"`
	MemberIndex int                 `json:"member_index"`
}

// Matches reports whether a request for t may be answered by the member actual.
func (t Target) Matches(actual Target) bool {
	return t == actual || t == Target{} || t == Target{Cluster: actual.Cluster}
}

// RequestHeader precedes the body of a request.
type RequestHeader struct {
	Kind   Kind
	Flags  Flags
	ID     uint64
	Target Target
}

// Append appends the encoding of h to buffer.
func (h RequestHeader) Append(buffer []byte) []byte {
	buffer = append(buffer, Version, byte(h.Kind), byte(h.Flags), byte(h.Target.MemberIndex))
	buffer = binary.LittleEndian.AppendUint64(buffer, h.ID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Target.Cluster))
	return binary.LittleEndian.AppendUint64(buffer, uint64(h.Target.Group))
}

// ParseRequest splits frame into its header and body.
func ParseRequest(frame []byte) (header RequestHeader, body []byte, err error) {
	if err := validateHeader(frame, RequestHeaderBytes); err != nil {
		return header, nil, err
	}
	header = RequestHeader{Kind: Kind(frame[1]), Flags: Flags(frame[2]), ID: binary.LittleEndian.Uint64(frame[4:])}
	header.Target = Target{
		Cluster:     directory.ClusterID(binary.LittleEndian.Uint64(frame[12:])),
		Group:       directory.GroupID(binary.LittleEndian.Uint64(frame[20:])),
		MemberIndex: int(frame[3]),
	}
	return header, frame[RequestHeaderBytes:], nil
}

// ReplyHeader precedes the body of a reply. Unless Status is StatusOK, the body is an error message.
type ReplyHeader struct {
	Kind   Kind
	Flags  Flags
	Status Status
	ID     uint64
	// Stamp is zero if Status is StatusWrongTarget or StatusUninitialized.
	Stamp quorum.Stamp
}

// Append appends the encoding of h to buffer.
func (h *ReplyHeader) Append(buffer []byte) []byte {
	buffer = append(buffer, Version, byte(h.Kind), byte(h.Flags), byte(h.Status))
	buffer = register.AppendTag(binary.LittleEndian.AppendUint64(buffer, h.ID), h.Stamp.Incarnation)
	for _, incarnation := range h.Stamp.View {
		buffer = register.AppendTag(buffer, incarnation)
	}
	return buffer
}

// ParseReply splits frame into its header and body.
func ParseReply(frame []byte) (header ReplyHeader, body []byte, err error) {
	if err := validateHeader(frame, ReplyHeaderBytes); err != nil {
		return header, nil, err
	}
	header = ReplyHeader{Kind: Kind(frame[1]), Flags: Flags(frame[2]), Status: Status(frame[3]), ID: binary.LittleEndian.Uint64(frame[4:])}
	header.Stamp.Incarnation = register.DecodeTag(frame[12:])
	for index := range header.Stamp.View {
		header.Stamp.View[index] = register.DecodeTag(frame[12+(1+index)*register.TagBytes:])
	}
	return header, frame[ReplyHeaderBytes:], nil
}

func validateHeader(frame []byte, headerBytes int) error {
	if len(frame) > 0 && frame[0] != Version {
		return fmt.Errorf("%w: protocol version is %d, expected %d", ErrMalformed, frame[0], Version)
	}
	if len(frame) < headerBytes {
		return fmt.Errorf("%w: header has %d of %d bytes", ErrMalformed, len(frame), headerBytes)
	}
	return nil
}
