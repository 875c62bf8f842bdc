package network

import (
	"errors"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const (
	// A dial is retransmitted as on Linux, and times out as in package transport.
	dialRetransmissionInterval = time.Second
	maxDialAttemptCount        = 3
)

var errDialTimeout = errors.New("dial timed out")

// Host is a process with a network address. It implements platform.Runtime and platform.Network.
type Host struct {
	*scheduler.Process
	Address string

	network *Network
	role    platform.Role
	handler platform.Handler
	conns   []*conn
	// aliases are the results of JoinNetwork.
	aliases []*Host
}

// NewHost starts a process that authenticates with role.
func (n *Network) NewHost(address string, role platform.Role) *Host {
	return &Host{Process: n.scheduler.NewProcess(), Address: address, network: n, role: role}
}

// JoinNetwork returns the same process, with the same address, on another network.
func (h *Host) JoinNetwork(other *Network) *Host {
	alias := &Host{Process: h.Process, Address: h.Address, network: other, role: h.role}
	h.aliases = append(h.aliases, alias)
	return alias
}

// Listen accepts connections for handler.
func (h *Host) Listen(handler platform.Handler) {
	h.handler, h.network.listeners[h.Address] = handler, h
}

// Dial implements platform.Network.
func (h *Host) Dial(address string, handler platform.Handler) platform.Conn {
	dialed := &conn{network: h.network, address: h.Address, isClosed: h.IsTerminated()}
	dialed.remote = &conn{network: h.network, address: address, remote: dialed, isAccepted: true}
	if dialed.isClosed {
		return dialed
	}
	h.attach(dialed, handler)
	dialed.attemptDial(0)
	return dialed
}

func (c *conn) attemptDial(attemptIndex int) {
	switch {
	case c.isEstablished || c.isClosed:
	case attemptIndex == maxDialAttemptCount:
		c.abort(errDialTimeout)
	default:
		c.transmit((*conn).receiveDial, nil)
		c.network.scheduler.Schedule(dialRetransmissionInterval, func() { c.attemptDial(attemptIndex + 1) })
	}
}

func (h *Host) attach(opened *conn, handler platform.Handler) {
	opened.host, opened.handler = h, handler
	h.conns = append(h.conns, opened)
}

// ListRemoteAddresses returns the other end of each open connection, also of those that are not yet established.
func (h *Host) ListRemoteAddresses() (addresses []string) {
	for _, open := range h.conns {
		addresses = append(addresses, open.remote.address)
	}
	return addresses
}

// Crash terminates the process. The other ends of its connections are reset, unless the address is silent.
func (h *Host) Crash() {
	h.Terminate()
	if h.network.listeners[h.Address] == h {
		delete(h.network.listeners, h.Address)
	}
	for _, open := range slices.Clone(h.conns) {
		open.Close()
	}
	for _, alias := range h.aliases {
		alias.Crash()
	}
}
