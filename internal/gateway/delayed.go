package gateway

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var errDelayed = fmt.Errorf("%w: the write was not applied, because a pause of the gateway for over %v delayed it",
	register.ErrUnavailable, maxWriteDelay)

// delayedInput tracks which input of a connection a pause of the gateway may have delayed (R24). That is all input
// until the socket is empty. If the socket had filled, it also includes what waited in the client's send buffer.
type delayedInput struct {
	pauseCount          uint64 // The pauses that the other fields account for.
	isActive            bool
	includesNextCommand bool // The next command began while isActive was true.
	mayHaveBlocked      bool // The client may have been unable to send during the pause.
	byteCount           int
	waitStartTime       time.Duration // The time of the last read if that emptied the socket, and otherwise 0.
	totalWaitTime       time.Duration
}

// recordRead accounts for a read of byteCount bytes.
func (h *delayedInput) recordRead(byteCount int, isDrained bool, now time.Duration) {
	h.byteCount += byteCount
	h.mayHaveBlocked = h.mayHaveBlocked || h.byteCount >= minReceiveWindowBytes
	if h.waitStartTime != 0 {
		waitTime := now - h.waitStartTime
		if !isDrained || byteCount >= minReceiveWindowBytes {
			waitTime = min(waitTime, maxBusyWaitTime)
		}
		h.totalWaitTime += waitTime
	}
	h.waitStartTime = 0
	if isDrained {
		h.waitStartTime = now
	}
}

// hasCaughtUp reports whether all input from before the end of the pause has been read. It adds up the waits and does
// not require one long wait, which a client that sends continuously would never allow.
func (h *delayedInput) hasCaughtUp(roundTrip time.Duration) bool {
	isSenderEmpty := !h.mayHaveBlocked || h.totalWaitTime >= catchUpTime+catchUpRoundTripCount*roundTrip
	return (h.waitStartTime != 0 && isSenderEmpty) || h.byteCount > maxDelayedBytes
}

// updateDelayedInput follows each read, and the parsing of its commands, while delayed is active.
func (c *connection) updateDelayedInput(byteCount int, isDrained bool) {
	c.delayed.recordRead(byteCount, isDrained, c.now)
	if !c.hasUnparsedCommands && c.delayed.hasCaughtUp(getRoundTrip(c.descriptor)) {
		c.delayed = delayedInput{pauseCount: c.delayed.pauseCount, includesNextCommand: c.input != nil}
	}
}

// refuseDelayedWrites fails the accesses of the command that was just parsed, if it is a delayed SET, DEL or CREATE.
func (c *connection) refuseDelayedWrites(accesses []access) {
	c.delayed.includesNextCommand = false
	for index := range accesses {
		if current := &accesses[index]; current.kind.IsPlainWrite() {
			current.isDone, current.err = true, errDelayed
		}
	}
}

// checkAbandoned is the coordinator.Call.IsAbandoned of c. It runs on a goroutine of the coordinator.
func (c *call) checkAbandoned(hasLaterWrite bool) bool {
	now, pauseCount := c.connection.server.pauses.observeTime()
	isAbandoned := pauseCount != c.arrival.pauseCount ||
		((hasLaterWrite || now-c.readTime > maxWriteDelay) && c.connection.checkDisconnected(now))
	c.wasAbandoned = c.wasAbandoned || isAbandoned
	return isAbandoned
}

// checkDisconnected reports whether the connection shows a FIN or a reset. It asks the kernel, because the dispatcher
// may not have polled since. Any goroutine may call it.
func (c *connection) checkDisconnected(now time.Duration) bool {
	if !c.isPeerClosed.Load() && now-time.Duration(c.lastPollTime.Load()) > disconnectionPollInterval {
		// If the descriptor is closed concurrently, isPeerClosed is true whatever this poll reports.
		if hasPollEvent(c.descriptor, pollPeerClosed) {
			c.isPeerClosed.Store(true)
		}
		c.lastPollTime.Store(int64(now))
	}
	return c.isPeerClosed.Load()
}
