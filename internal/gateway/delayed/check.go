package delayed

import (
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// ErrPaused refuses a write that a pause of the gateway has delayed.
var ErrPaused = fmt.Errorf("%w: the write was not applied, because a pause of the gateway for over %v delayed it",
	register.ErrUnavailable, MaxWriteDelay)

// ErrAbandoned refuses a write for any other reason of R24. It does not wrap register.ErrUnavailable, because the group
// has answered.
var ErrAbandoned = errors.New("the write was not applied, because it was delayed, its client may have given up, and " +
	"it could replace a newer write of another connection")

// Verdict is the decision on a plain write that has had its query, and has no tag yet.
type Verdict uint8

const (
	// Apply lets the write get its tag.
	Apply Verdict = iota
	// Wait ends this attempt. The write goes to a WaitQueue, and is then repeated.
	Wait
	// Refuse fails the write with the result of Check.GetRefusal.
	Refuse
)

// Check decides on the plain writes of one connection that are submitted together, and have one Age. Only a turn may
// call SelectClock. Any one goroutine at a time may call the other methods, which do not block.
type Check struct {
	Age
	tracker *Tracker
	// hasOverdueInput is true if one of the writes has no valid clock unless its client is still connected.
	hasOverdueInput bool
	// assumesOpenClient is true if the clock of one of the writes is too late for a client that has closed.
	assumesOpenClient bool
}

// NewCheck returns the Check for writes with age.
func (t *Tracker) NewCheck(age Age) Check { return Check{Age: age, tracker: t} }

// SelectClock returns the clock (R2) of a SET or DEL whose commands end in the batch with the stamp last. That is
// invocationTime, unless a full receive window has delayed the input and the client has closed:
//  1. The window fills at time 10, and SET a old stays in the send buffer.
//  2. The client closes, and starts SET a new elsewhere at time 20.
//  3. SET a old arrives at time 30, and its query precedes the store of SET a new. With the clock 30 it would win,
//     and with 10 it loses.
//
// A connected client keeps the later clock. With the earlier one, a write from before its call could replace it.
func (c *Check) SelectClock(invocationTime uint64, last *Stamp) uint64 {
	c.hasOverdueInput = c.hasOverdueInput || last.origin.isOverdue
	switch {
	case last.origin.blockedTime == 0:
	case c.tracker.isClosed.Load():
		return min(invocationTime, last.origin.blockedTime)
	default:
		c.assumesOpenClient = true
	}
	return invocationTime
}

// Decide returns the verdict on a write. hasLaterWrite is true if its query has found a version that another connection
// may have stored since Age.Sent. hasWaited is true if the write has been in a WaitQueue.
func (c *Check) Decide(hasLaterWrite, hasWaited bool) Verdict {
	t := c.tracker
	now, pauseCount := t.monitor.ObserveTime()
	// A prompt write without a later one is harmless, so "echo SET a 1 | nc -N" works. An old one is not, because the
	// query does not recognize a newer write whose clock is behind.
	needsOpenClient := hasLaterWrite || c.hasOverdueInput || now-c.ParseTime > MaxWriteDelay
	isClosed := (needsOpenClient || c.assumesOpenClient) && t.checkClosed(now)
	switch {
	case pauseCount != c.Sent.PauseCount:
		return Refuse
	case hasLaterWrite && c.mayHaveGivenUpUnnoticed(now):
		return Refuse
	case needsOpenClient && isClosed:
		return Refuse
	case isClosed: // The client has closed since SelectClock, which the next attempt calls again.
		return Wait
	case hasLaterWrite && !hasWaited && (t.mayWindowHideClose(now) || t.mayLinkHideClose(c.InputTime, now)):
		return Wait
	default:
		return Apply
	}
}

// mayHaveGivenUpUnnoticed reports whether the client may have given up, and no wait would show that. Its FIN may be
// behind a backlog or a link that stays saturated, or it may keep the connection open after its own timeout.
func (c *Check) mayHaveGivenUpUnnoticed(now time.Duration) bool {
	t := c.tracker
	return t.hasBacklog.Load() ||
		(t.saturation.isPersistent.Load() && t.mayLinkHideClose(c.InputTime, now)) ||
		t.monitor.readWallClock() > c.Sent.EarliestTime+toMicroseconds(t.monitor.timeout)
}

// GetRefusal returns the error of a write whose verdict was Refuse.
func (c *Check) GetRefusal() error {
	if c.tracker.monitor.pauseCount.Load() != c.Sent.PauseCount {
		return ErrPaused
	}
	return ErrAbandoned
}
