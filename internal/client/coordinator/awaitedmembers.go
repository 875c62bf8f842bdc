package coordinator

import "github.com/korimo/quoreg/internal/protocol/quorum"

// getAwaitedMembers returns the members without whose replies the round of b is not exhaustive. A member that is only
// late counts if it may have the reservation without which a Delete fails.
func (q *groupQueue) getAwaitedMembers(b *batch) quorum.Set {
	if !b.round.LacksReservations() {
		return q.getResponsiveMembers()
	}
	now, expectedDelay := q.now, q.getExpectedDelay()
	return q.filterMembers(func(member *link) bool { return !member.health.HasOutage(now, expectedDelay) })
}
