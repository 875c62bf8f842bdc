// Package gateway serves the registers to Redis clients over RESP.
//
// A connection has no goroutine of its own. The dispatcher polls all sockets together and gives a turn to each
// connection that has an event. In a turn, the receiver parses the bytes of one read, the executor turns the commands
// into a batch, the scheduler submits its operations in order per name, and the responder writes the replies that are
// ready. Buffers come from pools, and an idle connection holds none.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/network/handshake"
	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/network/reactor"
	"github.com/korimo/quoreg/internal/platform"
)

// Defaults for the zero fields of Config.
const (
	DefaultTimeout            = 2 * time.Second
	DefaultHandshakeTimeout   = 10 * time.Second
	DefaultMaxConnectionCount = 50_000
	DefaultMaxOutputBytes     = 64 << 20
)

// Config configures a Server. Only Backend is required.
type Config struct {
	Backend Backend
	// Reactor, if not nil, has the sockets and the first loop of Backend. The dispatcher owns it unless it is saturated.
	Reactor *reactor.Reactor
	// ListenTime precedes the first connection of the listener (R24). The default is the time of Serve.
	ListenTime time.Time
	// TLS, if not nil, is required of every connection.
	TLS *tls.Config
	// Users holds the initial users. If it is nil, every client has all rights. See Server.SetUsers.
	Users *acl.Users
	// AdvertisedAddress is the HOST:PORT for cluster-mode clients. The default is the one that a client connected to.
	AdvertisedAddress string
	// SlowLogThreshold is the duration from which SLOWLOG lists a command.
	SlowLogThreshold time.Duration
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
	// Logger should limit the rate of each message, as logging.NewLogger does, because clients cause most records.
	Logger *slog.Logger
}

// Stats is a snapshot of the counters of a Server. All but ConnectionCount and Subscriptions are cumulative.
type Stats struct {
	ConnectionCount            uint64
	AcceptedConnectionCount    uint64
	RefusedConnectionCount     uint64 // RefusedConnectionCount counts the refusals at Config.MaxConnectionCount.
	CommandCount               uint64
	ErrorReplyCount            uint64
	FailedOperationCount       uint64 // FailedOperationCount counts final failures, and no attempt that is repeated.
	ProtocolErrorCount         uint64
	AuthenticationFailureCount uint64 // AuthenticationFailureCount counts wrong passwords and failed TLS handshakes.
	PermissionRefusalCount     uint64 // PermissionRefusalCount counts the commands refused with NOPERM.
	OutputLimitCount           uint64 // OutputLimitCount counts the connections closed at Config.MaxOutputBytes.
	ReadStages, WriteStages    StageLatencies
	Subscriptions              pubsub.Stats
	Users                      map[string]UserStats // Users has the empty name for the connections that have not authenticated.
}

// Server accepts RESP connections.
type Server struct {
	commandState
	config          Config
	listener        *net.TCPListener
	acceptQueue     *acceptQueue
	startTime       time.Time
	budgets         *budgets
	throttledTokens tokenBucket
	accounts        accountTable
	dispatcher      *dispatcher
	hub             *pubsub.Hub
	monitor         *delayed.Monitor
	stopHeartbeat   context.CancelFunc
	backgroundTasks sync.WaitGroup
	acceptTask      sync.WaitGroup
	openSockets     sync.WaitGroup
	handshakes      handshake.Limiter
	refusals        refusalLimiter

	mutex       sync.Mutex
	connections map[*connection]struct{}

	acceptedConnectionCount, refusedConnectionCount, commandCount, errorReplyCount atomic.Uint64
	protocolErrorCount, authenticationFailureCount, outputLimitCount               atomic.Uint64
	readStages, writeStages                                                        stageHistograms
	failedOperationCount                                                           atomic.Uint64
}

// Serve accepts connections on listener in the background until Shutdown.
func Serve(listener *net.TCPListener, config Config) (*Server, error) {
	return serveWithClock(listener, config, platform.System{}, delayed.MaxWriteDelay)
}

