package transport

import (
	"context"
	"net"

	"github.com/korimo/quoreg/internal/platform"
)

// Connect is platform.Network.Dial without TLS, on the socket that open returns. That must implement syscall.Conn.
func Connect(open func() (net.Conn, error), handler platform.Handler) platform.Conn {
	c := newConn(context.Background())
	go func() {
		connection, err := open()
		if err == nil {
			err = c.establish(connection, nil)
		}
		if err == nil {
			err = c.exchangeFrames(handler)
		}
		c.finish(handler, err)
	}()
	return c
}
