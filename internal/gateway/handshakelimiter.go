package gateway

import (
	"errors"
	"net"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// maxConcurrentHandshakes is about 10 ms of key exchanges and signatures, which other goroutines may wait behind.
const maxConcurrentHandshakes = 32

var errHandshakeAbandoned = errors.New("the connection was closed while it waited for its TLS handshake")

// handshakeLimiter bounds the TLS handshakes that compute their first reply. It admits the newest waiter first: under
// overload, the client of the oldest one is about to time out.
type handshakeLimiter struct {
	mutex       sync.Mutex
	activeCount int
	waiters     []handshakeWaiter // waiters is in order of arrival.
}

type handshakeWaiter struct {
	socket *limitedSocket
	resume func()
}

// requestSlot calls resume, which must not block, once socket has a slot or is found closed.
func (l *handshakeLimiter) requestSlot(socket *limitedSocket, resume func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCount == maxConcurrentHandshakes {
		l.waiters = append(l.waiters, handshakeWaiter{socket, resume})
		return
	}
	l.activeCount++
	socket.hasSlot = true
	resume()
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.waiters) > 0 && l.waiters[0].socket.isClosed() {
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

// limitedSocket is the socket of a TLS handshake. Before its first write, each read returns with a slot of limiter.
// A write, or a read that may block, releases the slot, so an idle or slow client holds none.
type limitedSocket struct {
	net.Conn
	accepted            *net.TCPConn // accepted is the socket that Conn reads and writes.
	limiter             *handshakeLimiter
	hasSlot, hasWritten bool
}

func (s *limitedSocket) Read(buffer []byte) (int, error) {
	if s.hasSlot && !s.hasEvent(unix.POLLIN) {
		s.releaseSlot()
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
	if s.isClosed() {
		return 0, errHandshakeAbandoned
	}
	return byteCount, nil
}

func (s *limitedSocket) Write(data []byte) (int, error) {
	s.releaseSlot()
	s.hasWritten = true
	return s.Conn.Write(data)
}

// releaseSlot must also be called when the handshake ends.
func (s *limitedSocket) releaseSlot() {
	if s.hasSlot {
		s.hasSlot = false
		s.limiter.releaseSlot()
	}
}

// isClosed reports whether the client or the gateway has closed the socket.
func (s *limitedSocket) isClosed() bool { return s.hasEvent(pollPeerClosed) }

func (s *limitedSocket) hasEvent(events int16) bool {
	hasEvent := true // Both calls fail only if the gateway has closed the socket.
	if raw, err := s.accepted.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { hasEvent = hasPollEvent(int(descriptor), events) })
	}
	return hasEvent
}
