package gateway

import (
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// readSegmentCounters returns zeros if the TCP socket is closed.
func readSegmentCounters(descriptor int) segmentCounters {
	info, err := rawsocket.ReadTCPInfo(uintptr(descriptor))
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
