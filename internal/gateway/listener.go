package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

func (s *Server) acceptConnections() {
	for {
		connected := s.acceptQueue.waitForConnection(s.monitor)
		conn, err := s.listener.AcceptTCP()
		switch maxConnectionCount := s.computeConnectionLimit(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process has no free file descriptor.
			s.logWarning("accept failed", s.listener.Addr(), err)
			time.Sleep(retryInterval)
		case s.countConnections() >= maxConnectionCount:
			s.refuseConnection(conn, maxConnectionCount)
		default:
			s.addConnection(newConnection(s, conn, s.acceptedConnectionCount.Add(1), connected))
		}
	}
}

// computeConnectionLimit lowers Config.MaxConnectionCount so that clients cannot take the descriptors for the nodes.
// The limit of the process can change while it runs. The test of transport.ReserveDescriptors would not do, because
// rawsocket.Detach gives each connection another descriptor.
func (s *Server) computeConnectionLimit() int {
	clientCount, _ := divideDescriptors()
	return min(s.config.MaxConnectionCount, clientCount)
}

// divideDescriptors returns the numbers of descriptors for accepted clients and for everything else.
func divideDescriptors() (clientCount, reservedCount int) {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	reservedCount = min(descriptorCount/2, maxReservedDescriptorCount)
	return descriptorCount - reservedCount, reservedCount
}

// handlePause makes the accept loop and every connection look for input at once. What they find was delayed by the
// pause, and what arrives afterwards was not.
func (s *Server) handlePause() {
	s.acceptQueue.wakeAcceptLoop(0)
	for _, connection := range s.listConnections() {
		connection.notifier.notify(eventProgress)
	}
	// A blocked log must not stop the heartbeat, whose absence would count as another pause.
	go s.config.Logger.Warn("the process was paused; the writes without a timestamp that this delayed fail",
		"min_duration", delayed.MaxWriteDelay)
}

func (s *Server) refuseConnection(conn *net.TCPConn, maxConnectionCount int) {
	s.refusedConnectionCount.Add(1)
	err := fmt.Errorf("the gateway is at its limit of %d connections", maxConnectionCount)
	if maxConnectionCount < s.config.MaxConnectionCount {
		err = fmt.Errorf("%w, which follows from its limit of open files (ulimit -n)", err)
	}
	s.logWarning("connection refused", conn.RemoteAddr(), err)
	reply := resp.AppendError(nil, "OVERLOADED "+err.Error())
	if !s.refusals.tryAcquire(s.config.TLS != nil) {
		if s.config.TLS == nil {
			_, _ = conn.Write(reply) // The send buffer is empty, so this does not block.
		}
		_ = conn.Close()
		return
	}
	s.openSockets.Go(func() {
		defer s.refusals.release()
		var writer halfCloser = conn
		if s.config.TLS != nil {
			writer = tls.Server(conn, s.config.TLS)
		}
		sendRefusal(writer, reply)
		closeAfterLinger(conn)
	})
}

// refusalLimiter bounds the descriptors and TLS handshakes that are spent on telling clients of the connection limit.
type refusalLimiter struct {
	activeCount atomic.Int64
	handshakes  *rate.Limiter
}

// tryAcquire is called only by the accept loop.
func (l *refusalLimiter) tryAcquire(needsHandshake bool) bool {
	_, reservedCount := divideDescriptors()
	if int(l.activeCount.Load()) >= reservedCount/refusalDescriptorFraction ||
		(needsHandshake && !l.handshakes.Allow()) {
		return false
	}
	l.activeCount.Add(1)
	return true
}

func (l *refusalLimiter) release() { l.activeCount.Add(-1) }
