package transfer

import (
	"errors"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// pageConn is a platform.Network and a platform.Conn that answers each request with the next of pages.
type pageConn struct {
	handler platform.Handler
	pages   []wire.TransferReply
}

func (c *pageConn) Dial(_ string, handler platform.Handler) platform.Conn {
	c.handler = handler
	return c
}

func (c *pageConn) Send(header, body []byte) bool {
	request, _, err := wire.ParseRequest(slices.Concat(header, body))
	reply := wire.ReplyHeader{Kind: request.Kind, ID: request.ID}
	frame := wire.AppendControl(reply.Append(nil), c.pages[0], nil)
	c.pages = c.pages[1:]
	go func() { _ = c.handler.HandleFrame(c, frame) }() // The call times out after an error.
	return err == nil
}

func (*pageConn) Flush()              {}
func (*pageConn) Close()              {}
func (*pageConn) Role() platform.Role { return platform.RoleNode }

// The first page lacks the marks of a sweep that the member frees before the second one.
func TestF80PagesOfOneChunkHaveOneFreedSweep(t *testing.T) {
	for secondSweep, expected := range map[uint64]error{10: nil, 20: wire.StatusNotServing} {
		pages := []wire.TransferReply{{LastName: []byte("a"), FreedSweep: 10}, {FreedSweep: secondSweep}}
		peer := rpc.NewPeer(platform.System{}, &pageConn{pages: pages}, "member0:7400", nil)
		_, err := FetchRecords(rpc.Endpoint{Peer: peer}, wire.TransferRequest{Hashes: allHashes, IncludesVoid: true})
		peer.Close()
		if !errors.Is(err, expected) {
			t.Errorf("FetchRecords with the freed sweeps 10 and %d = %v, expected %v", secondSweep, err, expected)
		}
	}
}
