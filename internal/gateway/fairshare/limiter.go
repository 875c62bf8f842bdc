// Package fairshare limits the work that a gateway has in progress, so that one user's or connection's backlog waits in
// front of the gateway, and not in the queues that all share.
//
// A client needs a Lease for each batch of commands. Its user and the size of its demand select a lane. A lane that
// may be causing a queue is restricted: the users that are waiting share the window equally, then their lanes, and the
// clients of a lane take turns by deficit round robin. Other lanes have a much higher limit, so their requests pass.
//
// The package has no clock, and does no I/O. All methods are safe for concurrent use, if each Client has one caller.
package fairshare

import (
	"slices"
	"sync"
	"time"
)

// Limiter holds the state of all users.
type Limiter struct {
	mutex      sync.Mutex
	window     window
	inProgress costCounter
	// startedCost is the sum of all leases so far. It may overflow.
	startedCost    int
	iterationCount int
	// waitingLanes holds the lanes that have waiting clients, and waitingUserCount counts their users.
	waitingLanes     []*lane
	waitingUserCount int
	demand           demandState
	// activeLaneCount counts the lanes that have had a lease in this period, and lastActiveLaneCount in the last one.
	activeLaneCount, lastActiveLaneCount int
	// Bulk loads are restricted until contentionEndTime. interactiveClient has last extended it from otherEndTime.
	contentionEndTime, otherEndTime time.Duration
	interactiveClient               *Client
	// lastUser has made the last request with a name, at lastUserTime. Several users are active until sharingEndTime.
	lastUser                     *User
	lastUserTime, sharingEndTime time.Duration
}

// NewLimiter returns a limiter without clients.
func NewLimiter() *Limiter {
	return &Limiter{window: window{size: initialWindow, period: minPeriod, generation: probeIntervalPeriodCount}}
}

// RecordIteration precedes each iteration of the gateway's dispatcher, and reports whether bulk loads are restricted.
// Unless that waits, a period lasts for several iterations, so that a lease does not expire only because the gateway
// is busy.
func (l *Limiter) RecordIteration(now time.Duration, followsWait bool) (isContended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.iterationCount++
	if (followsWait || l.iterationCount >= minPeriodIterationCount) && now-l.window.periodStartTime >= l.window.period {
		l.iterationCount = 0
		l.endPeriod(now)
	}
	return now < l.contentionEndTime
}

func (l *Limiter) endPeriod(now time.Duration) {
	for _, waiting := range l.waitingLanes {
		waiting.detectStall(l.window.generation, now)
		if l.isRestricted(waiting, now) && waiting.waitGeneration != l.window.generation {
			l.demand = demandBacklogged
			if !l.window.isProbing && now < min(waiting.restrictionEndTime, l.sharingEndTime) {
				waiting.restrictionEndTime = now + restrictionTime
			}
		}
	}
	l.window.endPeriod(now, l.demand, l.inProgress.getCost(l.window.generation))
	l.demand, l.lastActiveLaneCount, l.activeLaneCount = demandSatisfied, l.activeLaneCount, 0
	for _, waiting := range slices.Backward(l.waitingLanes) { // A grant removes only its own lane.
		l.grantLeases(waiting, now)
	}
}

// selectLane classifies request, and records whether it contends with bulk loads.
func (l *Limiter) selectLane(c *Client, user *User, request Request, now time.Duration) *lane {
	demand, isIdle := BatchCost+request.TotalCost+c.ownCost, c.ownCost == 0 && now > c.idleTime && !request.HasMore
	selected := classBulk
	switch {
	case isIdle && demand <= maxSingleCost:
		selected = classIdleSingle
	case isIdle && demand <= maxSmallCost:
		selected = classIdleSmall
	case isIdle && c.idleTime != 0 && now >= c.bulkEndTime:
		selected = classIdleLarge
	case demand <= maxSingleCost && !request.HasMore:
		selected = classSingle
	case demand <= maxSmallCost && !request.HasMore:
		selected = classSmall
	case c.ownCost > 0 && l.window.generation-c.progressGeneration > 1:
		selected = classStalled
	}
	if request.HasNames {
		l.recordContention(c, user, selected, now)
	}
	selectedLane := &user.lanes[selected]
	if selectedLane.user == nil {
		selectedLane.user, selectedLane.class = user, selected
	}
	return selectedLane
}

