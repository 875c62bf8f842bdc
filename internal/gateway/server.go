// Package gateway serves the registers to Redis clients over RESP.
//
// An active connection has two goroutines. The receiver parses the bytes of one read into a batch of commands and submits
// it. The responder applies the results, starts the commands that waited for them, and writes the replies in order.
// Buffers come from pools, and an idle connection holds none.
package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

// Defaults for the zero fields of Config.
const (
	DefaultTimeout            = 2 * time.Second
	DefaultHandshakeTimeout   = 10 * time.Second
	DefaultMaxConnectionCount = 50_000
	DefaultMaxOutputBytes     = 64 << 20
)

const acceptRetryInterval = 50 * time.Millisecond

// Config configures a Server. Only Backend is required.
type Config struct {
	Backend Backend
	// TLS, if not nil, is required of every connection.
	TLS *tls.Config
	// Password, if not empty, must be given to AUTH or HELLO before any other command.
	Password string
	// Timeout limits a command, from the time at which the gateway reads it.
	Timeout time.Duration
	// HandshakeTimeout limits the TLS handshake and authentication together.
	HandshakeTimeout time.Duration
	// MaxConnectionCount is the number of open connections at which new ones are refused.
	MaxConnectionCount int
	// MaxOutputBytes is the size of unread replies above which a connection is closed.
	MaxOutputBytes int
	// Version is the release that INFO reports.
	Version string
	Logger  *slog.Logger
}

// Stats is a snapshot of the counters of a Server. All but ConnectionCount are cumulative.
type Stats struct {
	ConnectionCount            uint64
	AcceptedConnectionCount    uint64
	RefusedConnectionCount     uint64 // Refused at Config.MaxConnectionCount.
	CommandCount               uint64
	ErrorReplyCount            uint64
	ProtocolErrorCount         uint64
	AuthenticationFailureCount uint64 // Wrong passwords and failed TLS handshakes.
	OutputLimitCount           uint64 // Connections closed at Config.MaxOutputBytes.
}

// Server accepts RESP connections.
type Server struct {
	config       Config
	passwordHash [sha256.Size]byte
	listener     *net.TCPListener
	startTime    time.Time
	logLimiter   *rate.Limiter
	outputBudget outputBudget
	acceptTask   sync.WaitGroup
	openSockets  sync.WaitGroup

	mutex       sync.Mutex
	connections map[*connection]struct{}

	acceptedConnectionCount, refusedConnectionCount, commandCount, errorReplyCount atomic.Uint64
	protocolErrorCount, authenticationFailureCount, outputLimitCount               atomic.Uint64
}

// Serve accepts connections on listener in the background until Shutdown.
func Serve(listener *net.TCPListener, config Config) *Server {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, DefaultHandshakeTimeout)
	config.MaxConnectionCount = cmp.Or(config.MaxConnectionCount, DefaultMaxConnectionCount)
	config.MaxOutputBytes = cmp.Or(config.MaxOutputBytes, DefaultMaxOutputBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	server := &Server{
		config:       config,
		passwordHash: sha256.Sum256([]byte(config.Password)),
		listener:     listener,
		startTime:    time.Now(),
		logLimiter:   rate.NewLimiter(1, 10),
		outputBudget: outputBudget{maxConnectionBytes: config.MaxOutputBytes},
		connections:  make(map[*connection]struct{}),
	}
	server.acceptTask.Go(server.acceptConnections)
	return server
}

// Shutdown stops accepting connections and reading commands, answers the commands already read, and closes every
// connection. When ctx ends, it discards the remaining replies.
func (s *Server) Shutdown(ctx context.Context) {
	_ = s.listener.Close() // Fails only if the listener is already closed.
	s.acceptTask.Wait()
	connections := s.listConnections()
	for _, connection := range connections {
		connection.socket.stopReceiving()
	}
	stop := context.AfterFunc(ctx, func() {
		for _, connection := range connections {
			connection.socket.abort()
		}
	})
	defer stop()
	s.openSockets.Wait()
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	return Stats{
		ConnectionCount:            uint64(s.countConnections()),
		AcceptedConnectionCount:    s.acceptedConnectionCount.Load(),
		RefusedConnectionCount:     s.refusedConnectionCount.Load(),
		CommandCount:               s.commandCount.Load(),
		ErrorReplyCount:            s.errorReplyCount.Load(),
		ProtocolErrorCount:         s.protocolErrorCount.Load(),
		AuthenticationFailureCount: s.authenticationFailureCount.Load(),
		OutputLimitCount:           s.outputLimitCount.Load(),
	}
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

func (s *Server) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

func (s *Server) acceptConnections() {
	for {
		conn, err := s.listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process has no free file descriptor.
			s.logWarning("accept failed", s.listener.Addr(), err)
			time.Sleep(acceptRetryInterval)
		case s.countConnections() >= s.config.MaxConnectionCount:
			s.refuseConnection(conn)
		default:
			s.addConnection(conn)
		}
	}
}

func (s *Server) refuseConnection(conn *net.TCPConn) {
	s.refusedConnectionCount.Add(1)
	err := fmt.Errorf("the gateway is at its limit of %d connections", s.config.MaxConnectionCount)
	s.logWarning("connection refused", conn.RemoteAddr(), err)
	if s.config.TLS == nil {
		_, _ = conn.Write(resp.AppendError(nil, "OVERLOADED "+err.Error())) // The send buffer is empty: no blocking.
	}
	_ = conn.Close()
}

func (s *Server) addConnection(conn *net.TCPConn) {
	connection := newConnection(s, conn, s.acceptedConnectionCount.Add(1))
	s.openSockets.Add(1)
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	s.mutex.Unlock()
	go connection.start()
}

func (s *Server) removeConnection(connection *connection) {
	s.mutex.Lock()
	delete(s.connections, connection)
	s.mutex.Unlock()
	s.openSockets.Done()
}

// logWarning is rate-limited, because clients cause these events.
func (s *Server) logWarning(message string, address net.Addr, err error) {
	if s.logLimiter.Allow() {
		s.config.Logger.Warn(message, "address", address.String(), "error", err)
	}
}
