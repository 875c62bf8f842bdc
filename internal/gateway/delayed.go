package gateway

import (
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var errDelayed = fmt.Errorf("%w: the write was not applied, because a pause of the gateway for over %v delayed it",
	register.ErrUnavailable, maxWriteDelay)

// errAbandoned does not wrap register.ErrUnavailable, because the group has answered.
var errAbandoned = errors.New("the write was not applied, because it was delayed, its client may have given up, and " +
	"it could replace a newer write of another connection")

// delayedInput tracks which input of a connection a pause of the gateway may have delayed (R24). That is all input
// until the socket is empty. If the socket had filled, it also includes what waited in the client's send buffer.
type delayedInput struct {
	pauseCount          uint64 // pauseCount is the number of pauses that the other fields account for.
	isActive            bool
	includesNextCommand bool // includesNextCommand is true if the next command began while isActive was true.
	catchUpMeter
}

// catchUpMeter tells when a client has sent all that it could not send while the gateway did not read.
type catchUpMeter struct {
	mayHaveBlocked bool // mayHaveBlocked is true if the socket may have been full.
	byteCount      int
	queuedBytes    int // queuedBytes bounds the part of byteCount that had left the socket before the delay.
	// waitStartTime is the time of the last read if that emptied the socket, and otherwise 0.
	waitStartTime time.Duration
	totalWaitTime time.Duration
}

// recordRead accounts for a read of byteCount bytes.
func (m *catchUpMeter) recordRead(byteCount int, isDrained bool, now time.Duration) {
	m.byteCount += byteCount
	m.mayHaveBlocked = m.mayHaveBlocked || m.byteCount >= minReceiveWindowBytes
	if m.waitStartTime != 0 {
		waitTime := now - m.waitStartTime
		if !isDrained || byteCount >= minReceiveWindowBytes {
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
	isSenderEmpty := !m.mayHaveBlocked || m.totalWaitTime >= catchUpTime+catchUpRoundTripCount*roundTrip
	return (m.waitStartTime != 0 && isSenderEmpty) || m.byteCount > m.queuedBytes+maxDelayedBytes
}

// backlogMeter is a catchUpMeter that also waits for a sender whose link is slow. It refuses only the writes that find
// a later one, so it can afford to end late.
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
	mayBeLimitedByLink := m.waitStartTime-m.lastFullReadTime < catchUpTime &&
		m.totalWaitTime < maxSlowLinkWaitTime && m.byteCount <= maxDelayedBytes
	return m.catchUpMeter.hasCaughtUp(roundTrip) && !mayBeLimitedByLink
}

// recordPauseCount starts a new period of delayed input if pauseCount has increased. A client cannot send the commands
// that it has queued until its handshake ends, so isAfterHandshake implies that it may have blocked.
func (d *delayedInput) recordPauseCount(pauseCount uint64, queuedBytes int, isAfterHandshake bool) {
	if pauseCount != d.pauseCount {
		meter := catchUpMeter{mayHaveBlocked: d.mayHaveBlocked || isAfterHandshake, queuedBytes: queuedBytes}
		*d = delayedInput{pauseCount: pauseCount, isActive: true, catchUpMeter: meter}
	}
}

// deactivate follows a true result of hasCaughtUp.
func (d *delayedInput) deactivate(hasIncompleteCommand bool) {
	*d = delayedInput{pauseCount: d.pauseCount, includesNextCommand: hasIncompleteCommand}
}

// refuseDelayedWrites fails the accesses of the command that was just parsed, if it is a delayed SET, DEL or CREATE.
func (d *delayedInput) refuseDelayedWrites(accesses []access) (refusedCount int) {
	if !d.isActive && !d.includesNextCommand {
		return 0
	}
	d.includesNextCommand = false
	for index := range accesses {
		if current := &accesses[index]; current.kind.IsPlainWrite() {
			current.isDone, current.err = true, errDelayed
			refusedCount++
		}
	}
	return refusedCount
}

// checkAbandoned is the coordinator.Call.IsAbandoned of c. It runs on a goroutine of the coordinator.
func (c *call) checkAbandoned(hasLaterWrite bool) bool {
	now, pauseCount := c.owner.server.pauses.observeTime()
	socket := c.owner.socket
	needsOpenClient := hasLaterWrite || c.hasOverdueInput || now-c.readTime > maxWriteDelay
	isClosed := (needsOpenClient || c.assumesOpenClient) && socket.checkDisconnected(now)
	switch {
	case pauseCount != c.arrival.pauseCount, hasLaterWrite && c.mayBeSilentlyAbandoned(now),
		needsOpenClient && isClosed:
		c.wasAbandoned = true
	case isClosed: // The write needs the clock for a closed client.
		c.wasDeferred = true
	case hasLaterWrite && !c.isRetry &&
		(socket.mayHideClose(now) || socket.mayHideCloseFromLateWrite(c.inputTime, now)):
		c.wasDeferred = true
	default:
		return false
	}
	return true
}

// selectClock returns the clock of a Put or Delete that arrived at invocationTime. If flow control has delayed it, that
// time may follow a close, and a newer write that is still being stored.
func (c *call) selectClock(invocationTime uint64, origin inputOrigin) uint64 {
	c.hasOverdueInput = c.hasOverdueInput || origin.isOverdue
	switch {
	case origin.blockedTime == 0:
	case c.owner.socket.isPeerClosed.Load():
		return min(invocationTime, origin.blockedTime)
	default:
		c.assumesOpenClient = true
	}
	return invocationTime
}

// mayBeSilentlyAbandoned reports whether the client may have given up although its connection looks open: its FIN may
// wait behind a backlog or a link that stays saturated, or its own timeout, which exceeds Config.Timeout, may have
// expired.
func (c *call) mayBeSilentlyAbandoned(now time.Duration) bool {
	socket := c.owner.socket
	return socket.hasBacklog.Load() ||
		(socket.saturation.isPersistent.Load() && socket.mayHideCloseFromLateWrite(c.inputTime, now)) ||
		readWallClock() > c.arrival.earliestTime+toMicroseconds(c.owner.server.config.Timeout)
}
