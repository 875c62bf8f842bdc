package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// memberSelection is the destination of a first query.
type memberSelection struct {
	queried quorum.Set
	// valueSources is the subset of queried that returns values.
	valueSources quorum.Set
}

// selectMembers normally returns the three healthiest members. While all are healthy, every coordinator selects the
// same three, so only those wake up for queries. Different groups start at different members, which spreads the load
// over the zones.
//
// In a cluster with relays, a call would wait for the slowest of many hosts. Its queries therefore go to every member
// that answers, also a late one, and three return values, so that any quorum decides them (journal/store-phase.md).
func (q *groupQueue) selectMembers(b *batch) (selection memberSelection) {
	order, availableCount := q.health.Rank(q.now, q.getExpectedDelay(), q.group.firstMemberIndex)
	// A backlog drains only if new queries avoid it. Their hedges would otherwise take the capacity that it needs.
	var backlogDelays [quorum.MemberCount]time.Duration
	for memberIndex := range q.links {
		backlogDelays[memberIndex] = q.links[memberIndex].getBacklogDelay(abd.PhaseQuery)
	}
	if backlogDelays != [quorum.MemberCount]time.Duration{} {
		slices.SortStableFunc(order[:availableCount], func(a, b int) int {
			return cmp.Compare(backlogDelays[a], backlogDelays[b])
		})
	}
	queriedCount, sourceCount := quorum.Size, 1
	if q.isRelayable(len(b.body)) && b.entryCount <= maxRedundantEntryCount {
		queriedCount, sourceCount = max(availableCount, quorum.Size), quorum.Size
	}
	queried, zone := order[:queriedCount], q.config.Zone
	for position, memberIndex := range queried {
		selection.queried |= quorum.SetOf(memberIndex)
		if zone != "" && zone == q.group.Members[memberIndex].Zone && backlogDelays[memberIndex] == 0 {
			queried[0], queried[position] = memberIndex, queried[0]
		}
	}
	for _, memberIndex := range queried[:sourceCount] {
		selection.valueSources |= quorum.SetOf(memberIndex)
	}
	return selection
}

// getHedgeDelay returns the time after which a request of phase is overdue.
func (q *groupQueue) getHedgeDelay(phase abd.Phase) time.Duration {
	duration := q.queryDuration
	if phase == abd.PhaseStore {
		duration = max(duration, q.storeDuration)
	}
	return minHedgeDelay + 2*duration.Mean()
}

// getExpectedDelay returns the time within which a healthy member answers any request.
func (q *groupQueue) getExpectedDelay() time.Duration { return q.getHedgeDelay(abd.PhaseStore) }

func (q *groupQueue) filterMembers(isIncluded func(member *link) bool) (members quorum.Set) {
	for memberIndex := range q.links {
		if isIncluded(&q.links[memberIndex]) {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members
}

func (q *groupQueue) getResponsiveMembers() quorum.Set {
	now, expectedDelay := q.now, q.getExpectedDelay()
	return q.filterMembers(func(member *link) bool { return member.health.IsResponsive(now, expectedDelay) })
}

// hasOutage reports whether a quorum of the members is down or silent.
func (q *groupQueue) hasOutage() bool {
	now, expectedDelay := q.now, q.getExpectedDelay()
	return q.filterMembers(func(member *link) bool { return member.health.HasOutage(now, expectedDelay) }).IsQuorum()
}

// getBroadcastMembers returns all members but the silent ones, which get only an occasional frame.
func (q *groupQueue) getBroadcastMembers() quorum.Set {
	now, expectedDelay := q.now, q.getExpectedDelay()
	return q.filterMembers(func(member *link) bool {
		return !member.health.IsSilent(now, expectedDelay) || member.health.IsProbeDue(now)
	})
}

// getProbedMembers returns the members whose round trip has not been measured for probeInterval. A congested group
// gets no probes.
func (q *groupQueue) getProbedMembers() quorum.Set {
	if q.now < max(q.congestion.endTime, q.probe.endTime) || q.congestion.queryDelay.Mean() > maxProbedRoundTrip {
		return 0
	}
	return q.filterMembers(func(member *link) bool { return !q.isBulk && member.roundTrip.needsProbe(q.now) })
}
