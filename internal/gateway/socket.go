package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
)

const (
	// chunkBytes is the size of one read, and the size at which replies are written without waiting for more.
	chunkBytes = 64 << 10
	// flushStallTimeout is how long the client of a closing connection may take to read one more chunk.
	flushStallTimeout = 10 * time.Second
	// eofCheckInterval bounds the time until receive notices a FIN that arrived together with data.
	eofCheckInterval = time.Second
	// lingerTimeout is how long a closing socket discards input. Closing with unread input sends a reset, which can
	// destroy replies that the client has not read.
	lingerTimeout = 250 * time.Millisecond
)

var chunkPool pool[[chunkBytes]byte]

// socket is a TCP connection whose Write queues what the kernel does not accept, so that a client may send a long
// pipeline before it reads any reply. TLS is layered on top of it.
type socket struct {
	net.Conn
	raw            syscall.RawConn
	budget         *outputBudget
	isStopping     atomic.Bool // No further command is read.
	isDisconnected atomic.Bool // The client closed its end, or isAborted.
	isAborted      atomic.Bool // No further reply can be delivered.

	// The callbacks of raw are bound once, because a method value allocates.
	writeCallback func(descriptor uintptr) bool
	pollCallback  func(descriptor uintptr)
	unwritten     []byte // Argument and result of writeCallback.

	backlogMutex    sync.Mutex
	backlog         [][]byte // writeBacklog runs while this is not empty.
	backlogBytes    atomic.Int64
	backlogProgress platform.Signal
}

func newSocket(conn *net.TCPConn, budget *outputBudget) *socket {
	raw, _ := conn.SyscallConn() // Fails only for a nil connection.
	s := &socket{Conn: conn, raw: raw, budget: budget, backlogProgress: platform.System{}.NewSignal()}
	s.writeCallback, s.pollCallback = s.writeAvailable, s.pollDisconnection
	return s
}

// receive passes the input to consume until it returns false, the client disconnects or stopReceiving is called.
//
// Unlike net.Conn.Read, it holds no buffer while it waits, and after a short read it waits for the next readiness
// event without a second read that would return EAGAIN. Events are edge-triggered, so a FIN that arrived before the
// short read raises no further event; a read deadline covers that case.
func (s *socket) receive(consume func(data []byte) bool) {
	hasDeadline := false
	readAvailable := func(descriptor uintptr) (isFinished bool) {
		chunk := chunkPool.get()
		defer chunkPool.put(chunk)
		for !s.isStopping.Load() {
			byteCount, err := rawsocket.Read(descriptor, chunk[:])
			switch {
			case errors.Is(err, unix.EAGAIN):
				return false
			case byteCount <= 0:
				s.isDisconnected.Store(true)
				return true
			case !consume(chunk[:byteCount]):
				return true
			case byteCount < len(chunk):
				if !hasDeadline {
					hasDeadline = s.SetReadDeadline(time.Now().Add(eofCheckInterval)) == nil
				}
				return s.isStopping.Load() // The new deadline may have replaced that of stopReceiving.
			}
		}
		return true
	}
	for errors.Is(s.raw.Read(readAvailable), os.ErrDeadlineExceeded) && s.SetReadDeadline(time.Time{}) == nil {
		hasDeadline = false
	}
}

// receiveDecrypted is receive for a TLS stream over s. Its buffer grows on demand to the size of one TLS record.
func (s *socket) receiveDecrypted(stream io.Reader, consume func(data []byte) bool) {
	const initialBytes, maxRecordBytes = 1 << 10, 16 << 10
	buffer := make([]byte, initialBytes)
	for !s.isStopping.Load() {
		byteCount, err := stream.Read(buffer)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			s.isDisconnected.Store(true)
		}
		if !consume(buffer[:byteCount]) || err != nil {
			return
		}
		if byteCount == len(buffer) && byteCount < maxRecordBytes {
			buffer = make([]byte, 4*byteCount)
		}
	}
}

func (s *socket) stopReceiving() {
	s.isStopping.Store(true)
	_ = s.SetReadDeadline(time.Now()) // Fails only if the socket is already closed.
}

// abort fails all current and future reads and writes. It does not call Close, which would wait for receive.
func (s *socket) abort() {
	s.isAborted.Store(true)
	s.isDisconnected.Store(true)
	s.stopReceiving()
	_ = s.Conn.SetWriteDeadline(time.Now())
	s.backlogProgress.Notify()
}

// checkDisconnected asks the kernel whether the client has closed the connection. The receiver's state is not enough:
// after a pause of the process, the FIN is queued behind commands that it has not read yet.
func (s *socket) checkDisconnected() bool {
	return s.raw.Control(s.pollCallback) != nil || s.isDisconnected.Load()
}

func (s *socket) pollDisconnection(descriptor uintptr) {
	descriptors := [1]unix.PollFd{{Fd: int32(descriptor), Events: pollPeerClosed}}
	// EINTR is returned only if no event is pending.
	if eventCount, _ := unix.Poll(descriptors[:], 0); eventCount > 0 {
		s.isDisconnected.Store(true)
	}
}

// Close delivers the queued replies, unless the socket was aborted, and closes the connection.
func (s *socket) Close() error {
	if s.waitForBacklog(0, flushStallTimeout) == nil {
		// An error in these steps means that the client is gone, and only ends the wait early.
		_ = s.raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_WR) })
		_ = s.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, s)
	}
	return s.Conn.Close()
}

// SetWriteDeadline does nothing, because Write has its own timeout. crypto/tls sets an expired deadline after it has
// queued its closing alert, which would discard the backlog.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
