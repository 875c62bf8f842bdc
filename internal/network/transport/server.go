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

	"github.com/korimo/quoreg/internal/platform"
)

const acceptRetryDelay = 50 * time.Millisecond

// Server accepts connections for one handler.
type Server struct {
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	budget     outputBudget
}

// Serve accepts connections in the background until Close. A tlsConfig other than nil must verify client certificates.
func Serve(listener net.Listener, tlsConfig *tls.Config, handler platform.Handler, logger *slog.Logger) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	server := &Server{listener: listener, cancel: cancel}
	var wrapTLS func(net.Conn) *tls.Conn
	if tlsConfig != nil {
		wrapTLS = func(inner net.Conn) *tls.Conn { return tls.Server(inner, tlsConfig) }
	}
	serveConnection := func(connection net.Conn) {
		c := newConn(ctx)
		c.queue.budget = &server.budget
		err := c.establish(connection, wrapTLS)
		if err == nil {
			err = c.exchangeFrames(handler)
		}
		if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, syscall.ECONNRESET) {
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
			default:
				server.goroutines.Go(func() { serveConnection(connection) })
			}
		}
	})
	return server
}

// Close closes the listener and every connection, and waits for their handlers to return.
func (s *Server) Close() {
	_ = s.listener.Close()
	s.cancel()
	s.goroutines.Wait()
}
