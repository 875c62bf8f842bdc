package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/network/handshake"
	"github.com/korimo/quoreg/internal/platform"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// handshakeSlotCount is about 4 ms of computation, behind which each request may wait. A client needs five round
	// trips to connect, and a node may have only a fraction of a core.
	handshakeSlotCount = 4
)

// Server accepts connections for one handler.
type Server struct {
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	budget     outputBudget
	handshakes handshake.Limiter
}

// Serve accepts connections in the background until Close. A tlsConfig other than nil must verify client certificates.
func Serve(listener net.Listener, tlsConfig *tls.Config, handler platform.Handler, logger *slog.Logger) *Server {
	shortenAcceptedRetransmissions(listener)
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{listener: listener, cancel: cancel, handshakes: handshake.Limiter{SlotCount: handshakeSlotCount}}
	serveConnection := func(connection net.Conn, socket *handshake.Socket) {
		c := newConn(ctx)
		c.queue.budget = &server.budget
		err := establishAccepted(c, connection, socket, tlsConfig)
		if err == nil {
			c.stream.RecordArrivalTimes()
			err = c.exchangeFrames(handler)
		}
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, syscall.ECONNRESET) &&
			!errors.Is(err, handshake.ErrAbandoned) {
			logger.Warn("connection failed", "remote_address", connection.RemoteAddr().String(), "error", err)
		}
		c.finish(handler, err)
	}
	server.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil:
				logger.Warn("accept failed", "error", err)
				time.Sleep(acceptRetryDelay)
			case tlsConfig != nil:
				server.admitHandshake(connection, serveConnection)
			default:
				server.goroutines.Go(func() { serveConnection(connection, nil) })
			}
		}
	})
	return server
}

// establishAccepted is conn.establish with a TLS handshake on socket, unless that is nil.
func establishAccepted(c *conn, connection net.Conn, socket *handshake.Socket, tlsConfig *tls.Config) error {
	if socket == nil {
		return c.establish(connection, nil)
	}
	defer socket.ReleaseSlot()
	return c.establish(connection, func(inner net.Conn) *tls.Conn {
		socket.Conn = inner
		return tls.Server(socket, tlsConfig)
	})
}

// admitHandshake runs serve on a new goroutine once the TLS handshake of connection is admitted. A connection that
// waits costs no goroutine, and one whose client has given up no state of TLS.
func (s *Server) admitHandshake(connection net.Conn, serve func(net.Conn, *handshake.Socket)) {
	accepted, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		_ = connection.Close()
		return
	}
	socket := s.handshakes.NewSocket(accepted)
	socket.RequestSlot(func() {
		s.goroutines.Go(func() {
			if socket.IsClosed() {
				_ = connection.Close()
				socket.ReleaseSlot()
				return
			}
			serve(connection, socket)
		})
	})
}

// Close closes the listener and every connection, and waits for their handlers to return.
func (s *Server) Close() {
	_ = s.listener.Close()
	s.cancel()
	s.goroutines.Wait()
}
