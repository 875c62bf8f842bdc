package node

import (
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/platform"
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
	// MaxMirrorBytes, unless 0, replaces the size of the largest mirror that the limits on memory allow.
	MaxMirrorBytes int64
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
			if current.Metadata.IsCopying {
				return relay.Identity{}
			}
			return relay.Identity{Target: current.Target, Incarnation: current.Metadata.Incarnation}
		},
		GetLogAnnouncement: func() []byte { return n.replica.Store.LogAnnouncement() },
		RunCycle:           func() bool { return n.replica.Store.RunCycle() },
		AfterDisconnect:    func() { n.replica.Store.DisconnectLog() },
	}
	if n.mirror != nil {
		config.Mirror = n.mirror.Address()
	}
	return relay.NewLink(config)
}
