package gateway

import "time"

// readWallClock returns the time in Unix microseconds, the unit of the counters of tags.
func readWallClock() uint64 { return uint64(time.Now().UnixMicro()) }

// turnClock holds the time of a connection's current turn, and the timer that causes a later turn.
type turnClock struct {
	notifier   *notifier
	timeout    time.Duration // timeout is Config.Timeout.
	now        time.Duration // now is the start of the current turn.
	retryTimer *time.Timer
	retryTime  time.Duration // retryTime is the expiry of retryTimer.
	// stopTime is the last time at which a command starts during a shutdown. It is 0 until then.
	stopTime time.Duration
}

func (c *turnClock) isPastStopTime() bool { return c.stopTime != 0 && c.now > c.stopTime }

func (c *turnClock) computeDeadline() time.Duration {
	if c.isPastStopTime() {
		return c.stopTime + c.timeout
	}
	return c.now + c.timeout
}

// scheduleRetry gives the connection another turn within retryInterval.
func (c *turnClock) scheduleRetry() { c.scheduleTurn(c.now + retryInterval) }

// scheduleTurn gives the connection another turn by turnTime. If that turn is earlier, the caller repeats the call.
func (c *turnClock) scheduleTurn(turnTime time.Duration) {
	if c.now < c.retryTime && c.retryTime <= turnTime {
		return
	}
	c.retryTime = turnTime
	if c.retryTimer == nil {
		c.retryTimer = time.AfterFunc(turnTime-c.now, func() { c.notifier.notify(eventProgress) })
	} else {
		c.retryTimer.Reset(turnTime - c.now)
	}
}

// waitForMemory follows a failed reservation, and reports whether the connection repeats it in a later turn.
// waitStartTime is the time of the first failure, which the caller resets to 0 after a success. An expired wait
// also ends that of the next commands, unless their inputTime is later.
func (c *turnClock) waitForMemory(waitStartTime *time.Duration, inputTime time.Duration) bool {
	if *waitStartTime == 0 || inputTime > *waitStartTime+c.timeout {
		*waitStartTime = c.now
	}
	c.scheduleRetry()
	return c.now-*waitStartTime < c.timeout
}
