package target

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// rawConnection is a TCP connection whose system calls bypass the Go scheduler, which would otherwise hand the
// processor to another thread during many of them.
type rawConnection struct {
	net.Conn
	receiver, sender *rawTransfer
}

// rawTransfer holds the argument and the results of one direction's system call, so that a call allocates nothing.
type rawTransfer struct {
	waitAndRun func(attempt func(descriptor uintptr) (isDone bool)) error
	attempt    func(descriptor uintptr) (isDone bool)
	buffer     []byte
	byteCount  int
	err        error
}

func newRawConnection(connection *net.TCPConn) (*rawConnection, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &rawConnection{
		Conn: connection, receiver: newRawTransfer(raw.Read, rawsocket.Read),
		sender: newRawTransfer(raw.Write, rawsocket.Write),
	}, nil
}

func newRawTransfer(
	waitAndRun func(func(uintptr) bool) error, transfer func(uintptr, []byte) (int, error),
) *rawTransfer {
	t := &rawTransfer{waitAndRun: waitAndRun}
	t.attempt = func(descriptor uintptr) bool {
		t.byteCount, t.err = transfer(descriptor, t.buffer)
		return !errors.Is(t.err, syscall.EAGAIN)
	}
	return t
}

func (t *rawTransfer) transferBytes(buffer []byte) (int, error) {
	t.buffer = buffer
	waitErr := t.waitAndRun(t.attempt)
	if err := cmp.Or(waitErr, t.err); err != nil {
		return 0, err
	}
	return t.byteCount, nil
}

// Read implements net.Conn.
func (c *rawConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.receiver.transferBytes(buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

// Write implements net.Conn.
func (c *rawConnection) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var byteCount int
		byteCount, err = c.sender.transferBytes(data[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}
