package coordinator

import (
	"slices"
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
	// deferralEndTime is the time at which the queued frames are written if no other is, or 0.
	deferralEndTime time.Duration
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
	if c.outbox.isDeferring {
		c.outbox.deferConnection(c)
	} else {
		c.outbox.addConnection(c)
	}
	return true
}

// outbox holds the connections of a loop that have queued frames, so that each is written once per flush.
type outbox struct {
	unflushed []*connection
	// bypassCount is the number of those that only bypass a silent relay.
	bypassCount int
	isDeferring bool
	deferred    []*connection
}

func (o *outbox) deferConnection(added *connection) {
	if added.deferralEndTime == 0 {
		// The random part spreads the writes over the flushes.
		added.deferralEndTime = added.now + added.deferralDuration*time.Duration(2+added.config.Runtime.Random()%5)/4
		o.deferred = append(o.deferred, added)
	}
}

// addDeferred adds the deferred connections that are due at dueTime, and returns the time at which the next one is.
func (o *outbox) addDeferred(dueTime time.Duration) (nextTime time.Duration) {
	nextTime = never
	o.deferred = slices.DeleteFunc(o.deferred, func(deferred *connection) bool {
		if deferred.deferralEndTime > dueTime {
			nextTime = min(nextTime, deferred.deferralEndTime)
			return false
		}
		deferred.deferralEndTime = 0
		o.addConnection(deferred)
		return true
	})
	return nextTime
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
	o.unflushed, o.bypassCount = o.unflushed[:0], 0
}
