package rawsocket

import (
	"time"

	"golang.org/x/sys/unix"
)

// ShortenRetransmissions lets a TCP socket, or those that it accepts, repeat a lost packet 8 ms after its round
// trip, in place of 200 ms. It must precede the connection. It has no effect before Linux 6.15, or on another socket.
func ShortenRetransmissions(descriptor uintptr) {
	// The kernel refuses less than two ticks of its clock, which are 20 ms at the lowest frequency.
	for _, timeout := range []time.Duration{20 * time.Millisecond, 8 * time.Millisecond} {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(timeout.Microseconds()))
	}
}

// ReadBackoff returns the current retransmission timeout of a TCP socket, and its smoothed round trip. The timeout is 0
// unless one has expired since the last acknowledgment.
func ReadBackoff(descriptor uintptr) (timeout, roundTrip time.Duration) {
	info, err := ReadTCPInfo(descriptor)
	if err != nil || info.Retransmits == 0 {
		return 0, 0
	}
	return time.Duration(info.Rto) * time.Microsecond, time.Duration(info.Rtt) * time.Microsecond
}
