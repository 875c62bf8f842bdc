package wire

import "github.com/korimo/quoreg/internal/protocol/quorum"

// ForwardRequest is the request of Forward. Its payload is the body of the enclosed request.
type ForwardRequest struct {
	// Kind is that of GetStatus, ExchangeDirectory, Probe or Transfer.
	Kind Kind `json:"kind"`
	// Target is a member of the receiver's group, and Address one that the receiver knows for that member.
	Target  Target `json:"target"`
	Address string `json:"address"`
}

// ForwardReply is the reply of Forward. It has the header fields of the enclosed reply, whose body is its payload.
type ForwardReply struct {
	Stamp quorum.Stamp `json:"stamp"`
	Clock uint64       `json:"clock"`
}
