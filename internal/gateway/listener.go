package gateway

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

func (s *Server) acceptConnections() {
	// No connection in the accept queue arrived before the end of the first settledPauseCount pauses (R24).
	var settledPauseCount uint64
	for {
		if _, pauseCount := s.pauses.observeTime(); pauseCount != settledPauseCount && s.isAcceptQueueEmpty() {
			settledPauseCount = pauseCount
		}
		conn, err := s.listener.AcceptTCP()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case errors.Is(err, os.ErrDeadlineExceeded): // handlePause has set the deadline.
			_ = s.listener.SetDeadline(time.Time{})
		case err != nil: // For example, the process has no free file descriptor.
			s.logWarning("accept failed", s.listener.Addr(), err)
			time.Sleep(retryInterval)
		case s.countConnections() >= s.config.MaxConnectionCount:
			s.refuseConnection(conn)
		default:
			s.addConnection(newConnection(s, conn, s.acceptedConnectionCount.Add(1), settledPauseCount))
		}
	}
}

func (s *Server) isAcceptQueueEmpty() (isEmpty bool) {
	// Both calls fail only for a closed listener, which the next accept reports.
	if raw, err := s.listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { isEmpty = !hasPollEvent(int(descriptor), unix.POLLIN) })
	}
	return isEmpty
}

// handlePause makes the accept loop and every connection look for input at once. What they find was delayed by the
// pause, and what arrives afterwards was not.
func (s *Server) handlePause() {
	_ = s.listener.SetDeadline(time.Now()) // It fails only for a closed listener.
	for _, connection := range s.listConnections() {
		connection.notify(eventProgress)
	}
	// A blocked log must not stop the heartbeat, whose absence would count as another pause.
	go s.config.Logger.Warn("the process was paused; the SET and DEL commands that this delayed fail",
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
