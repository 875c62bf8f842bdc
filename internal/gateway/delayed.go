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
	pauseCount          uint64 // pauseCount is the number of pauses that the other fields account for.
	isActive            bool
	includesNextCommand bool // includesNextCommand is true if the next command began while isActive was true.
	mayHaveBlocked      bool // mayHaveBlocked is true if the client may have been unable to send during the pause.
	byteCount           int
	// waitStartTime is the time of the last read if that emptied the socket, and otherwise 0.
	waitStartTime time.Duration
	totalWaitTime time.Duration
}

// recordRead accounts for a read of byteCount bytes.
func (d *delayedInput) recordRead(byteCount int, isDrained bool, now time.Duration) {
	d.byteCount += byteCount
	d.mayHaveBlocked = d.mayHaveBlocked || d.byteCount >= minReceiveWindowBytes
	if d.waitStartTime != 0 {
		waitTime := now - d.waitStartTime
		if !isDrained || byteCount >= minReceiveWindowBytes {
			waitTime = min(waitTime, maxBusyWaitTime)
		}
		d.totalWaitTime += waitTime
	}
	d.waitStartTime = 0
	if isDrained {
		d.waitStartTime = now
	}
}

// hasCaughtUp reports whether all input from before the end of the pause has been read. It adds up the waits and does
// not require one long wait, which a client that sends continuously would never allow.
func (d *delayedInput) hasCaughtUp(roundTrip time.Duration) bool {
	isSenderEmpty := !d.mayHaveBlocked || d.totalWaitTime >= catchUpTime+catchUpRoundTripCount*roundTrip
	return (d.waitStartTime != 0 && isSenderEmpty) || d.byteCount > maxDelayedBytes
}

// recordPauseCount starts a new period of delayed input if pauseCount has increased. A client cannot send the commands
// that it has queued until its handshake ends, so isAfterHandshake implies that it may have blocked.
func (d *delayedInput) recordPauseCount(pauseCount uint64, isAfterHandshake bool) {
	if pauseCount != d.pauseCount {
		*d = delayedInput{pauseCount: pauseCount, isActive: true, mayHaveBlocked: d.mayHaveBlocked || isAfterHandshake}
	}
}

// deactivate follows a true result of hasCaughtUp.
func (d *delayedInput) deactivate(hasIncompleteCommand bool) {
	*d = delayedInput{pauseCount: d.pauseCount, includesNextCommand: hasIncompleteCommand}
}

// refuseDelayedWrites fails the accesses of the command that was just parsed, if it is a delayed SET, DEL or CREATE.
func (d *delayedInput) refuseDelayedWrites(accesses []access) {
	if !d.isActive && !d.includesNextCommand {
		return
	}
	d.includesNextCommand = false
	for index := range accesses {
		if current := &accesses[index]; current.kind.IsPlainWrite() {
			current.isDone, current.err = true, errDelayed
		}
	}
}

// checkAbandoned is the coordinator.Call.IsAbandoned of c. It runs on a goroutine of the coordinator.
func (c *call) checkAbandoned(hasLaterWrite bool) bool {
	now, pauseCount := c.owner.server.pauses.observeTime()
	isAbandoned := pauseCount != c.arrival.pauseCount ||
		((hasLaterWrite || now-c.readTime > maxWriteDelay) && c.owner.socket.checkDisconnected(now))
	c.wasAbandoned = c.wasAbandoned || isAbandoned
	return isAbandoned
}
