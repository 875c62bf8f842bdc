package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// maxReservationDelay is the time beyond the expected delay for which a Delete awaits a late member.
const maxReservationDelay = 100 * time.Millisecond

// getAwaitedMembers returns the members without whose replies the round of s is not exhaustive. A member that is only
// late counts if it may have the reservation without which a Delete fails.
func (s *section) getAwaitedMembers() quorum.Set {
	members := &s.group.members
	if !s.round.LacksReservations() {
		return members.getResponsive()
	}
	awaited := quorum.AllMembers &^ members.filter((*member).hasOutage)
	if s.isPastReservationDelay() {
		awaited &^= s.outstanding &^ members.getResponsive()
	}
	return awaited
}

// awaitsReservation reports whether t is a Delete that stays in s for the reply of such a member. A repetition of its
// query would discard that reply, and the next one would be as late.
func (s *section) awaitsReservation(t *task) bool {
	return t.operation.Kind == KindDelete && s.round.LacksReservations() && !s.isPastReservationDelay() &&
		s.outstanding&s.getAwaitedMembers() != 0
}

func (s *section) isPastReservationDelay() bool {
	members := &s.group.members
	return members.now-s.sendTime >= members.delays.getExpectedDelay()+maxReservationDelay
}

// canAwaitClocks reports whether s stays in flight for the clock of a further member (R23). Sections that wait for
// silent members leave half of the group's limits to the other operations.
func (s *section) canAwaitClocks() bool {
	inFlight := s.group.queue.inFlight[s.phase]
	hasCapacity := 2*inFlight.sectionCount <= maxInFlightBatches && 2*inFlight.byteCount <= maxInFlightBytes
	return hasCapacity || s.outstanding&s.group.members.getResponsive() != 0
}
