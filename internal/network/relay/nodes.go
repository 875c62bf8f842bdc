package relay

import (
	"slices"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// nodeHandler receives what nodes write to their sockets, and maintains the routes.
type nodeHandler struct{ *Relay }

func (r nodeHandler) HandleFrame(conn platform.Conn, frame []byte) error {
	header, content, err := parseEnvelope(frame)
	if err != nil {
		return err
	}
	node := r.nodes.get(conn)
	if node == nil {
		node = &nodeConn{conn: conn, socketReplies: replyBatch{Relay: r.Relay}}
		r.nodes.add(conn, node)
		r.cycle.changeNodes(func() { r.cycle.nodes = append(r.cycle.nodes, node) })
	}
	switch header.kind {
	case kindIdentity:
		identity, err := parseIdentity(content)
		r.setIdentity(node, identity)
		return err
	case kindMirror:
		node.setMirror(r.openMirror(content))
	case kindChannel:
		r.openChannel(node, content)
	case kindLog:
		r.addToLog(node, content)
	default:
		return node.socketReplies.addFrame(node, frame)
	}
	return nil
}

// openChannel leaves the frames to the socket if the node's rings cannot be used.
func (r nodeHandler) openChannel(node *nodeConn, encodedAddress []byte) {
	if r.cycle.address == nil || node.channel != nil {
		return
	}
	channel, err := openNodeChannel(&r.config, encodedAddress, r.cycle.address)
	if err != nil {
		r.config.Logger.Warn("the relay cannot reach a node through shared memory", "error", err)
		return
	}
	r.cycle.changeNodes(func() {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		node.channel = channel
	})
	r.cycle.addPending(node.addPending(awaitsCycle))
}

// addToLog leaves the node's commits to the node if the log cannot take them.
func (r nodeHandler) addToLog(node *nodeConn, announcement []byte) {
	if r.config.Log == nil || node.channel == nil || node.logNode != nil {
		return
	}
	logNode, err := r.config.Log.AddNode(announcement)
	if err != nil {
		r.config.Logger.Warn("a node cannot use the host log", "error", err)
		return
	}
	r.cycle.changeNodes(func() { node.logNode = logNode })
	r.cycle.addPending(node.addPending(awaitsCycle))
}

// openMirror returns nil if the mirror cannot be used. The node then answers all its queries.
func (r nodeHandler) openMirror(encodedAddress []byte) (reader *mirror.Reader) {
	address, err := parseMirrorAddress(encodedAddress)
	if err == nil {
		reader, err = r.mirrors.OpenReader(address)
	}
	if err != nil {
		r.config.Logger.Warn("the relay cannot answer queries for a node", "error", err)
	}
	return reader
}

func (r nodeHandler) HandleBatchEnd(conn platform.Conn) {
	if node := r.nodes.get(conn); node != nil {
		node.socketReplies.flush()
	}
}

func (r nodeHandler) HandleClose(conn platform.Conn, _ error) {
	if node := r.nodes.remove(conn); node != nil {
		r.setIdentity(node, Identity{})
		node.setMirror(nil)
		node.socketReplies.flush()
		r.cycle.changeNodes(func() {
			r.cycle.nodes = slices.DeleteFunc(r.cycle.nodes, func(other *nodeConn) bool { return other == node })
			node.close()
		})
	}
}

// setIdentity rebuilds the routes.
func (r nodeHandler) setIdentity(node *nodeConn, identity Identity) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	node.identity = identity
	r.announcedNodes = slices.DeleteFunc(r.announcedNodes, func(other *nodeConn) bool { return other == node })
	if identity.Target != (wire.Target{}) {
		r.announcedNodes = append(r.announcedNodes, node)
	}
	r.routes.Store(newRouteTable(r.announcedNodes))
}
