package relay

import (
	"slices"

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
	switch sender := r.findSender(header.sender); {
	case header.kind == kindIdentity:
		identity, err := parseIdentity(content)
		r.setIdentity(node, identity)
		return err
	case sender == nil: // The sender has disconnected.
	case header.kind == kindClose:
		sender.conn.Close()
	default:
		r.flusher.send(&r.flusher.replies, &sender.output, nil, content)
		node.batchFrameCount++
	}
	return nil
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
