package gateway

import (
	"errors"
	"fmt"
	"math"
	"net"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

func (s *Server) acceptConnections() {
	for {
		arrival := s.acceptQueue.waitForConnection(&s.pauses)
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
			s.addConnection(newConnection(s, conn, s.acceptedConnectionCount.Add(1), arrival))
		}
	}
}

// computeConnectionLimit lowers Config.MaxConnectionCount so that clients cannot take the descriptors for the nodes.
// The limit of the process can change while it runs. The test of transport.ReserveDescriptors would not do, because
// rawsocket.Detach gives each connection another descriptor.
func (s *Server) computeConnectionLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	return min(s.config.MaxConnectionCount, descriptorCount-min(descriptorCount/2, maxReservedDescriptorCount))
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
		"min_duration", maxWriteDelay)
}

func (s *Server) refuseConnection(conn *net.TCPConn, maxConnectionCount int) {
	s.refusedConnectionCount.Add(1)
	err := fmt.Errorf("the gateway is at its limit of %d connections", maxConnectionCount)
	if maxConnectionCount < s.config.MaxConnectionCount {
		err = fmt.Errorf("%w, which follows from its limit of open files (ulimit -n)", err)
	}
	s.logWarning("connection refused", conn.RemoteAddr(), err)
	if s.config.TLS == nil {
		_, _ = conn.Write(resp.AppendError(nil, "OVERLOADED "+err.Error())) // The send buffer is empty: no blocking.
	}
	_ = conn.Close()
}
