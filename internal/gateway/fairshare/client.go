package fairshare

import (
	"container/list"
	"sync/atomic"
	"time"
)

// Waker is notified when a waiting Client has got its lease. Wake must not block or call the Limiter.
type Waker interface{ Wake() }

// Client is the state of one connection.
type Client struct {
	Limiter *Limiter
	Waker   Waker

	isWaiting atomic.Bool
	// Limiter.mutex guards the remaining fields.
	waiter  *waiter // waiter is nil unless a request is waiting, or its lease has not been taken.
	ownCost int     // ownCost is the sum of the leases that have not ended, including expired ones.
	// progressGeneration is the last period in which a lease ended, or ownCost was 0.
	progressGeneration uint32
	// From idleTime on, the client has been idle for longer than its last lease took. It is 0 before the first one.
	idleTime    time.Duration
	bulkEndTime time.Duration
}

type waiter struct {
	request Request
	lane    *lane
	element *list.Element
	deficit int
	lease   Lease
}

// Request describes the commands that a client is ready to start.
type Request struct {
	// FirstCost is that of the first command, which a lease always covers. TotalCost estimates that of all commands
	// which could join its batch. HasMore is true if further input waits behind them.
	FirstCost, TotalCost int
	HasMore              bool
	// HasNames is false if the first command needs no node.
	HasNames bool
}

// Lease is the permission to run one batch. The zero value is no lease.
type Lease struct {
	lane       *lane
	cost       int
	startTime  time.Duration
	generation uint32
	// precedingCost is Limiter.startedCost before the first lease that was in progress at startTime.
	precedingCost int
	isProbe       bool
	// MaxCost is the cost of the commands after which the batch ends. It is 0 if there is no such limit.
	MaxCost int
}

// IsValid reports whether l has been granted and has not ended.
func (l *Lease) IsValid() bool { return l.lane != nil }

// IsWaiting reports whether a request of c waits for its lease.
func (c *Client) IsWaiting() bool { return c.isWaiting.Load() }

// RequestLease sets lease, or returns false and calls c.Waker once a repeated call will succeed.
func (c *Client) RequestLease(user *User, request Request, now time.Duration, lease *Lease) bool {
	l := c.Limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.waiter == nil {
		selected := l.selectLane(c, user, request, now)
		if limit, isRestricted := l.computeLimit(selected, now); selected.waiters.Len() == 0 &&
			l.hasRoom(selected, request, limit, isRestricted) {
			*lease = l.startLease(c, selected, request, computeQuantum(limit, isRestricted), now)
			return true
		}
		l.addWaiter(c, selected, request)
		l.grantLeases(selected, now)
	}
	if c.waiter.element != nil {
		return false
	}
	*lease, c.waiter = c.waiter.lease, nil
	return true
}

// CancelRequest ends the wait of c, or returns the lease that it has not taken.
func (c *Client) CancelRequest(now time.Duration) {
	l := c.Limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case c.waiter == nil:
	case c.waiter.element != nil:
		l.removeWaiter(c)
	default:
		l.endLease(c, &c.waiter.lease, now)
	}
	c.waiter = nil
}

// BypassIdleLane ends a wait that has lasted since startTime with a lease, unless its lane has served others meanwhile.
// A refusal would then be the result of an outage, and not of an overload.
func (c *Client) BypassIdleLane(startTime, now time.Duration) {
	l := c.Limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.isWaiting.Load() && c.waiter.lane.lastSuccessTime <= startTime {
		l.grantLease(c, minQuantum, now)
	}
}

// IsWaitingInLoneLoad reports whether c waits in a bulk lane that is not restricted. Only its own load delays it.
func (c *Client) IsWaitingInLoneLoad(now time.Duration) bool {
	l := c.Limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return c.isWaiting.Load() && c.waiter.lane.class >= classBulk && now >= l.contentionEndTime
}

// SetCost replaces the estimate of lease with the cost of the commands that it covers.
func (c *Client) SetCost(lease *Lease, commandCost int) {
	if deltaCost := BatchCost + commandCost - lease.cost; deltaCost != 0 {
		c.Limiter.mutex.Lock()
		defer c.Limiter.mutex.Unlock()
		c.Limiter.addCost(c, lease, deltaCost)
		c.Limiter.startedCost += deltaCost
	}
}

// Outcome tells what the duration of a lease says about the queues.
type Outcome uint8

// The outcomes of a lease.
const (
	OutcomeNone  Outcome = iota // It has failed, or has needed no node.
	OutcomeRead                 // It has only read.
	OutcomeWrite                // It has written.
)

// EndLease releases lease, if that is valid.
func (c *Client) EndLease(lease *Lease, outcome Outcome, now time.Duration) {
	if !lease.IsValid() {
		return
	}
	l := c.Limiter
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency := max(now-lease.startTime, 0)
	if outcome != OutcomeNone {
		isUnloaded := lease.isProbe || l.startedCost-lease.precedingCost < lease.cost+2*minWindow
		l.window.recordLatency(outcome == OutcomeWrite, lease.cost, latency, isUnloaded)
		c.idleTime, lease.lane.lastSuccessTime = now+latency, now
		lease.lane.succeededCost += lease.cost
	}
	if l.window.hasStandingQueue {
		l.restrictIfLarge(lease.lane, now)
	}
	l.endLease(c, lease, now)
}
