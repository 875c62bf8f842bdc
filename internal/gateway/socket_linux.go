package gateway

import (
	"time"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// ReadSegmentCounters returns zeros if the socket is closed.
func (s *clientSocket) ReadSegmentCounters() delayed.SegmentCounters {
	info, err := rawsocket.ReadTCPInfo(uintptr(s.descriptor))
	if err != nil {
		return delayed.SegmentCounters{}
	}
	return delayed.SegmentCounters{
		ReceivedBytes: info.Bytes_received, SendMSS: uint64(info.Snd_mss), AdvertisedMSS: uint64(info.Advmss),
		ReceiveMSS: uint64(info.Rcv_mss),
		// The smoothed estimate includes delayed acknowledgements, and the minimum is 2^32-1 before the first sample.
		RoundTrip: time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond,
	}
}
