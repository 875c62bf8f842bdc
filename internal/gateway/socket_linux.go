package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns the size of the input that a TCP socket holds, or 0 if it is closed.
func countUnreadBytes(descriptor int) int {
	byteCount, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	return byteCount
}

// readSegmentCounters returns zeros if the TCP socket is closed.
func readSegmentCounters(descriptor int) segmentCounters {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return segmentCounters{}
	}
	return segmentCounters{
		receivedBytes: info.Bytes_received, sendMSS: uint64(info.Snd_mss), advertisedMSS: uint64(info.Advmss),
		receiveMSS: uint64(info.Rcv_mss),
		// The smoothed estimate includes delayed acknowledgements, and the minimum is 2^32-1 before the first sample.
		roundTrip: time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond,
	}
}
