package rawsocket

import "time"

// ShortenRetransmissions does nothing, because macOS has no such option.
func ShortenRetransmissions(uintptr) {}

// ReadBackoff returns 0, because macOS does not report whether a retransmission timeout has expired.
func ReadBackoff(uintptr) (timeout, roundTrip time.Duration) { return 0, 0 }
