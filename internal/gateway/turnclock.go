package gateway

import "time"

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
func (c *turnClock) scheduleRetry() {
	if c.now < c.retryTime {
		return
	}
	c.retryTime = c.now + retryInterval
	if c.retryTimer == nil {
		c.retryTimer = time.AfterFunc(retryInterval, func() { c.notifier.notify(eventProgress) })
	} else {
		c.retryTimer.Reset(retryInterval)
	}
}

// waitForMemory follows a failed reservation, and reports whether the connection repeats it in a later turn.
// waitStartTime is the time of the first failure, which the caller resets to 0 after a success.
func (c *turnClock) waitForMemory(waitStartTime *time.Duration) bool {
	if *waitStartTime == 0 {
		*waitStartTime = c.now
	}
	c.scheduleRetry()
	return c.now-*waitStartTime < c.timeout
}