// recordContention restricts the bulk loads if a second user or an interactive client needs the nodes. The small
// requests with which a load begins or ends do not count.
func (l *Limiter) recordContention(c *Client, user *User, selected class, now time.Duration) {
	if user != l.lastUser && l.lastUser != nil {
		l.sharingEndTime = l.lastUserTime + contentionTime
		l.otherEndTime = max(l.otherEndTime, l.sharingEndTime)
		l.contentionEndTime = max(l.contentionEndTime, l.otherEndTime)
	}
	l.lastUser, l.lastUserTime = user, now
	switch {
	case selected >= classBulk:
		c.bulkEndTime = now + bulkTime
		if c == l.interactiveClient {
			l.interactiveClient, l.contentionEndTime = nil, l.otherEndTime
		}
	case now >= c.bulkEndTime:
		if c != l.interactiveClient {
			l.interactiveClient, l.otherEndTime = c, l.contentionEndTime
		}
		l.contentionEndTime = now + contentionTime
	}
}

// restrictIfLarge restricts current if it has at least half of an equal share of the standing queue.
//
// It does so only for the sake of another user, because a restriction can cost throughput. A busy gateway sends larger
// batches, so its latency rises long before it is saturated. The window takes that for a queue, and can settle below
// the offered load. The backlog then never drains, and keeps the lane restricted.
func (l *Limiter) restrictIfLarge(current *lane, now time.Duration) {
	if now >= l.sharingEndTime {
		return
	}
	equalCost := l.inProgress.getCost(l.window.generation) / max(l.lastActiveLaneCount, 1)
	if current.class < classBulk && current.inProgress.getCost(l.window.generation) >= max(minWindow, equalCost/2) {
		if now >= current.restrictionEndTime {
			l.window.startProbe() // The queue may be a delay that the lane has not caused.
		}
		current.restrictionEndTime = now + restrictionTime
	}
}

// isRestricted exempts a lane whose leases keep expiring. They wait for an unavailable group, and cause no queue.
func (l *Limiter) isRestricted(current *lane, now time.Duration) bool {
	if current.waiters.Len() > 0 && current.stallStartTime != 0 && now-current.stallStartTime >= standingQueueTime {
		return false
	}
	if current.class >= classBulk {
		return now < l.contentionEndTime
	}
	return now < current.restrictionEndTime
}

// computeLimit returns the cost in progress from which the clients of current wait.
func (l *Limiter) computeLimit(current *lane, now time.Duration) (limit int, isRestricted bool) {
	if !l.isRestricted(current, now) {
		limit = minRelaxedLimit
		if current.class == classIdleLarge {
			limit = minIdleLargeLimit
		}
		return max(relaxedFactor*l.window.getLimit(), limit), false
	}
	userCount, laneCount := l.waitingUserCount, current.user.waitingLaneCount
	if laneCount == 0 {
		userCount++
	}
	if current.waiters.Len() == 0 {
		laneCount++
	}
	return max(l.window.getLimit()/(userCount*laneCount), 1), true
}

// computeQuantum returns Lease.MaxCost.
func computeQuantum(limit int, isRestricted bool) int {
	if !isRestricted {
		return 0
	}
	return max(limit/quantaPerLimit, minQuantum)
}

// estimateCost returns the cost of the lease for r.
func (r Request) estimateCost(quantum int) int {
	if quantum == 0 {
		return BatchCost + r.TotalCost
	}
	return BatchCost + min(r.TotalCost, max(quantum, r.FirstCost))
}

