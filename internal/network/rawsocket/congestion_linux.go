package rawsocket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DisablePacing is a Control function of net.Dialer and net.ListenConfig. It selects the congestion control Reno, which
// every kernel offers to every user. BBR would spread each flush over the time until the next one (journal/fleet.md).
func DisablePacing(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		// A sandbox may refuse the option, which affects only latency.
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}
