package gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/namecount"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/gateway/slowlog"
	"github.com/korimo/quoreg/internal/network/handshake"
	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
)

// Server accepts RESP connections.
type Server struct {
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

	users       atomic.Pointer[acl.Users]
	nameCounter *namecount.Counter
	slowLog     slowlog.Log

	mutex       sync.Mutex
	connections map[*connection]struct{}

	counters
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
	config.setDefaults()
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
		nameCounter:     namecount.NewCounter(config.Backend, config.Timeout),
		stopHeartbeat:   stopHeartbeat,
		connections:     make(map[*connection]struct{}),
	}
	server.users.Store(cmp.Or(config.Users, acl.NewOpenUsers()))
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
