package coordinator

import (
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// connection is a loop's connection to a member or a relay. It implements rpc.Listener.
type connection struct {
	loop *loop
	peer *rpc.Peer
	// onDisconnect runs in a turn of the loop.
	onDisconnect func()
	// isUnflushed reports that the connection is in loop.unflushed.
	isUnflushed bool
}

func (c *connection) initialize(l *loop, address string, onDisconnect func()) {
	c.loop, c.onDisconnect = l, onDisconnect
	c.peer = rpc.NewPeer(l.config.Runtime, l.config.Network, address, c)
}

// HandleReply implements rpc.Listener.
func (c *connection) HandleReply(frame []byte) { c.loop.postReply(frame) }

// HandleDisconnect implements rpc.Listener.
func (c *connection) HandleDisconnect() { c.loop.post(c.onDisconnect) }

// send queues a frame, which is written at the end of the turn. It returns false if the frame was dropped.
func (c *connection) send(header wire.RequestHeader, body []byte) bool {
	l := c.loop
	if !c.peer.Send(header, body, l.now) {
		l.stats.QueueDropCount++
		return false
	}
	l.stats.FrameCount++
	if !c.isUnflushed {
		c.isUnflushed = true
		l.unflushed = append(l.unflushed, c)
	}
	return true
}

// requestID tells the loop where a reply belongs, whichever connection carried it. From the lowest bit, it is encoded
// as:
//
//	member index (3) | is relayed (1) | queue index (20) | sequence (40)
type requestID struct {
	// sequence identifies a batch of the queue, or is 0 if nothing waits for the reply.
	sequence                uint64
	queueIndex, memberIndex int
	isRelayed               bool
}

// maxSequence is reached after 3 years of 10,000 batches per second. No reply is that late, because a silent
// connection is closed.
const maxSequence = 1<<40 - 1

func (id requestID) encode() uint64 {
	encoded := id.sequence<<24 | uint64(id.queueIndex)<<4 | uint64(id.memberIndex)
	if id.isRelayed {
		encoded |= 1 << 3
	}
	return encoded
}

func decodeRequestID(encoded uint64) requestID {
	return requestID{
		sequence: encoded >> 24, queueIndex: int(encoded >> 4 & (1<<20 - 1)),
		memberIndex: int(encoded & 7), isRelayed: encoded&(1<<3) != 0,
	}
}
