package reactor

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
)

// maxSharedReadTime is the duration of a read above which the next one runs on the socket's own goroutine, so that
// large values are decrypted in parallel. It is 10 times the cost of waking a thread.
const maxSharedReadTime = 200 * time.Microsecond

// eventSet holds the readiness of one socket.
type eventSet uint8

const (
	eventReadable eventSet = 1 << iota
	eventWritable
	eventPeerClosed
)

// socket is a TCP connection that a Reactor polls. It allows one read and one write at a time.
type socket struct {
	net.Conn // Conn is closed, and only reports the addresses.
	reactor  *Reactor
	// file keeps descriptor open during each call of control.
	file       *os.File
	control    func(func(descriptor uintptr)) error
	descriptor int

	// readable and writable wake a waiting read or write, which then also notices Close.
	readable, writable chan struct{}
	writeDeadline      time.Time
	// hasUnseenClose is set by a FIN or a reset, which raises no event of its own if it arrives with data.
	hasUnseenClose atomic.Bool
	wasReadSlow    atomic.Bool

	// readMutex guards the remaining fields.
	readMutex sync.Mutex
	// readCallback is that of the current read. It is nil once it has returned true.
	readCallback func(descriptor uintptr) (isFinished bool)
	// boundCallback is callReadCallback. It is bound once, because a method value allocates.
	boundCallback func(descriptor uintptr)
}

// Adopt closes conn, and returns a connection on the same socket that r polls. The callback of its
// syscall.RawConn.Read usually runs inside Poll or Wait, while the caller of Read stays blocked.
func (r *Reactor) Adopt(conn *net.TCPConn) (net.Conn, error) {
	descriptor, err := rawsocket.Detach(conn)
	if err != nil {
		return nil, err
	}
	file, raw, err := rawsocket.NewUnpolledFile(descriptor)
	if err != nil {
		return nil, err
	}
	s := &socket{
		Conn: conn, reactor: r, file: file, descriptor: descriptor,
		readable: make(chan struct{}, 1), writable: make(chan struct{}, 1),
	}
	s.control, s.boundCallback = raw.Control, s.callReadCallback
	r.mutex.Lock()
	r.sockets[descriptor] = s
	r.mutex.Unlock()
	if err := r.poller.addSocket(descriptor); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func notifyWaiter(waiter chan<- struct{}) {
	select {
	case waiter <- struct{}{}:
	default:
	}
}

func (s *socket) handleEvents(events eventSet) {
	if events&eventWritable != 0 {
		notifyWaiter(s.writable)
	}
	switch {
	case events&eventPeerClosed != 0:
		s.hasUnseenClose.Store(true)
		notifyWaiter(s.readable)
	case events&eventReadable == 0:
	case s.wasReadSlow.Load() && runtime.GOMAXPROCS(0) > 1, !s.readMutex.TryLock():
		notifyWaiter(s.readable)
	default:
		isFinished, _ := s.continueRead() // Close wakes the reader itself.
		s.readMutex.Unlock()
		if isFinished {
			notifyWaiter(s.readable)
		}
	}
}

// continueRead requires readMutex.
func (s *socket) continueRead() (isFinished bool, err error) {
	if s.readCallback != nil && s.control(s.boundCallback) != nil {
		return false, net.ErrClosed
	}
	return s.readCallback == nil, nil
}

func (s *socket) callReadCallback(descriptor uintptr) {
	startTime := platform.System{}.Now()
	if s.readCallback(descriptor) {
		s.readCallback = nil
	}
	s.wasReadSlow.Store(platform.System{}.Now()-startTime > maxSharedReadTime)
}

// rawConn implements syscall.RawConn.
type rawConn struct{ socket *socket }

// SyscallConn implements syscall.Conn.
func (s *socket) SyscallConn() (syscall.RawConn, error) { return rawConn{s}, nil }

func (c rawConn) Control(callback func(descriptor uintptr)) error {
	if c.socket.control(callback) != nil {
		return net.ErrClosed
	}
	return nil
}

// Read calls callback at least twice after the peer has closed, so that it can take a short read for an empty socket.
func (c rawConn) Read(callback func(descriptor uintptr) (isFinished bool)) error {
	s := c.socket
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	for s.readCallback = callback; ; {
		if isFinished, err := s.continueRead(); isFinished || err != nil {
			return err
		}
		if !s.hasUnseenClose.Swap(false) {
			s.readMutex.Unlock()
			<-s.readable
			s.readMutex.Lock()
		}
	}
}

func (c rawConn) Write(callback func(descriptor uintptr) (isFinished bool)) error {
	for {
		var isFinished bool
		if err := c.Control(func(descriptor uintptr) { isFinished = callback(descriptor) }); isFinished || err != nil {
			return err
		}
		var expiry <-chan time.Time
		if deadline := c.socket.writeDeadline; !deadline.IsZero() {
			expiry = time.After(time.Until(deadline))
		}
		select {
		case <-c.socket.writable:
		case <-expiry:
			return os.ErrDeadlineExceeded
		}
	}
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (byteCount int, err error) {
	closedErr := rawConn{s}.Read(func(descriptor uintptr) (isFinished bool) {
		byteCount, err = rawsocket.Read(descriptor, buffer)
		return !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case closedErr != nil:
		return 0, closedErr
	case byteCount == 0 && err == nil && len(buffer) > 0:
		return 0, io.EOF
	}
	return byteCount, err
}

// Write implements net.Conn.
func (s *socket) Write(data []byte) (totalBytes int, err error) {
	waitErr := rawConn{s}.Write(func(descriptor uintptr) (isFinished bool) {
		for err = nil; totalBytes < len(data) && err == nil; {
			var byteCount int
			byteCount, err = rawsocket.Write(descriptor, data[totalBytes:])
			totalBytes += byteCount
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	if waitErr != nil {
		return totalBytes, waitErr
	}
	return totalBytes, err
}

// SetWriteDeadline implements net.Conn. Only the writer may call it, and it limits only the waits of later writes.
func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

// SetReadDeadline has no effect. Package transport sets one only to notice a close, which rawConn.Read reports at once.
func (s *socket) SetReadDeadline(time.Time) error { return nil }

// Close implements net.Conn. The descriptor stays open until the current callbacks have returned.
func (s *socket) Close() error {
	s.reactor.mutex.Lock()
	if s.reactor.sockets[s.descriptor] == s {
		delete(s.reactor.sockets, s.descriptor)
	}
	s.reactor.mutex.Unlock()
	err := s.file.Close()
	notifyWaiter(s.readable)
	notifyWaiter(s.writable)
	return err
}
