// Package handshake admits the TLS handshakes of a server, so that a burst of them cannot starve its other work.
package handshake

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// ErrAbandoned is the error of a read from a Socket whose client has given up.
var ErrAbandoned = errors.New("the connection was closed while it waited for its TLS handshake")

// Limiter bounds the TLS handshakes that compute their first reply. It admits the newest waiter first: under
// overload, the client of the oldest one is about to time out.
type Limiter struct {
	// SlotCount is the number of handshakes that compute at a time. It is positive.
	SlotCount int

	mutex       sync.Mutex
	activeCount int
	waiters     []handshakeWaiter // waiters is in order of arrival.
}

type handshakeWaiter struct {
	socket *Socket
	resume func()
}

// requestSlot calls resume, which must not block, once socket has a slot or is found closed.
func (l *Limiter) requestSlot(socket *Socket, resume func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount == l.SlotCount {
		l.waiters = append(l.waiters, handshakeWaiter{socket, resume})
		return
	}
	l.activeCount++
	socket.hasSlot = true
	resume()
}

func (l *Limiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.waiters) > 0 && l.waiters[0].socket.IsClosed() {
		l.waiters[0].resume()
		l.waiters = l.waiters[1:]
	}
	if len(l.waiters) == 0 {
		l.activeCount--
		l.waiters = nil
		return
	}
	newestIndex := len(l.waiters) - 1
	l.waiters[newestIndex].socket.hasSlot = true
	l.waiters[newestIndex].resume()
	l.waiters = l.waiters[:newestIndex]
}

// Socket is the socket of a TLS handshake. Before its first write, each read returns with a slot of limiter.
// A write, or a read that may block, releases the slot, so an idle or slow client holds none.
type Socket struct {
	net.Conn
	accepted            syscall.Conn // accepted is the socket that Conn reads and writes.
	limiter             *Limiter
	hasSlot, hasWritten bool
}

// NewSocket returns a Socket without a slot. The caller sets its Conn.
func (l *Limiter) NewSocket(accepted syscall.Conn) *Socket {
	return &Socket{accepted: accepted, limiter: l}
}

// RequestSlot calls resume, which must not block, once the socket has a slot or is found closed. Read does that itself.
func (s *Socket) RequestSlot(resume func()) { s.limiter.requestSlot(s, resume) }

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.hasSlot && !s.hasEvent(unix.POLLIN) {
		s.ReleaseSlot()
	}
	byteCount, err := s.Conn.Read(buffer)
	if err != nil || s.hasWritten {
		return byteCount, err
	}
	if !s.hasSlot {
		resumed := make(chan struct{})
		s.limiter.requestSlot(s, func() { close(resumed) })
		<-resumed
	}
	// Without a yield, only GOMAXPROCS slots would be in use, and the others would wait in the scheduler, oldest first.
	runtime.Gosched()
	if s.IsClosed() {
		return 0, ErrAbandoned
	}
	return byteCount, nil
}

func (s *Socket) Write(data []byte) (int, error) {
	if !s.hasWritten { // After the handshake, Read runs concurrently.
		s.ReleaseSlot()
		s.hasWritten = true
	}
	return s.Conn.Write(data)
}

// ReleaseSlot must also be called when the handshake ends.
func (s *Socket) ReleaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		s.limiter.releaseSlot()
	}
}

// HasWritten reports whether the server has sent any part of the handshake.
func (s *Socket) HasWritten() bool { return s.hasWritten }

// IsClosed reports whether the client or the server has closed the socket.
func (s *Socket) IsClosed() bool { return s.hasEvent(rawsocket.PollPeerClosed) }

func (s *Socket) hasEvent(events int16) bool {
	hasEvent := true // Both calls fail only if the server has closed the socket.
	if raw, err := s.accepted.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { hasEvent = rawsocket.HasPollEvent(int(descriptor), events) })
	}
	return hasEvent
}
