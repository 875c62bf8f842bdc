package fairshare

import (
	"container/list"
	"time"
)

// class separates the requests of one user, so that its small ones do not wait for its large ones.
type class uint8

const (
	// The next three are for single, small and large requests of clients that are mostly idle.
	classIdleSingle class = iota
	classIdleSmall
	classIdleLarge
	classSingle
	classSmall
	classBulk
	// classStalled is for the large requests of a client whose earlier leases have expired. They probably wait for a
	// group without a quorum too, and would use the limit of a lane for much longer than others.
	classStalled
	classCount
)

// User holds the lanes of one user. The zero value is ready for use with one Limiter.
type User struct {
	lanes            [classCount]lane
	waitingLaneCount int
}

// lane holds the requests of one user and class.
type lane struct {
	user       *User
	class      class
	inProgress costCounter
	waiters    list.List // waiters holds a *Client for each waiting request.
	// waitGeneration is the period since which waiters has not been empty, and leaseGeneration that of the last lease.
	waitGeneration, leaseGeneration     uint32
	restrictionEndTime, lastSuccessTime time.Duration
	// succeededCost covers the leases that have succeeded in this period, if the lane has waiters.
	succeededCost int
	// stallStartTime is the time since which the lane has had waiters, and more leases have expired than succeeded.
	stallStartTime time.Duration
}

// detectStall precedes the end of the period generation.
func (l *lane) detectStall(generation uint32, now time.Duration) {
	l.inProgress.getCost(generation)
	if expiredCost := l.inProgress.previous; expiredCost < l.succeededCost {
		l.stallStartTime = 0
	} else if expiredCost > 0 && l.stallStartTime == 0 {
		l.stallStartTime = now
	}
	l.succeededCost = 0
}

// costCounter sums the leases of two periods. Older ones have expired, so that commands which wait for an unavailable
// group or for their client do not stop the others.
type costCounter struct {
	generation        uint32
	current, previous int
}

func (c *costCounter) getCost(generation uint32) int {
	if age := generation - c.generation; age == 1 {
		*c = costCounter{generation: generation, previous: c.current}
	} else if age > 1 {
		*c = costCounter{generation: generation}
	}
	return c.current + c.previous
}

func (c *costCounter) addCost(deltaCost int, leaseGeneration, generation uint32) {
	c.getCost(generation)
	switch generation - leaseGeneration {
	case 0:
		c.current += deltaCost
	case 1:
		c.previous += deltaCost
	}
}
