package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// maxReservationDelay is the time beyond the expected delay for which a Delete awaits a late member.
const maxReservationDelay = 100 * time.Millisecond

// getAwaitedMembers returns the members without whose replies the round of b is not exhaustive. A member that is only
// late counts if it may have the reservation without which a Delete fails.
func (q *groupQueue) getAwaitedMembers(b *batch) quorum.Set {
	if !b.round.LacksReservations() {
		return q.getResponsiveMembers()
	}
	now, expectedDelay := q.now, q.getExpectedDelay()
	awaited := q.filterMembers(func(member *link) bool { return !member.health.HasOutage(now, expectedDelay) })
	if q.isPastReservationDelay(b) {
		awaited &^= b.outstanding &^ q.getResponsiveMembers()
	}
	return awaited
}

// awaitsReservation reports whether t is a Delete that stays in b for the reply of such a member. A repetition of its
// query would discard that reply, and the next one would be as late.
func (q *groupQueue) awaitsReservation(b *batch, t *task) bool {
	return t.operation.Kind == KindDelete && b.round.LacksReservations() && !q.isPastReservationDelay(b) &&
		b.outstanding&q.getAwaitedMembers(b) != 0
}

func (q *groupQueue) isPastReservationDelay(b *batch) bool {
	return q.now-b.sendTime >= q.getExpectedDelay()+maxReservationDelay
}
