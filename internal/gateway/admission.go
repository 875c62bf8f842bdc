package gateway

import (
	"errors"
	"net"
	"runtime"
	"sync"
)

// maxConcurrentHandshakes is about 10 ms of key exchanges and signatures, which other goroutines may wait behind.
const maxConcurrentHandshakes = 32

var errHandshakeAbandoned = errors.New("the connection was closed while it waited for its TLS handshake")

// handshakeLimiter bounds the TLS handshakes that compute their first reply. It admits the newest waiter first: under
// overload, the client of the oldest one is about to time out.
type handshakeLimiter struct {
	mutex       sync.Mutex
	activeCount int
	waiters     []handshakeWaiter // The oldest is first.
}

type handshakeWaiter struct {
	socket     *limitedSocket
	isAdmitted chan bool
}

// acquireSlot returns false, without a slot, if socket is found closed while it waits.
func (l *handshakeLimiter) acquireSlot(socket *limitedSocket) bool {
	waiter := handshakeWaiter{socket, make(chan bool, 1)}
	l.mutex.Lock()
	if l.activeCount < maxConcurrentHandshakes {
		l.activeCount++
		waiter.isAdmitted <- true
	} else {
		l.waiters = append(l.waiters, waiter)
	}
	l.mutex.Unlock()
	return <-waiter.isAdmitted
}

func (l *handshakeLimiter) releaseSlot() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.waiters) > 0 && l.waiters[0].socket.isClosed() {
		l.waiters[0].isAdmitted <- false
		l.waiters = l.waiters[1:]
	}
	if len(l.waiters) == 0 {
		l.activeCount--
		l.waiters = nil
		return
	}
	newestIndex := len(l.waiters) - 1
	l.waiters[newestIndex].isAdmitted <- true
	l.waiters = l.waiters[:newestIndex]
}

// limitedSocket is the socket of a TLS handshake. Before its first write, each read returns with a slot of limiter.
// The next read or write releases the slot, so an idle or slow client holds none.
type limitedSocket struct {
	net.Conn
	accepted            *net.TCPConn // Conn reads and writes this socket.
	limiter             *handshakeLimiter
	hasSlot, hasWritten bool
}

func (s *limitedSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	byteCount, err := s.Conn.Read(buffer)
	if err != nil || s.hasWritten {
		return byteCount, err
	}
	s.hasSlot = s.limiter.acquireSlot(s)
	// Without a yield, only GOMAXPROCS slots would be in use, and the others would wait in the scheduler, oldest first.
	runtime.Gosched()
	if !s.hasSlot || s.isClosed() {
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
func (s *limitedSocket) isClosed() bool {
	isClosed := true // Both calls fail only if the gateway has closed it.
	if raw, err := s.accepted.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { isClosed = hasPollEvent(int(descriptor), pollPeerClosed) })
	}
	return isClosed
}
