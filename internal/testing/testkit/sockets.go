package testkit

import (
	"net"
	"testing"
)

// ConnectLoopback returns both ends of a new TCP connection, which are closed when the test ends.
func ConnectLoopback(t testing.TB) (dialed net.Conn, accepted *net.TCPConn) {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	RequireNoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	RequireNoError(t, err)
	accepted, err = listener.AcceptTCP()
	RequireNoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}
