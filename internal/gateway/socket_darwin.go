package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns the size of the input that a TCP socket holds, or 0 if it is closed.
func countUnreadBytes(descriptor int) int {
	byteCount, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
	return byteCount
}

// readSegmentCounters returns zeros if the TCP socket is closed.
func readSegmentCounters(descriptor int) segmentCounters {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return segmentCounters{}
	}
	return segmentCounters{
		receivedBytes: info.Rxbytes, sendMSS: uint64(info.Maxseg),
		roundTrip: time.Duration(info.Srtt) * time.Millisecond,
	}
}
