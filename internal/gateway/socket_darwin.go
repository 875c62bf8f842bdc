package gateway

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/gateway/delayed"
)

// ReadSegmentCounters returns zeros if the socket is closed.
func (s *clientSocket) ReadSegmentCounters() delayed.SegmentCounters {
	info, err := unix.GetsockoptTCPConnectionInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return delayed.SegmentCounters{}
	}
	return delayed.SegmentCounters{
		ReceivedBytes: info.Rxbytes, SendMSS: uint64(info.Maxseg),
		RoundTrip: time.Duration(info.Srtt) * time.Millisecond,
	}
}
