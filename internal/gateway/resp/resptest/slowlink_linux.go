package resptest

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// DialSlowLink connects with the segment size of Ethernet, and lets the kernel send bytesPerSecond.
func DialSlowLink(t testing.TB, address string, bytesPerSecond int) *Client {
	t.Helper()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460),
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20),
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond))
		})
		return errors.Join(controlErr, err)
	}}
	conn, err := dialer.Dial("tcp", address)
	testkit.RequireNoError(t, err)
	return NewClient(t, conn)
}
