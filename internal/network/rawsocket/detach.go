package rawsocket

import (
	"errors"
	"net"
	"os"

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
