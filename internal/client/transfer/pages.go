package transfer

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// FetchRecords requests one chunk from one member and validates it. If the records of one hash take several pages, the
// reply is that of the last page, with the records of all.
func FetchRecords(endpoint rpc.Endpoint, request wire.TransferRequest) (rpc.Reply[wire.TransferReply], error) {
	var previous rpc.Reply[wire.TransferReply]
	request.AcceptsPages = true
	for {
		reply, err := rpc.Call(endpoint, wire.Transfer, request, nil)
		if err != nil {
			return reply, err
		}
		_, err = wire.ValidateUserRecords(reply.Payload)
		if err := cmp.Or(err, ValidateChunkEnd(reply.Message, request)); err != nil {
			return reply, err
		}
		if request.AfterName != nil {
			if reply.Stamp.Incarnation != previous.Stamp.Incarnation {
				return reply, wire.StatusNotServing.Refuse("the member restarted between two pages of a chunk")
			}
			if reply.Message.FreedSweep != previous.Message.FreedSweep {
				return reply, wire.StatusNotServing.Refuse("the member freed a sweep between two pages of a chunk")
			}
			reply.Payload = append(previous.Payload, reply.Payload...)
		}
		if len(reply.Message.LastName) == 0 {
			return reply, nil
		}
		previous, request.AfterName = reply, reply.Message.LastName
		request.Hashes = register.HashRange{First: reply.Message.LastHash, Last: reply.Message.LastHash}
	}
}

// ValidateChunkEnd checks that reply ends within the requested hashes, and that a page advances within the first.
func ValidateChunkEnd(reply wire.TransferReply, request wire.TransferRequest) error {
	if len(reply.LastName) > 0 &&
		(reply.LastHash != request.Hashes.First || bytes.Compare(reply.LastName, request.AfterName) <= 0) {
		return fmt.Errorf("%w: page ends at hash %d and name %q, expected hash %d and a name after %q",
			wire.ErrMalformed, reply.LastHash, reply.LastName, request.Hashes.First, request.AfterName)
	}
	return ValidateLastHash(reply.LastHash, request.Hashes)
}
