package coordinator

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// connection is a loop's connection to a member or a relay.
type connection struct {
	*loopContext
	peer *rpc.Peer
	// isUnflushed reports that the connection is in outbox.unflushed.
	isUnflushed bool
	// isStalled is the last result of rpc.Peer.IsStalled, which is not called again before stallCheckTime.
	isStalled      bool
	stallCheckTime time.Duration
}

// replySource passes the events of one connection to the inbox. It implements rpc.Listener.
type replySource struct {
	inbox *inbox
	// relay is the other end of the connection. If it is nil, member is.
	relay  *relayConnection
	member memberID
}

// HandleReply implements rpc.Listener.
func (s *replySource) HandleReply(frame []byte) { s.inbox.postReply(s, frame) }

// HandleDisconnect implements rpc.Listener.
func (s *replySource) HandleDisconnect() { s.inbox.postReply(s, nil) }

func newConnection(context *loopContext, address string, source replySource) connection {
	source.inbox = context.inbox
	peer := rpc.NewPeer(context.config.Runtime, context.config.Network, address, &source)
	return connection{loopContext: context, peer: peer}
}

// send queues a frame, which is written at the end of the iteration. It returns false if the frame was dropped.
func (c *connection) send(header wire.RequestHeader, body []byte) bool {
	return c.sendWithTable(header, nil, body)
}

// sendWithTable is send for a body that consists of table and bodies.
func (c *connection) sendWithTable(header wire.RequestHeader, table, bodies []byte) bool {
	if !c.peer.SendWithTable(header, table, bodies, c.now) {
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
	// bypassCount is the number of those that only bypass a silent relay.
	bypassCount int
}

func (o *outbox) addConnection(added *connection) {
	if !added.isUnflushed {
		added.isUnflushed = true
		o.unflushed = append(o.unflushed, added)
	}
}

var asyncCount, _ = strconv.Atoi(os.Getenv("QX_ASYNC"))

func (o *outbox) flushConnections() {
	if asyncCount > 0 && len(o.unflushed) > 32 {
		for part := range slices.Chunk(o.unflushed, len(o.unflushed)/asyncCount+1) {
			peers := make([]*rpc.Peer, len(part))
			for index, flushed := range part {
				flushed.isUnflushed, peers[index] = false, flushed.peer
			}
			go func() {
				for _, peer := range peers {
					peer.Flush()
				}
			}()
		}
		o.unflushed = o.unflushed[:0]
	}
	for _, flushed := range o.unflushed {
		flushed.isUnflushed = false
		flushed.peer.Flush()
	}
	o.unflushed, o.bypassCount = o.unflushed[:0], 0
}
