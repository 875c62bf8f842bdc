package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// Socket is an ordinary TCP connection until Attach. After it, only tasks of the loop may read and write, and they must
// have called SetDeadline.
type Socket struct {
	net.Conn
	loop       *Loop
	descriptor int
	deadline   time.Time
}

// Attach moves the connection from the poller of the Go runtime to that of loop. Any goroutine may call it.
func (s *Socket) Attach(loop *Loop) error {
	descriptor, err := rawsocket.Detach(s.Conn.(*net.TCPConn))
	if err != nil {
		return err
	}
	s.loop, s.descriptor = loop, descriptor
	return loop.poller.addSocket(descriptor)
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	if s.loop == nil {
		return s.Conn.SetDeadline(deadline)
	}
	s.deadline = deadline
	return nil
}

func (s *Socket) waitForEvent() error {
	if time.Until(s.deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	s.loop.waitForEvent(s.descriptor, s.deadline)
	return nil
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.loop == nil {
		return s.Conn.Read(buffer)
	}
	for {
		if state := s.loop.getState(s.descriptor); state.hasInput || state.isPeerClosed {
			byteCount, err := rawsocket.Read(uintptr(s.descriptor), buffer)
			state.hasInput = byteCount == len(buffer) // After a short read, further input causes a new event.
			if byteCount == 0 && err == nil {
				return 0, io.EOF
			}
			if !errors.Is(err, unix.EAGAIN) {
				return byteCount, err
			}
		}
		if err := s.waitForEvent(); err != nil {
			return 0, err
		}
	}
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (writtenCount int, err error) {
	if s.loop == nil {
		return s.Conn.Write(data)
	}
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = rawsocket.Write(uintptr(s.descriptor), data[writtenCount:])
		writtenCount += byteCount
		if errors.Is(err, unix.EAGAIN) {
			err = s.waitForEvent()
		}
	}
	return writtenCount, err
}

// Interrupt ends a Read that waits. Any goroutine may call it before Close.
func (s *Socket) Interrupt() {
	if s.loop == nil {
		_ = s.Conn.(*net.TCPConn).CloseRead() // It fails only if the peer has reset the connection.
	} else {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RD)
	}
}

// Close implements net.Conn. It must be called only once.
func (s *Socket) Close() error {
	if s.loop == nil {
		return s.Conn.Close()
	}
	return unix.Close(s.descriptor)
}
