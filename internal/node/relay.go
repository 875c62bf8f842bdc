package node

import (
	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// RelayConfig describes the relay of the node's host. The zero value means that there is none.
type RelayConfig struct {
	// Network reaches the relay's listener for nodes at Address.
	Network platform.Network
	Address string
	// Port is the port at which coordinators reach the relay.
	Port int
	// Memory, unless nil, holds the mirror from which the relay answers queries.
	Memory platform.SharedMemory
	// Events, unless nil, lets rings of RingBytes in Memory carry the frames. RingBytes has a default.
	Events    platform.Events
	RingBytes int
}

// newRelayLink returns the link to the relay. It does nothing until it is run.
func (n *Node) newRelayLink() *relay.Link {
	config := relay.LinkConfig{
		Runtime: n.config.Runtime, Network: n.config.Relay.Network, Address: n.config.Relay.Address,
		Memory: n.config.Relay.Memory, Events: n.config.Relay.Events, RingBytes: n.config.Relay.RingBytes,
		Handler: n, Logger: n.config.Logger,
		GetIdentity: func() relay.Identity {
			current := n.Snapshot()
			return relay.Identity{Target: current.Target, Incarnation: current.Metadata.Incarnation}
		},
		HandleSample: n.handleRelaySample,
	}
	if n.mirror != nil {
		config.Mirror = n.mirror.Address()
	}
	return relay.NewLink(config)
}

// handleRelaySample counts the names of a query request that the relay has answered.
func (n *Node) handleRelaySample(body []byte) {
	current := n.Snapshot().Directory
	for query, remaining, isValid := wire.CutQuery(body); isValid && current != nil; {
		n.hotNames.sample([]wire.Query{query}, relay.SampleWeight, current, n.config.Runtime)
		query, remaining, isValid = wire.CutQuery(remaining)
	}
}

// countQueries includes the frames and queries that the relay has answered for the node.
func (n *Node) countQueries() (frameCount, queryCount uint64) {
	if n.mirror != nil {
		frameCount, queryCount = n.mirror.CountAnswers()
	}
	return frameCount + n.queryFrameCount.Load(), queryCount + n.queryCount.Load()
}

// openMirror leaves n.mirror nil if the host has no shared memory. The relay then forwards every query.
func (n *Node) openMirror() {
	if n.config.Relay.Address == "" || n.config.Relay.Memory == nil {
		return
	}
	var err error
	if n.mirror, err = mirror.NewWriter(n.config.Relay.Memory, n.startID); err != nil {
		n.config.Logger.Warn("the relay cannot answer queries for this node", "error", err)
	}
}

func (n *Node) closeMirror() {
	if n.mirror != nil {
		n.mirror.Close()
	}
}
