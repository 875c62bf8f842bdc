package transport

import (
	"errors"
	"net"
	"syscall"
)

// ReserveDescriptors returns a listener that closes each accepted connection that would leave the process fewer than
// reservedCount descriptors for its files and outgoing connections. At most half of the descriptors are reserved.
func ReserveDescriptors(listener net.Listener, reservedCount uint64) net.Listener {
	return reservingListener{listener, reservedCount}
}

type reservingListener struct {
	net.Listener
	reservedCount uint64
}

func (l reservingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.usesReserve(connection) {
			return connection, err
		}
		_ = connection.Close()
	}
}

// SyscallConn implements syscall.Conn, through which Serve sets socket options.
func (l reservingListener) SyscallConn() (syscall.RawConn, error) {
	if socket, hasDescriptor := l.Listener.(syscall.Conn); hasDescriptor {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// usesReserve relies on the kernel assigning the lowest free descriptor: every lower one is in use.
func (l reservingListener) usesReserve(connection net.Conn) (isReserved bool) {
	var limit syscall.Rlimit
	systemConn, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	if raw, err := systemConn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			isReserved = uint64(descriptor) >= limit.Cur-min(l.reservedCount, limit.Cur/2)
		})
	}
	return isReserved
}
