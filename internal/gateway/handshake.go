package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/handshake"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// maxConcurrentHandshakes is about 10 ms of key exchanges and signatures, which other goroutines may wait behind.
const maxConcurrentHandshakes = 32

// start runs the TLS handshake, which blocks, and passes the connection to the dispatcher. limited is nil without TLS.
func (c *connection) start(limited *handshake.Socket) {
	err := c.runHandshake(limited)
	if err != nil {
		// A client that closes before the gateway's first message, as a health check does, has failed no check.
		if limited == nil || limited.HasWritten() || !isDisconnection(err) {
			c.server.authenticationFailureCount.Add(1)
			c.server.logWarning("TLS handshake failed", c.session.remoteAddress, err)
		}
		c.closeAccepted()
		return
	}
	c.socket.descriptor, err = rawsocket.Detach(c.accepted)
	if err != nil {
		if !errors.Is(err, net.ErrClosed) {
			c.server.logWarning("accept failed", c.session.remoteAddress, err)
		}
		c.closeAccepted()
		return
	}
	c.socket.stream.SetDescriptor(uintptr(c.socket.descriptor))
	c.socket.stream.RecordArrivalTimes()
	if c.session.isAuthenticated {
		c.session.handshakeTimer.Stop()
	}
	c.server.dispatcher.addConnection(c)
}

func isDisconnection(err error) bool {
	return errors.Is(err, handshake.ErrAbandoned) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}

func (c *connection) runHandshake(limited *handshake.Socket) error {
	if limited == nil {
		return c.session.startSession(tls.ConnectionState{})
	}
	defer limited.ReleaseSlot()
	if limited.IsClosed() {
		_ = c.accepted.Close() // This saves the separate FIN of closeAccepted, which nobody would read.
		return handshake.ErrAbandoned
	}
	var secured *tls.Conn
	state, err := c.socket.stream.Handshake(context.Background(), func(inner net.Conn) *tls.Conn {
		limited.Conn = inner
		secured = tls.Server(limited, c.server.config.TLS)
		return secured
	})
	if headerErr, isHeader := errors.AsType[tls.RecordHeaderError](err); isHeader && headerErr.Conn != nil {
		sendRefusal(c.accepted, resp.AppendError(nil, "ERR this gateway requires TLS; use rediss:// or --tls"))
	}
	if err != nil {
		return err
	}
	if err = c.session.startSession(state); err != nil {
		sendRefusal(secured, resp.AppendError(nil, "WRONGPASS "+err.Error()))
	}
	return err
}

// handshakeSocket records that the process runs at each step of a TLS handshake. Thousands of simultaneous handshakes
// can keep the heartbeat from running, which is not a pause.
type handshakeSocket struct {
	net.Conn
	monitor *delayed.Monitor
}

func (s handshakeSocket) Read(buffer []byte) (int, error) {
	defer s.monitor.ObserveTime()
	return s.Conn.Read(buffer)
}

// halfCloser is a TCP or TLS connection.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

// sendRefusal sends the only reply of a connection, which the client takes for that to its first command.
func sendRefusal(conn halfCloser, reply []byte) {
	_ = conn.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := conn.Write(reply); err == nil {
		_ = conn.CloseWrite() // An error means that the client is gone.
	}
}

// closeAfterLinger discards input before it closes conn, so that no reset destroys a last reply or a TLS alert.
func closeAfterLinger(conn *net.TCPConn) {
	// An error in these steps means that the client is gone, and only ends the wait early.
	_ = conn.CloseWrite()
	_ = conn.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, conn)
	_ = conn.Close()
}

// closeAccepted closes a connection that the dispatcher has not received.
func (c *connection) closeAccepted() {
	closeAfterLinger(c.accepted)
	c.server.removeConnection(c)
}
