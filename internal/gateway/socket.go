package gateway

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// clientSocket is the nonblocking socket of a connection.
type clientSocket struct {
	descriptor int
	stream     *rawsocket.Stream // stream is used only by the current turn. It is nil after connection.releaseMemory.
	// isPeerClosed is true once a FIN or a reset has arrived, or descriptor is closed.
	isPeerClosed atomic.Bool
	// hasBacklog is true while a FIN may be waiting behind input that the gateway has delayed. See socketReader.
	hasBacklog   atomic.Bool
	lastPollTime atomic.Int64 // lastPollTime is the time at which checkDisconnected last asked the kernel.
	// deferralEndTime is the time until which a FIN may follow input that the gateway has read late.
	deferralEndTime atomic.Int64
	// stallDeferralEndTime is deferralEndTime for the reads that were over minStallTime late.
	stallDeferralEndTime atomic.Int64
	// lastWaitTime is the last turn in which a write waited for a close, and so delayed all input read until then.
	lastWaitTime atomic.Int64
	saturation   saturationDetector
}

// extendStallDeferral may be called only by turns.
func (s *clientSocket) extendStallDeferral(endTime time.Duration) {
	s.stallDeferralEndTime.Store(max(s.stallDeferralEndTime.Load(), int64(endTime)))
}

// mayHideClose reports whether flow control may be holding back a FIN. Any goroutine may call it.
func (s *clientSocket) mayHideClose(now time.Duration) bool {
	return countUnreadBytes(s.descriptor) >= minReceiveWindowBytes || now < time.Duration(s.deferralEndTime.Load())
}

// mayHideCloseFromLateWrite reports whether the gateway has delayed the input that it read at inputTime by over
// minStallTime, and the client's link may be holding back a FIN. Any goroutine may call it.
func (s *clientSocket) mayHideCloseFromLateWrite(inputTime, now time.Duration) bool {
	isLate := now-inputTime > minStallTime || inputTime < time.Duration(s.stallDeferralEndTime.Load())
	endTime := s.saturation.getEndTime()
	return isLate && endTime != 0 && (now < endTime || countUnreadBytes(s.descriptor) > 0)
}

// checkDisconnected reports whether the connection shows a FIN or a reset. It asks the kernel, because the dispatcher
// may not have polled since. Any goroutine may call it.
func (s *clientSocket) checkDisconnected(now time.Duration) bool {
	if !s.isPeerClosed.Load() && now-time.Duration(s.lastPollTime.Load()) > disconnectionPollInterval {
		// If the descriptor is closed concurrently, isPeerClosed is true whatever this poll reports.
		if rawsocket.HasPollEvent(s.descriptor, rawsocket.PollPeerClosed) {
			s.isPeerClosed.Store(true)
		}
		s.lastPollTime.Store(int64(now))
	}
	return s.isPeerClosed.Load()
}

// countUnreadBytes returns the size of the input that a TCP socket holds, or 0 if it is closed.
func countUnreadBytes(descriptor int) int {
	byteCount, _ := rawsocket.CountUnreadBytes(uintptr(descriptor))
	return byteCount
}

// getRoundTrip returns the kernel's estimate of the round-trip time of a TCP socket, or 0 if there is none.
func getRoundTrip(descriptor int) time.Duration { return readSegmentCounters(descriptor).roundTrip }

func (s *clientSocket) close() {
	s.isPeerClosed.Store(true)
	_ = unix.Close(s.descriptor) // No caller can act on a failure to close.
}
