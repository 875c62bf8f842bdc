package coordinator

import (
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// connection is a loop's connection to a member or a relay. It implements rpc.Listener.
type connection struct {
	*loopContext
	peer *rpc.Peer
	// onDisconnect runs in an iteration of the loop.
	onDisconnect func()
	// isUnflushed reports that the connection is in outbox.unflushed.
	isUnflushed bool
}

func (c *connection) initialize(context *loopContext, address string, onDisconnect func()) {
	c.loopContext, c.onDisconnect = context, onDisconnect
	c.peer = rpc.NewPeer(c.config.Runtime, c.config.Network, address, c)
}

// HandleReply implements rpc.Listener.
func (c *connection) HandleReply(frame []byte) { c.inbox.postReply(frame) }

// HandleDisconnect implements rpc.Listener.
func (c *connection) HandleDisconnect() { c.inbox.postEvent(c.onDisconnect) }

// send queues a frame, which is written at the end of the iteration. It returns false if the frame was dropped.
func (c *connection) send(header wire.RequestHeader, body []byte) bool {
	if !c.peer.Send(header, body, c.now) {
		c.stats.QueueDropCount++
		return false
	}
	c.stats.FrameCount++
	c.outbox.addConnection(c)
	return true
}

// outbox holds the connections of a loop that have queued frames, so that each is written once per flush.
type outbox struct {
	unflushed []*connection
}

func (o *outbox) addConnection(added *connection) {
	if !added.isUnflushed {
		added.isUnflushed = true
		o.unflushed = append(o.unflushed, added)
	}
}

func (o *outbox) flushConnections() {
	for _, flushed := range o.unflushed {
		flushed.isUnflushed = false
		flushed.peer.Flush()
	}
	o.unflushed = o.unflushed[:0]
}

// requestID tells the loop where a reply belongs, whichever connection carried it. From the lowest bit, it is encoded
// as:
//
//	member index (3) | is relayed (1) | is barrier (1) | queue index (19) | sequence (40)
type requestID struct {
	// sequence identifies a batch of the queue or a barrier, or is 0 if nothing waits for the reply.
	sequence                uint64
	queueIndex, memberIndex int
	isRelayed, isBarrier    bool
}

// maxSequence is reached after 3 years of 10,000 batches per second. No reply is that late, because a silent
// connection is closed.
const maxSequence = 1<<40 - 1

func (id requestID) encode() uint64 {
	encoded := id.sequence<<24 | uint64(id.queueIndex)<<5 | uint64(id.memberIndex)
	if id.isRelayed {
		encoded |= 1 << 3
	}
	if id.isBarrier {
		encoded |= 1 << 4
	}
	return encoded
}

func decodeRequestID(encoded uint64) requestID {
	return requestID{
		sequence: encoded >> 24, queueIndex: int(encoded >> 5 & (1<<19 - 1)),
		memberIndex: int(encoded & 7), isRelayed: encoded&(1<<3) != 0, isBarrier: encoded&(1<<4) != 0,
	}
}
