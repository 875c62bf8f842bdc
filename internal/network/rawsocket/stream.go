package rawsocket

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"syscall"
)

// plaintextChunkBytes leaves space in a chunk for the overhead of 4 TLS records, which is at most 29 bytes each.
const plaintextChunkBytes = ChunkBytes - 128

// ErrDrained is the error of Stream.Read when no further input is available. It is a temporary net.Error, after which
// crypto/tls keeps an incomplete record and can continue.
var ErrDrained error = syscall.EAGAIN

// Stream is a TCP connection with optional TLS whose reads and writes never block. Its owner waits for readiness, and
// keeps the descriptor open during each call. One goroutine may read while another writes.
type Stream struct {
	socket                  socket
	tlsConn                 *tls.Conn
	readCipher, writeCipher cipherMemory
}

// NewStream returns a Stream on which the caller calls Handshake, if it uses TLS, and then SetDescriptor. A write
// fails if the backlog already has maxBacklogBytes.
func NewStream(conn net.Conn, maxBacklogBytes int) *Stream {
	return &Stream{socket: socket{Conn: conn, backlog: backlog{maxBytes: maxBacklogBytes}}}
}

// Handshake enables TLS. Unlike the other methods, it blocks.
func (s *Stream) Handshake(ctx context.Context, wrapTLS func(net.Conn) *tls.Conn) (tls.ConnectionState, error) {
	s.tlsConn = wrapTLS(&s.socket)
	err := s.tlsConn.HandshakeContext(ctx)
	s.readCipher, s.writeCipher = locateCipher(s.tlsConn, "in"), locateCipher(s.tlsConn, "out")
	return s.tlsConn.ConnectionState(), err
}

// SetDescriptor makes all later calls use descriptor, which is that of the connection or a duplicate of it.
func (s *Stream) SetDescriptor(descriptor uintptr) {
	s.socket.descriptor = descriptor
	s.socket.writeDescriptor = descriptor
	s.socket.hasDescriptor = true
}

// SetWriteDescriptor follows SetDescriptor for a connection that may have a socket for each direction.
func (s *Stream) SetWriteDescriptor(descriptor uintptr) { s.socket.writeDescriptor = descriptor }

// MarkReadable reports a readiness event. If isPeerClosed is true, Read continues until it returns the FIN or reset.
func (s *Stream) MarkReadable(isPeerClosed bool) {
	s.socket.isDrained = false
	s.socket.isPeerClosed = isPeerClosed
}

// MarkUrgentData reports that the peer uses TCP urgent data. The kernel ends a read at an urgent byte, so a short read
// no longer shows that the socket is empty.
func (s *Stream) MarkUrgentData() { s.socket.hasUrgentData = true }

// Read fills buffer with the available input. The error is nil only if buffer is full, and any error may come with
// data. After ErrDrained, Read makes no system call until MarkReadable.
func (s *Stream) Read(buffer []byte) (totalBytes int, err error) {
	var reader io.Reader = &s.socket
	if s.tlsConn != nil {
		reader = s.tlsConn
	}
	for totalBytes < len(buffer) && err == nil {
		var byteCount int
		byteCount, err = reader.Read(buffer[totalBytes:])
		totalBytes += byteCount
	}
	return totalBytes, err
}

// MayHaveMissedClose reports whether the last ErrDrained was inferred from a short read. A FIN or a reset that arrived
// with that data is then still unread.
func (s *Stream) MayHaveMissedClose() bool { return s.socket.wasLastReadShort }

// Write sends as much of data as the kernel accepts, and copies the remainder into the backlog.
func (s *Stream) Write(data []byte) error {
	if s.tlsConn != nil {
		return s.writeEncrypted(data)
	}
	if s.BacklogBytes() == 0 {
		byteCount, err := writeAvailable(s.socket.writeDescriptor, data)
		if err != nil || byteCount == len(data) {
			return err
		}
		data = data[byteCount:]
	}
	return s.socket.backlog.appendBytes(data)
}

// writeEncrypted sends each chunk while it is still in the cache, and so lets the peer decrypt it meanwhile.
func (s *Stream) writeEncrypted(data []byte) error {
	for part := range slices.Chunk(data, plaintextChunkBytes) {
		if _, err := s.tlsConn.Write(part); err != nil {
			return err
		}
		if err := s.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// Flush sends as much of the backlog as the kernel accepts.
func (s *Stream) Flush() error { return s.socket.backlog.flush(s.socket.writeDescriptor) }

// BacklogBytes returns the size of the output that the kernel has not accepted yet.
func (s *Stream) BacklogBytes() int { return int(s.socket.backlog.byteCount.Load()) }

// EndOutput adds the closing alert of TLS to the backlog. Without TLS it does nothing.
func (s *Stream) EndOutput() error {
	if s.tlsConn == nil {
		return nil
	}
	return s.tlsConn.CloseWrite()
}

// socket is the net.Conn below TLS. Until it has a descriptor, it passes all calls to the blocking connection.
type socket struct {
	net.Conn
	descriptor       uintptr
	writeDescriptor  uintptr
	hasDescriptor    bool
	isDrained        bool
	wasLastReadShort bool
	isPeerClosed     bool
	hasUrgentData    bool
	backlog          backlog

	recordsArrivalTimes bool
	arrivalTime         uint64
}

// Read takes a short read as proof that the socket is empty, which saves the read that would return EAGAIN.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.hasDescriptor {
		return s.Conn.Read(buffer)
	}
	if s.isDrained {
		return 0, ErrDrained
	}
	byteCount, err := s.readAvailable(buffer)
	s.wasLastReadShort = err == nil && byteCount < len(buffer)
	switch {
	case err != nil:
		s.isDrained = errors.Is(err, ErrDrained)
		return 0, err
	case byteCount == 0:
		return 0, io.EOF
	}
	s.isDrained = s.wasLastReadShort && !s.isPeerClosed && !s.hasUrgentData
	return byteCount, nil
}

// Write collects TLS records in the backlog, so that several leave in one system call.
func (s *socket) Write(data []byte) (int, error) {
	if !s.hasDescriptor {
		return s.Conn.Write(data)
	}
	if err := s.backlog.appendBytes(data); err != nil {
		return 0, err
	}
	return len(data), nil
}
