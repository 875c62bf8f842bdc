package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// computeHedgeTime returns the time from which the overdue batch b is hedged, unless a further reply arrives first.
//
// A hedge can triple the replies of a query, which would keep a queue that delays all members from draining. Such a
// queue delays the members alike, whereas a quorum has at least one member that answers while two are paused. A query
// is therefore hedged as soon as a member is later than those that have answered it.
func (q *groupQueue) computeHedgeTime(b *batch) time.Duration {
	counted := b.round.Counted()
	if b.phase != abd.PhaseQuery || counted.IsQuorum() || !(counted | b.outstanding).IsQuorum() || q.isRouteTooLong(b) {
		return q.now // The other phases go to all members anyway.
	}
	if counted == 0 {
		return never
	}
	roundTrip, missingCount := time.Duration(0), quorum.Size
	for memberIndex := range counted.All() {
		roundTrip = max(roundTrip, q.links[memberIndex].queryBacklog.lastRoundTrip)
		missingCount--
	}
	maxSilence := roundTrip + min(roundTrip/hedgeMarginDivisor, maxHedgeMargin)
	if !q.congestion.isSlow(b.phase) {
		return b.sendTime + maxSilence
	}
	lateTimes := make([]time.Duration, 0, quorum.MemberCount)
	for memberIndex := range (b.outstanding &^ counted).All() {
		lateTimes = append(lateTimes, max(b.sendTime, q.links[memberIndex].getActiveTime(maxSilence))+maxSilence)
	}
	slices.Sort(lateTimes)
	return lateTimes[len(lateTimes)-missingCount]
}

// getActiveTime returns the last time at which the member was transmitting replies that take longer than roundTrip,
// or 0. On a shared link, the member that returns the values is slower than the others, and so would its substitute be.
func (m *link) getActiveTime(roundTrip time.Duration) time.Duration {
	tolerance := max(m.queue.getHedgeDelay(abd.PhaseQuery)-roundTrip, 0)
	if progressTime := m.direct.peer.GetProgressTime(m.queue.now); progressTime > m.lastReplyTime {
		return progressTime + tolerance
	} else if m.queryBacklog.lastRoundTrip > roundTrip {
		return m.lastReplyTime + tolerance
	}
	return 0
}

// isRouteTooLong reports whether b has no time to wait for the first reply even without a queue.
func (q *groupQueue) isRouteTooLong(b *batch) bool {
	return hedgedRoundTripCount*q.congestion.baseline > b.minTimeout && q.now >= q.congestion.endTime
}

// advanceHedge applies a reply to an overdue batch that still lacks a quorum.
func (q *groupQueue) advanceHedge(b *batch) {
	if b.retryCount > 0 && !b.isHedged {
		b.retryTime = min(b.retryTime, q.computeHedgeTime(b))
		q.table.scheduleTimer(b.retryTime)
	}
}
