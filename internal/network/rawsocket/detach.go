package rawsocket

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Detach closes conn and returns a duplicate of its descriptor. The duplicate is unknown to the poller of the Go
// runtime, which would otherwise wake a thread for every request.
func Detach(conn *net.TCPConn) (descriptor int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) {
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	_ = conn.Close() // It fails only if conn is already closed, which controlErr reports.
	return descriptor, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// NewUnpolledFile takes ownership of the socket descriptor, and makes it nonblocking. The poller of the Go runtime does
// not watch the result, and so wakes no thread for its events.
func NewUnpolledFile(descriptor int) (*os.File, syscall.RawConn, error) {
	blockingErr := syscall.SetNonblock(descriptor, false) // NewFile polls only a nonblocking descriptor.
	file := os.NewFile(uintptr(descriptor), "socket")
	raw, rawErr := file.SyscallConn()
	if err := errors.Join(blockingErr, rawErr, syscall.SetNonblock(descriptor, true)); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, raw, nil
}
