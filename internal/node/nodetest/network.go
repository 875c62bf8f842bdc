// Package nodetest runs nodes inside a test process, under addresses that are the same in every run.
package nodetest

import (
	"cmp"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// unboundAddress gives a listener an ephemeral port, and refuses every connection.
const unboundAddress = "127.0.0.1:0"

// Network is a platform.Network that maps the fictitious address of each running node to a loopback listener.
type Network struct {
	mutex           sync.Mutex
	listenAddresses map[string]string
}

// NewNetwork returns a Network without nodes.
func NewNetwork() *Network { return &Network{listenAddresses: make(map[string]string)} }

// Dial implements platform.Network.
func (n *Network) Dial(address string, handler platform.Handler) platform.Conn {
	return transport.Dialer{}.Dial(n.GetListenAddress(address), handler)
}

// StartNode serves a node at config.Address until stop is called or t ends. config.Network defaults to n.
func (n *Network) StartNode(t testing.TB, config node.Config) (stop func()) {
	t.Helper()
	config.Runtime, config.Network = platform.System{}, cmp.Or(config.Network, platform.Network(n))
	opened, err := node.Start(config)
	testkit.RequireNoError(t, err)
	listener, err := net.Listen("tcp", unboundAddress)
	testkit.RequireNoError(t, err)
	server := transport.Serve(listener, nil, opened, slog.New(slog.DiscardHandler))
	n.SetListenAddress(config.Address, listener.Addr().String())
	stop = sync.OnceFunc(func() {
		n.SetListenAddress(config.Address, "")
		server.Close()
		opened.Close()
	})
	t.Cleanup(stop)
	return stop
}

// GetListenAddress returns the loopback address to which connections to address go.
func (n *Network) GetListenAddress(address string) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return cmp.Or(n.listenAddresses[address], unboundAddress)
}

// SetListenAddress sends connections to address to listenAddress, or refuses them if that is empty.
func (n *Network) SetListenAddress(address, listenAddress string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.listenAddresses[address] = listenAddress
}
