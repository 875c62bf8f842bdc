package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// computeHedgeTime returns the time from which the overdue section s is hedged, unless a further reply arrives first.
//
// A hedge can triple the replies of a query, which would keep a queue that delays all members from draining. Such a
// queue delays the members alike, whereas a quorum has at least one member that answers while two are paused. A query
// is therefore hedged as soon as a member is later than those that have answered it.
func (s *section) computeHedgeTime() time.Duration {
	counted, overload := s.round.Counted(), &s.group.overload
	if s.phase != abd.PhaseQuery || counted.IsQuorum() || !s.expectsQuorum() || overload.isRouteTooLong(s.minTimeout) {
		return s.sendTime // The other phases go to all members anyway.
	}
	if counted == 0 {
		return never
	}
	roundTrip, missingCount := time.Duration(0), quorum.Size
	for memberIndex := range counted.All() {
		roundTrip = max(roundTrip, s.getMember(memberIndex).lastRoundTrips.query)
		missingCount--
	}
	maxSilence := overload.getHedgeDelay(roundTrip, roundTrip+min(roundTrip/hedgeMarginDivisor, maxHedgeMargin))
	if !overload.isSlow(s.phase) {
		return s.sendTime + maxSilence
	}
	lateTimes := make([]time.Duration, 0, quorum.MemberCount)
	for memberIndex := range (s.outstanding &^ counted).All() {
		lateTimes = append(lateTimes, max(s.sendTime, s.getMember(memberIndex).getActiveTime(maxSilence))+maxSilence)
	}
	slices.Sort(lateTimes)
	return lateTimes[len(lateTimes)-missingCount]
}

// getActiveTime returns the last time at which the member was transmitting replies that take longer than roundTrip,
// or 0. On a shared link, the member that returns the values is slower than the others, and so would its substitute be.
func (m *member) getActiveTime(roundTrip time.Duration) time.Duration {
	tolerance := max(m.delays.getHedgeDelay(abd.PhaseQuery)-roundTrip, 0)
	if progressTime := m.direct.peer.GetProgressTime(m.now); progressTime > m.lastReplyTime {
		return progressTime + tolerance
	} else if m.lastRoundTrips.query > roundTrip {
		return m.lastReplyTime + tolerance
	}
	return 0
}