// serveWithClock is Serve with the arguments of delayed.NewMonitor.
func serveWithClock(
	listener *net.TCPListener, config Config, clock delayed.Clock, minPauseTime time.Duration,
) (*Server, error) {
	if err := rawsocket.EnableArrivalTimes(listener); err != nil {
		return nil, fmt.Errorf("enable receive timestamps on %v: %w", listener.Addr(), err)
	}
	acceptQueue, err := newAcceptQueue(listener, cmp.Or(config.ListenTime, time.Now()))
	if err != nil {
		return nil, fmt.Errorf("access the socket of %v: %w", listener.Addr(), err)
	}
	dispatcher, err := newDispatcher(acceptQueue, config.Reactor)
	if err != nil {
		return nil, fmt.Errorf("create the poller for client connections: %w", err)
	}
	heartbeatCtx, stopHeartbeat := context.WithCancel(context.Background())
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, DefaultHandshakeTimeout)
	config.MaxConnectionCount = cmp.Or(config.MaxConnectionCount, DefaultMaxConnectionCount)
	config.MaxOutputBytes = cmp.Or(config.MaxOutputBytes, DefaultMaxOutputBytes)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	server := &Server{
		config:          config,
		listener:        listener,
		acceptQueue:     acceptQueue,
		handshakes:      handshake.Limiter{SlotCount: maxConcurrentHandshakes},
		refusals:        refusalLimiter{handshakes: rate.NewLimiter(refusalHandshakeRate, refusalHandshakeRate)},
		startTime:       time.Now(),
		budgets:         newBudgets(config.MaxOutputBytes),
		throttledTokens: tokenBucket{period: config.Timeout, tokenCount: maxThrottledBurstBytes},
		accounts:        accountTable{accounts: make(map[string]*userAccount)},
		monitor:         delayed.NewMonitor(clock, config.Timeout, minPauseTime),
		dispatcher:      dispatcher,
		hub:             pubsub.NewHub(config.Backend),
		stopHeartbeat:   stopHeartbeat,
		connections:     make(map[*connection]struct{}),
	}
	server.configureCommands(&config)
	server.backgroundTasks.Go(dispatcher.runIterations)
	server.backgroundTasks.Go(func() {
		server.monitor.RunHeartbeat(heartbeatCtx, dispatcher.requestPoll, server.handlePause)
	})
	server.acceptTask.Go(server.acceptConnections)
	return server, nil
}

// Shutdown stops accepting connections and reading commands, answers the commands already read, and closes every
// connection. When ctx ends, it discards the remaining replies.
func (s *Server) Shutdown(ctx context.Context) {
	_ = s.listener.Close() // Fails only if the listener is already closed.
	s.acceptQueue.wakeAcceptLoop(0)
	s.acceptTask.Wait()
	connections := s.listConnections()
	for _, connection := range connections {
		connection.stopReceiving()
	}
	stop := context.AfterFunc(ctx, func() {
		for _, connection := range connections {
			connection.abort()
		}
	})
	defer stop()
	s.openSockets.Wait()
	s.stopHeartbeat()
	s.dispatcher.stop()
	s.backgroundTasks.Wait()
	s.hub.Close()
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	return Stats{
		ConnectionCount:            uint64(s.countConnections()),
		AcceptedConnectionCount:    s.acceptedConnectionCount.Load(),
		RefusedConnectionCount:     s.refusedConnectionCount.Load(),
		CommandCount:               s.commandCount.Load(),
		ErrorReplyCount:            s.errorReplyCount.Load(),
		FailedOperationCount:       s.failedOperationCount.Load(),
		ProtocolErrorCount:         s.protocolErrorCount.Load(),
		AuthenticationFailureCount: s.authenticationFailureCount.Load(),
		PermissionRefusalCount:     s.permissionRefusalCount.Load(),
		OutputLimitCount:           s.outputLimitCount.Load(),
		ReadStages:                 s.readStages.takeSnapshot(),
		WriteStages:                s.writeStages.takeSnapshot(),
		Subscriptions:              s.hub.Stats(),
		Users:                      s.accounts.takeSnapshot(),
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

func (s *Server) addConnection(connection *connection) {
	s.openSockets.Add(1)
	s.mutex.Lock()
	s.connections[connection] = struct{}{}
	s.mutex.Unlock()
	if s.config.TLS == nil {
		go connection.start(nil)
		return
	}
	// Under overload, most clients time out while they wait. Without a goroutine or TLS state, they cost little.
	socket := s.handshakes.NewSocket(connection.accepted)
	socket.RequestSlot(func() { go connection.start(socket) })
}

func (s *Server) removeConnection(connection *connection) {
	connection.session.handshakeTimer.Stop()
	s.mutex.Lock()
	delete(s.connections, connection)
	s.mutex.Unlock()
	s.openSockets.Done()
}

// logWarning logs an event of the connection with address.
func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.config.Logger.Warn(message, "address", address.String(), "error", err)
}
