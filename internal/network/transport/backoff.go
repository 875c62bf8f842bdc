package transport

import (
	"net"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// A connection is in backoff once its retransmission timeout exceeds minBackoff and backoffRoundTripCount round trips.
// That takes three losses in a row on a short route, and is then longer than a new connection needs.
const (
	minBackoff            = 50 * time.Millisecond
	backoffRoundTripCount = 4
)

// shortenRetransmissions is a net.Dialer.Control.
func shortenRetransmissions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(rawsocket.ShortenRetransmissions)
}

// shortenAcceptedRetransmissions applies to the future connections of listener.
func shortenAcceptedRetransmissions(listener net.Listener) {
	if socket, hasDescriptor := listener.(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil { // Accept reports a closed listener.
			_ = raw.Control(rawsocket.ShortenRetransmissions)
		}
	}
}

// IsDialing implements platform.RetransmittingConn.
func (c *conn) IsDialing() bool {
	return !c.isHandshaking.Load() && !c.isWritable.Load() && c.progress.writtenBytes.Load() == 0
}

// IsInBackoff implements platform.RetransmittingConn.
func (c *conn) IsInBackoff() bool {
	var timeout, roundTrip time.Duration
	if !c.IsDialing() {
		_ = c.raw.Control(func(descriptor uintptr) { // It fails only after Close.
			timeout, roundTrip = rawsocket.ReadBackoff(descriptor)
		})
	}
	return timeout > minBackoff+backoffRoundTripCount*roundTrip
}
