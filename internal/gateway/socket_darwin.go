package gateway

import (
	"time"

	"golang.org/x/sys/unix"
)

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
