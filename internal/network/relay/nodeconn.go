package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/ring"
	"github.com/korimo/quoreg/internal/platform"
)

// urgency says which steps of the cycle wake a node.
type urgency = uint32

const (
	// awaitsCycle wakes it with the next cycle, which follows the current write of the log.
	awaitsCycle urgency = 1 << iota
	// isUrgent also wakes it during that write, so that a slow disk delays no query.
	isUrgent
)

// nodeConn is the relay's end of the connection of one node.
type nodeConn struct {
	conn platform.Conn
	// identity is guarded by Relay.mutex.
	identity Identity
	// socketReplies belongs to the task that reads conn.
	socketReplies replyBatch
	// mirror is nil unless the node has announced one.
	mirror atomic.Pointer[mirror.Reader]
	// silenceStartTime is the time of the first wakeup with a request since the node's last reply, or 0.
	silenceStartTime atomic.Int64
	// channel is set once, with both mutex and cycle.mutex held. Without it, conn carries the frames.
	channel *nodeChannel
	// logNode is guarded by cycle.mutex. It is nil unless the node uses the log.
	logNode LogNode
	// pending is the urgency of what the next wakeup passes to the node, or 0.
	pending atomic.Uint32

	// mutex guards the remaining fields, and the ring of requests.
	mutex  sync.Mutex
	stores storeMerger
	// requestCount is the number of requests since the last wakeup.
	requestCount int
	isClosed     bool
}

// nodeChannel is the relay's end of a linkChannel.
type nodeChannel struct {
	region   platform.Region
	event    platform.Event
	header   *channelHeader
	requests *ring.Writer
	replies  *ring.Reader
	// urgentBytes is the size of unpublished requests above which waiting for the next cycle risks a full ring.
	urgentBytes int
	// started is the last wakeup, and hasBacklog reports that its requests did not fit. cycle.mutex guards both.
	started    wakeup
	hasBacklog bool
}

// openNodeChannel opens the channel at encodedAddress, and queues relayAddress as its first frame.
func openNodeChannel(config *Config, encodedAddress, relayAddress []byte) (*nodeChannel, error) {
	region, event, err := openRegion(config.Memory, config.Events, encodedAddress)
	if err != nil {
		return nil, err
	}
	header, requests, replies := splitChannel(region.Bytes())
	opened := &nodeChannel{
		region: region, event: event, header: header, urgentBytes: len(requests) / 4,
		requests: ring.NewWriter(requests, maxRequestBacklogBytes), replies: ring.NewReader(replies),
	}
	opened.requests.Send(nil, relayAddress)
	return opened, nil
}

// hasFinished reports whether the node has handled its last wakeup.
func (c *nodeChannel) hasFinished() bool { return c.header.finished.Load() == c.started }

// sendFrame queues one frame for the next wakeup, and returns false if it was dropped. The caller holds mutex.
func (n *nodeConn) sendFrame(header, body []byte) bool {
	switch {
	case n.isClosed:
		return false
	case n.channel != nil:
		return n.channel.requests.Send(header, body)
	case n.conn.Send(header, body):
		return true
	}
	n.conn.Flush() // The frames that wait for a step must not cause a drop.
	return n.conn.Send(header, body)
}

// addPending returns the bits of level that are new.
func (n *nodeConn) addPending(level urgency) (added urgency) {
	if n.pending.Load()&level == level {
		return 0
	}
	return level &^ n.pending.Or(level)
}

// publishRequests passes the queued frames to the node, without waking it if it has a channel.
func (n *nodeConn) publishRequests(now time.Duration, counts *directionCounts) (requestCount int) {
	n.mutex.Lock()
	n.pending.Store(0)
	n.sendMergedStore(counts)
	if n.channel != nil {
		n.channel.header.minStoreID.Store(n.stores.recordPublication(now))
		n.channel.requests.Publish()
		n.channel.hasBacklog = n.channel.requests.CountUnpublishedBytes() > 0
	}
	requestCount, n.requestCount = n.requestCount, 0
	n.mutex.Unlock()
	if requestCount > 0 {
		n.silenceStartTime.CompareAndSwap(0, int64(now))
	}
	if n.channel == nil {
		n.conn.Flush()
	}
	return requestCount
}

func (n *nodeConn) isSilent(now time.Duration) bool {
	startTime := time.Duration(n.silenceStartTime.Load())
	return startTime != 0 && now-startTime > maxNodeSilence
}

// setMirror closes the previous mirror. reader may be nil.
func (n *nodeConn) setMirror(reader *mirror.Reader) {
	if previous := n.mirror.Swap(reader); previous != nil {
		previous.Close()
	}
}

// close releases the channel and the node's part of the log. The caller holds cycle.mutex.
func (n *nodeConn) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	if n.channel != nil {
		n.channel.region.Close()
		n.channel.event.Close()
	}
	if n.logNode != nil {
		n.logNode.Close()
	}
}
