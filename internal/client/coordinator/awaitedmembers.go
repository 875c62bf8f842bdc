package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxReservationDelay is the time beyond the expected delay for which a Delete awaits a late member.
const maxReservationDelay = 100 * time.Millisecond

// getAwaitedMembers returns the members without whose replies the round of s is not exhaustive. A member that is only
// late counts if it may have the reservation without which a Delete fails.
func (s *section) getAwaitedMembers() quorum.Set {
	if !s.round.LacksReservations() {
		return s.getResponsiveMembers()
	}
	awaited := quorum.AllMembers &^ s.group.members.filter((*member).hasOutage)
	if s.isPastReservationDelay() {
		awaited &^= s.outstanding &^ s.getResponsiveMembers()
	}
	return awaited
}

// getResponsiveMembers returns the members whose replies to s are worth waiting for.
func (s *section) getResponsiveMembers() quorum.Set {
	members := &s.group.members
	if !s.awaitsLateMembers() {
		return members.getResponsive()
	}
	return members.filter(func(m *member) bool { return m.now < s.computeWaitEndTime(m) })
}

// awaitsLateMembers reports whether the tasks that a quorum has not decided wait for an overdue member. Behind a relay,
// a query goes to all members at once, so its repetition would only queue behind it. When two members are stale, that
// and the write-backs would double the load whenever one of the others is late.
func (s *section) awaitsLateMembers() bool { return s.phase != abd.PhaseStore && s.isRelayable() }

// computeWaitEndTime returns the time until which a section with awaitsLateMembers waits for m. That is until its
// oldest unanswered query has taken as long as a write-back would. If the quorum so far includes a member that has
// missed stores, most reads would write back and not just the few that overlap a write, so the wait is longer.
func (s *section) computeWaitEndTime(m *member) time.Duration {
	if m.hasOutage() {
		return 0
	}
	startTime := m.now - m.getBacklogAge(wire.KindQuery, 0)
	if s.outstanding.Contains(m.index) {
		startTime = min(startTime, s.sendTime)
	}
	endTime := startTime + max(m.delays.getHedgeDelay(abd.PhaseQuery), minHedgeDelay+m.delays.store.Mean())
	if m.now >= endTime && !(s.round.Counted() &^ s.group.members.health.GetAvoided(m.now)).IsQuorum() {
		return max(endTime, startTime+backlogTolerance)
	}
	return endTime
}

// computeDecisionTime returns the time until which the overdue section s, which has a quorum, waits for late members.
func (s *section) computeDecisionTime() (decisionTime time.Duration) {
	if !s.awaitsLateMembers() {
		return 0
	}
	for memberIndex := range s.outstanding.All() {
		decisionTime = max(decisionTime, s.computeWaitEndTime(s.getMember(memberIndex)))
	}
	return decisionTime
}

// isComplete reports whether s, which has just got a reply and has a quorum, expects no further one.
func (s *section) isComplete() bool {
	members := &s.group.members
	if s.awaitsLateMembers() {
		return members.now >= s.computeDecisionTime()
	}
	return (s.phase == abd.PhaseQuery && s.isHedged) || s.outstanding&members.getResponsive() == 0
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
	return hasCapacity || s.outstanding&s.getResponsiveMembers() != 0
}
