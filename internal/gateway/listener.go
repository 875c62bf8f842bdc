package gateway

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

func (s *Server) acceptConnections() {
	for {
		arrival := s.acceptQueue.waitForConnection(&s.pauses)
		conn, err := s.listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // For example, the process has no free file descriptor.
			s.logWarning("accept failed", s.listener.Addr(), err)
			time.Sleep(retryInterval)
		case s.countConnections() >= s.config.MaxConnectionCount:
			s.refuseConnection(conn)
		default:
			s.addConnection(newConnection(s, conn, s.acceptedConnectionCount.Add(1), arrival))
		}
	}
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

func (s *Server) refuseConnection(conn *net.TCPConn) {
	s.refusedConnectionCount.Add(1)
	err := fmt.Errorf("the gateway is at its limit of %d connections", s.config.MaxConnectionCount)
	s.logWarning("connection refused", conn.RemoteAddr(), err)
	if s.config.TLS == nil {
		_, _ = conn.Write(resp.AppendError(nil, "OVERLOADED "+err.Error())) // The send buffer is empty: no blocking.
	}
	_ = conn.Close()
}