// hasRoom lets a command that exceeds the limit of a restricted lane run alone. A further one counts only with the part
// of its latency in which it delays others, so that large commands overlap on a long route.
func (l *Limiter) hasRoom(current *lane, request Request, limit int, isRestricted bool) bool {
	cost := current.inProgress.getCost(l.window.generation)
	if isRestricted && cost > 0 {
		return cost+int(l.window.serviceShare*float64(request.estimateCost(computeQuantum(limit, true)))) <= limit
	}
	return cost < limit
}

func (l *Limiter) startLease(c *Client, selected *lane, request Request, quantum int, now time.Duration) Lease {
	generation := l.window.generation
	if selected.leaseGeneration != generation {
		selected.leaseGeneration = generation
		l.activeLaneCount++
	}
	if c.ownCost == 0 {
		c.progressGeneration = generation
	}
	lease := Lease{
		lane: selected, startTime: now, generation: generation, MaxCost: quantum,
		precedingCost: l.startedCost - l.inProgress.getCost(generation), isProbe: l.window.isProbing && quantum > 0,
	}
	l.addCost(c, &lease, request.estimateCost(quantum))
	l.startedCost += lease.cost
	return lease
}

func (l *Limiter) addCost(c *Client, lease *Lease, deltaCost int) {
	lease.cost += deltaCost
	c.ownCost += deltaCost
	lease.lane.inProgress.addCost(deltaCost, lease.generation, l.window.generation)
	l.inProgress.addCost(deltaCost, lease.generation, l.window.generation)
}

func (l *Limiter) endLease(c *Client, lease *Lease, now time.Duration) {
	l.addCost(c, lease, -lease.cost)
	c.progressGeneration = l.window.generation
	ended := lease.lane
	lease.lane = nil
	if ended.waiters.Len() > 0 {
		l.grantLeases(ended, now)
	}
}

// grantLeases serves the waiting clients of current while it is below its limit. A command that costs several quanta
// waits for as many rounds.
func (l *Limiter) grantLeases(current *lane, now time.Duration) {
	limit, isRestricted := l.computeLimit(current, now)
	if isRestricted {
		l.demand = max(l.demand, demandRestricted)
	} else {
		l.demand = max(l.demand, demandRelaxed)
	}
	quantum := computeQuantum(limit, isRestricted)
	for current.waiters.Len() > 0 {
		first := current.waiters.Front().Value.(*Client)
		waiting := first.waiter
		if !l.hasRoom(current, waiting.request, limit, isRestricted) {
			return
		}
		waiting.deficit += quantum
		if isRestricted && waiting.deficit < waiting.request.FirstCost && current.waiters.Len() > 1 {
			current.waiters.MoveToBack(waiting.element)
			continue
		}
		l.grantLease(first, quantum, now)
	}
}

func (l *Limiter) grantLease(c *Client, quantum int, now time.Duration) {
	c.waiter.lease = l.startLease(c, c.waiter.lane, c.waiter.request, quantum, now)
	l.removeWaiter(c)
	c.Waker.Wake()
}

func (l *Limiter) addWaiter(c *Client, selected *lane, request Request) {
	if selected.waiters.Len() == 0 {
		selected.waitGeneration, selected.succeededCost, selected.stallStartTime = l.window.generation, 0, 0
		l.waitingLanes = append(l.waitingLanes, selected)
		selected.user.waitingLaneCount++
		if selected.user.waitingLaneCount == 1 {
			l.waitingUserCount++
		}
	}
	c.waiter = &waiter{request: request, lane: selected, element: selected.waiters.PushBack(c)}
	c.isWaiting.Store(true)
}

func (l *Limiter) removeWaiter(c *Client) {
	current := c.waiter.lane
	current.waiters.Remove(c.waiter.element)
	c.waiter.element = nil
	c.isWaiting.Store(false)
	if current.waiters.Len() == 0 {
		index := slices.Index(l.waitingLanes, current)
		l.waitingLanes = slices.Delete(l.waitingLanes, index, index+1)
		current.user.waitingLaneCount--
		if current.user.waitingLaneCount == 0 {
			l.waitingUserCount--
		}
	}
}
