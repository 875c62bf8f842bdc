package transport

import (
	"bufio"
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// socket lies between TLS and TCP. After the handshake it collects writes in memory, so that encryption never blocks
// and several TLS records leave in one system call.
type socket struct {
	net.Conn
	reader      *bufio.Reader
	isBuffering bool
	output      sendBuffer

	receiver, sender rawCall
}

// rawCall holds the argument and results of one direction's system call, so that a call allocates no closure.
type rawCall struct {
	invoke    func(attempt func(descriptor uintptr) (isDone bool)) error
	attempt   func(descriptor uintptr) (isDone bool)
	buffer    []byte
	byteCount int
	err       error
}

const tlsReadBufferBytes = 128 << 10

func newSocket(connection net.Conn) (*socket, error) {
	systemConn, isSupported := connection.(syscall.Conn)
	if !isSupported {
		return nil, errors.New("connection has no file descriptor")
	}
	raw, err := systemConn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: connection, receiver: rawCall{invoke: raw.Read}, sender: rawCall{invoke: raw.Write}}
	s.receiver.attempt = func(descriptor uintptr) bool {
		s.receiver.byteCount, s.receiver.err = rawsocket.Read(descriptor, s.receiver.buffer)
		return !errors.Is(s.receiver.err, syscall.EAGAIN)
	}
	s.sender.attempt = func(descriptor uintptr) bool {
		s.sender.byteCount, s.sender.err = rawsocket.Write(descriptor, s.sender.buffer)
		return true
	}
	return s, nil
}

func (c *rawCall) run(buffer []byte) (int, error) {
	c.buffer = buffer
	err := c.invoke(c.attempt)
	if c.buffer = nil; err != nil {
		return 0, err
	}
	return max(c.byteCount, 0), c.err
}

// Read waits for input. It implements io.Reader for socket.receiver.
func (c *rawCall) Read(buffer []byte) (int, error) {
	byteCount, err := c.run(buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

// Read implements net.Conn for TLS. A connection gets a read buffer once it carries large records, since TLS reads
// one record per call.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.reader != nil {
		return s.reader.Read(buffer)
	}
	count, err := s.receiver.Read(buffer)
	if count >= tlsReadBufferBytes/16 {
		s.reader = bufio.NewReaderSize(&s.receiver, tlsReadBufferBytes)
	}
	return count, err
}

// Write implements net.Conn for TLS.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	if !s.output.append(2*(maxQueueBytes+wire.MaxFrameBytes), data) {
		return 0, errors.New("TLS output buffer is full")
	}
	return len(data), nil
}

// writeAvailable writes as much of data as the kernel accepts without blocking, and returns the remainder.
func (s *socket) writeAvailable(data []byte) (remaining []byte, err error) {
	byteCount, err := s.sender.run(data)
	if err != nil && !errors.Is(err, syscall.EAGAIN) {
		return nil, err
	}
	return data[byteCount:], nil
}
