package delayed

import "time"

// catchUpMeter tells when a client has sent all that it could not send while the gateway did not read. The first empty
// read does not show that:
//  1. The socket fills, and SET a old stays in the client's send buffer.
//  2. The gateway empties the socket, which opens the receive window.
//  3. SET a old arrives one round trip later, or one retransmission timeout.
type catchUpMeter struct {
	mayHaveBlocked bool // mayHaveBlocked is true if the socket may have been full.
	byteCount      int
	queuedBytes    int // queuedBytes bounds the part of byteCount that had left the socket before the delay.
	// waitStartTime is the time of the last read if that emptied the socket, and otherwise 0.
	waitStartTime time.Duration
	totalWaitTime time.Duration
}

func (m *catchUpMeter) recordRead(byteCount int, isDrained bool, now time.Duration) {
	m.byteCount += byteCount
	m.mayHaveBlocked = m.mayHaveBlocked || m.byteCount >= MinReceiveWindowBytes
	if m.waitStartTime != 0 {
		waitTime := now - m.waitStartTime
		if !isDrained || byteCount >= MinReceiveWindowBytes {
			waitTime = min(waitTime, maxBusyWaitTime)
		}
		m.totalWaitTime += waitTime
	}
	m.waitStartTime = 0
	if isDrained {
		m.waitStartTime = now
	}
}

// hasCaughtUp reports whether all input that the gateway has delayed has been read. It adds up the waits and does
// not require one long wait, which a client that sends continuously would never allow.
func (m *catchUpMeter) hasCaughtUp(roundTrip time.Duration) bool {
	isSenderEmpty := !m.mayHaveBlocked || m.totalWaitTime >= CatchUpTime+catchUpRoundTripCount*roundTrip
	return (m.waitStartTime != 0 && isSenderEmpty) || m.byteCount > m.queuedBytes+maxDelayedBytes
}

// backlogMeter is a catchUpMeter that also waits for a sender whose link is slow, on which the waits add up to
// CatchUpTime long before the send buffer is empty. A backlog refuses only the writes that find a later one, so it can
// afford to end late.
type backlogMeter struct {
	catchUpMeter
	lastFullReadTime time.Duration // lastFullReadTime is the time of the last read of at least minFullSegmentBytes.
}

func newBacklogMeter() backlogMeter {
	return backlogMeter{catchUpMeter: catchUpMeter{mayHaveBlocked: true}}
}

func (m *backlogMeter) recordRead(byteCount int, isDrained bool, now time.Duration) {
	m.catchUpMeter.recordRead(byteCount, isDrained, now)
	if byteCount >= minFullSegmentBytes {
		m.lastFullReadTime = now
	}
}

func (m *backlogMeter) hasCaughtUp(roundTrip time.Duration) bool {
	mayBeLimitedByLink := m.waitStartTime-m.lastFullReadTime < CatchUpTime &&
		m.totalWaitTime < maxSlowLinkWaitTime && m.byteCount <= maxDelayedBytes
	return m.catchUpMeter.hasCaughtUp(roundTrip) && !mayBeLimitedByLink
}
