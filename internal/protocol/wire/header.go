// Package wire encodes the frames that nodes and their clients exchange. Integers are little-endian.
//
//	request: version (1) | kind (1) | flags (1) | member index (1) | ID (8) | cluster (8) | group (8) | stamp hash (8) |
//	         write bytes (4) | body
//	reply:   version (1) | kind (1) | flags (1) | status (1) | ID (8) | clock (8) | incarnation (24) | view (120) | body
//
// A reply with FlagExpectedStamp omits the incarnation and the view.
// Every request names its target (R14), so a connection has no protocol state.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// Protocol constants.
const (
	Version            = 2
	MaxFrameBytes      = 6 << 20
	RequestHeaderBytes = 40
	// ReplyHeaderBytes is the size of a reply header with its stamp.
	ReplyHeaderBytes = shortReplyHeaderBytes + quorum.StampBytes

	shortReplyHeaderBytes = 20
)

// ErrMalformed is matched by the error for a frame that cannot be decoded.
var ErrMalformed = errors.New("malformed frame")

// ErrVersion is matched, like ErrMalformed, by the error for a frame of another protocol version.
var ErrVersion = fmt.Errorf("%w: incompatible releases", ErrMalformed)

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
	// FlagBulk raises the limits on the values in a query reply, and lowers the commit priority of a store.
	FlagBulk
	// FlagNearLimit, in a reply, reports that the replica is near its memory or disk limit.
	FlagNearLimit
	// FlagExpectedStamp, in a reply, replaces a stamp whose hash is RequestHeader.StampHash.
	FlagExpectedStamp
	_ // This bit is unused.
	// FlagFlushEnd marks a frame for the relay itself, which gets no reply. See AppendFlushEnd.
	FlagFlushEnd
	// FlagHasCapacity qualifies FlagNearLimit: the replica has nevertheless reserved RequestHeader.WriteBytes within
	// its physical capacity.
	FlagHasCapacity
	// FlagOnlyDeletes, in a query, reports that RequestHeader.WriteBytes covers only Deletes.
	FlagOnlyDeletes
)

// AppendFlushEnd appends the body of a frame with FlagFlushEnd. For holdDuration, the relay may leave the replies of
// nodes to the write that answers the sender's next flush.
func AppendFlushEnd(body []byte, holdDuration time.Duration) []byte {
	return binary.LittleEndian.AppendUint32(body, uint32(holdDuration.Microseconds()))
}

// ParseFlushEnd decodes the output of AppendFlushEnd. It returns 0 for a shorter body.
func ParseFlushEnd(body []byte) (holdDuration time.Duration) {
	if len(body) < 4 {
		return 0
	}
	return time.Duration(binary.LittleEndian.Uint32(body)) * time.Microsecond
}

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
	// StampHash is the hash of the stamp that the sender expects in the reply, or 0.
	StampHash uint64
	// WriteBytes, in a query, is the size of the records that its writes are about to store.
	WriteBytes uint32
}

// Append appends the encoding of h to buffer.
func (h RequestHeader) Append(buffer []byte) []byte {
	buffer = append(buffer, Version, byte(h.Kind), byte(h.Flags), byte(h.Target.MemberIndex))
	buffer = binary.LittleEndian.AppendUint64(buffer, h.ID)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Target.Cluster))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Target.Group))
	buffer = binary.LittleEndian.AppendUint64(buffer, h.StampHash)
	return binary.LittleEndian.AppendUint32(buffer, h.WriteBytes)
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
	header.StampHash = binary.LittleEndian.Uint64(frame[28:])
	header.WriteBytes = binary.LittleEndian.Uint32(frame[36:])
	return header, frame[RequestHeaderBytes:], nil
}

// ReplyHeader precedes the body of a reply. Unless Status is StatusOK, the body is an error message.
type ReplyHeader struct {
	Kind   Kind
	Flags  Flags
	Status Status
	ID     uint64
	// Clock is the node's wall clock in Unix microseconds (R2).
	Clock uint64
	// Stamp is zero with FlagExpectedStamp, and if Status is StatusWrongTarget or StatusUninitialized.
	Stamp quorum.Stamp
}

// Append appends the encoding of h to buffer.
func (h *ReplyHeader) Append(buffer []byte) []byte {
	buffer = append(buffer, Version, byte(h.Kind), byte(h.Flags), byte(h.Status))
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, h.ID), h.Clock)
	if h.Flags&FlagExpectedStamp != 0 {
		return buffer
	}
	return h.Stamp.Append(buffer)
}

// ParseReply splits frame into its header and body.
func ParseReply(frame []byte) (header ReplyHeader, body []byte, err error) {
	body, err = header.Parse(frame)
	return header, body, err
}

// Parse is ParseReply into h. With FlagExpectedStamp, it leaves h.Stamp unchanged.
func (h *ReplyHeader) Parse(frame []byte) (body []byte, err error) {
	if err := validateHeader(frame, shortReplyHeaderBytes); err != nil {
		return nil, err
	}
	h.Kind, h.Flags, h.Status = Kind(frame[1]), Flags(frame[2]), Status(frame[3])
	h.ID, h.Clock = binary.LittleEndian.Uint64(frame[4:]), binary.LittleEndian.Uint64(frame[12:])
	if h.Flags&FlagExpectedStamp != 0 {
		return frame[shortReplyHeaderBytes:], nil
	}
	if err := validateHeader(frame, ReplyHeaderBytes); err != nil {
		return nil, err
	}
	h.Stamp = quorum.DecodeStamp(frame[shortReplyHeaderBytes:])
	return frame[ReplyHeaderBytes:], nil
}

func validateHeader(frame []byte, headerBytes int) error {
	if len(frame) > 0 && frame[0] != Version {
		return fmt.Errorf("%w: protocol version is %d, expected %d", ErrVersion, frame[0], Version)
	}
	if len(frame) < headerBytes {
		return fmt.Errorf("%w: header has %d of %d bytes", ErrMalformed, len(frame), headerBytes)
	}
	return nil
}
