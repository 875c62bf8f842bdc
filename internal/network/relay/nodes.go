package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// nodeConn is the connection of one node.
type nodeConn struct {
	output
	// identity is guarded by Relay.mutex.
	identity Identity
	// batchFrameCount is the number of replies in the current read.
	batchFrameCount int
	// mirror is nil unless the node has announced one.
	mirror atomic.Pointer[mirror.Reader]
	// silenceStartTime is the time of the first request since the node's last reply, or 0.
	silenceStartTime atomic.Int64
}

func (n *nodeConn) recordRequest(runtime platform.Runtime) {
	if n.silenceStartTime.Load() == 0 {
		n.silenceStartTime.Store(int64(runtime.Now()))
	}
}

func (n *nodeConn) isSilent(runtime platform.Runtime) bool {
	startTime := time.Duration(n.silenceStartTime.Load())
	return startTime != 0 && runtime.Now()-startTime > maxNodeSilence
}

// setMirror closes the previous mirror. reader may be nil.
func (n *nodeConn) setMirror(reader *mirror.Reader) {
	if previous := n.mirror.Swap(reader); previous != nil {
		previous.Close()
	}
}

// nodeHandler forwards replies and maintains the routes.
type nodeHandler struct{ *Relay }

func (r nodeHandler) HandleFrame(conn platform.Conn, frame []byte) error {
	header, content, err := parseEnvelope(frame)
	if err != nil {
		return err
	}
	node := r.nodes.get(conn)
	if node == nil {
		node = &nodeConn{output: output{conn: conn}}
		r.nodes.add(conn, node)
	}
	node.silenceStartTime.Store(0)
	switch sender := r.findSender(header.sender); {
	case header.kind == kindIdentity:
		identity, err := parseIdentity(content)
		r.setIdentity(node, identity)
		return err
	case header.kind == kindMirror:
		node.setMirror(r.openMirror(content))
	case sender == nil: // The sender has disconnected.
	case header.kind == kindClose:
		sender.conn.Close()
	default:
		r.flusher.send(&r.flusher.replies, &sender.output, nil, content)
		node.batchFrameCount++
	}
	return nil
}

// openMirror returns nil if the mirror cannot be used. The node then answers all its queries.
func (r nodeHandler) openMirror(encodedAddress []byte) (reader *mirror.Reader) {
	address, err := parseMirrorAddress(encodedAddress)
	if err == nil {
		reader, err = mirror.OpenReader(r.memory, address)
	}
	if err != nil {
		r.logger.Warn("the relay cannot answer queries for a node", "error", err)
	}
	return reader
}

// findSender returns nil if the connection with id has closed.
func (r nodeHandler) findSender(id senderID) *senderConn {
	if senders := *r.sendersByIndex.Load(); int(id.index) < len(senders) {
		if sender := senders[id.index].Load(); sender != nil && sender.id == id {
			return sender
		}
	}
	return nil
}

func (r nodeHandler) HandleBatchEnd(conn platform.Conn) {
	if node := r.nodes.get(conn); node != nil && node.batchFrameCount > 0 {
		r.flusher.requestFlush(&r.flusher.replies, node.batchFrameCount)
		node.batchFrameCount = 0
	}
}

func (r nodeHandler) HandleClose(conn platform.Conn, _ error) {
	if node := r.nodes.remove(conn); node != nil {
		r.setIdentity(node, Identity{})
		node.setMirror(nil)
	}
}

// setIdentity rebuilds the routes. Of the nodes with one target, the one with the highest incarnation gets the route,
// and of those the latest, whose predecessor may have ended without the relay having noticed yet.
func (r nodeHandler) setIdentity(node *nodeConn, identity Identity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	node.identity = identity
	r.announcedNodes = slices.DeleteFunc(r.announcedNodes, func(other *nodeConn) bool { return other == node })
	if identity.Target != (wire.Target{}) {
		r.announcedNodes = append(r.announcedNodes, node)
	}
	routes := make(map[wire.Target]*nodeConn, len(r.announcedNodes))
	for _, candidate := range r.announcedNodes {
		current := routes[candidate.identity.Target]
		if current == nil || !candidate.identity.Incarnation.Less(current.identity.Incarnation) {
			routes[candidate.identity.Target] = candidate
		}
	}
	r.routes.Store(&routes)
}
