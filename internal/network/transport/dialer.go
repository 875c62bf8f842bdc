package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/network/reactor"
	"github.com/korimo/quoreg/internal/platform"
)

// dialTimeout bounds the TCP handshake with one address. Callers that need an earlier retry close the connection.
const dialTimeout = 30 * time.Second

// Dialer is the platform.Network of a real process. It resolves host names on every dial.
type Dialer struct {
	// TLS enables mutual TLS. The server's certificate must have the role node.
	TLS *tls.Config
	// Reactor, if set, reads the connections in place of a goroutine for each.
	Reactor *reactor.Reactor
}

// Dial implements platform.Network.
func (d Dialer) Dial(address string, handler platform.Handler) platform.Conn {
	c := newConn(context.Background())
	c.isDialed = true
	go func() { c.finish(handler, d.explainError(d.run(c, address, handler))) }()
	return c
}

func (d Dialer) run(c *conn, address string, handler platform.Handler) error {
	connection, err := systemDialer.dial(c.lifetime, address)
	if err != nil {
		return err
	}
	// Closing must discard unsent data. Otherwise each connection to a paused node that times out leaves megabytes in
	// the kernel, all of which that node reads when it resumes.
	if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
		return errors.Join(err, connection.Close())
	}
	if d.Reactor != nil {
		connection, err = d.Reactor.Adopt(connection.(*net.TCPConn))
		if err != nil {
			return err
		}
	}
	var wrapTLS func(net.Conn) *tls.Conn
	if d.TLS != nil {
		config := d.TLS.Clone()
		config.DynamicRecordSizingDisabled = true
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		wrapTLS = func(inner net.Conn) *tls.Conn { return tls.Client(inner, config) }
	}
	if err := c.establish(connection, wrapTLS); err != nil {
		return err
	}
	if d.TLS != nil && c.role != platform.RoleNode {
		return fmt.Errorf("server certificate has role %v, expected %v", c.role, platform.RoleNode)
	}
	return c.exchangeFrames(handler)
}

func (d Dialer) explainError(err error) error {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return platform.ErrConnectionRefused
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		mismatch := "requires TLS"
		if d.TLS != nil {
			mismatch = "has no or other TLS settings"
		}
		return fmt.Errorf("connection closed by a process that stopped, is not a node, or %s: %w", mismatch, err)
	}
	return err
}
