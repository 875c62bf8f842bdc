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
}

// newRelayLink returns the link to the relay. It does nothing until it is run.
func (n *Node) newRelayLink() *relay.Link {
	return relay.NewLink(relay.LinkConfig{
		Runtime: n.config.Runtime, Network: n.config.Relay.Network, Address: n.config.Relay.Address,
		Handler: n, Logger: n.config.Logger,
		GetIdentity: func() relay.Identity {
			current := n.Snapshot()
			return relay.Identity{Target: current.Target, Incarnation: current.Metadata.Incarnation}
		},
	})
}
