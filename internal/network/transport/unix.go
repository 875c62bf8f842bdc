package transport

import (
	"context"
	"net"

	"github.com/korimo/quoreg/internal/platform"
)

// UnixDialer is a platform.Network whose addresses are the paths of Unix sockets. It uses no TLS.
type UnixDialer struct{}

// Dial implements platform.Network.
func (d UnixDialer) Dial(path string, handler platform.Handler) platform.Conn {
	c := newConn(context.Background())
	go func() { c.finish(handler, d.run(c, path, handler)) }()
	return c
}

func (UnixDialer) run(c *conn, path string, handler platform.Handler) error {
	connection, err := new(net.Dialer).DialContext(c.lifetime, "unix", path)
	if err != nil {
		return err
	}
	if err := c.establish(connection, nil); err != nil {
		return err
	}
	return c.exchangeFrames(handler)
}
