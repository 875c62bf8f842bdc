package coordinator

import (
	"math/bits"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// narrowQuery sends a large batch of queries to three hosts instead of five, and asks one of them for the values
// instead of three (journal/narrow-queries.md). The batch must then wait for all three, so a host with an overdue
// request is not used. The health of the members is not enough for that:
//  1. A host pauses. A late relay lowers the health of no member.
//  2. Three of five batches keep going to that host, and each waits for its hedge.
//  3. That ends only when the members have been silent for 100 ms.
type narrowQuery struct {
	// hosts are in the order of preference.
	hosts [quorum.MemberCount]*host
	// usable holds the sections that each of hosts may get. It is empty for a batch that is not narrow.
	usable [quorum.MemberCount]wire.SectionSet
}

// planNarrowQuery returns the plan for the new batch b of h. Successive batches start at different hosts, which
// spreads the load and keeps every mirror and round trip current. With Config.Zone, they start in that zone.
func (h *hostSet) planNarrowQuery(b *batch) (plan narrowQuery) {
	if b.phase != abd.PhaseQuery || b.present.Count() == 1 {
		return plan
	}
	firstSection := bits.TrailingZeros64(uint64(b.present))
	members := &h.groups[firstSection].members
	if len(b.tasks) < members.config.MinNarrowOperationCount {
		return plan
	}
	h.largeQueryCount++
	firstIndex := h.largeQueryCount * quorum.Size % quorum.MemberCount
	roundTrips := make([]time.Duration, 0, quorum.MemberCount)
	for index := range h.hosts {
		sample := h.hosts[index].members[firstSection]
		if sample.isHealthy() {
			roundTrips = append(roundTrips, sample.roundTrip.average)
		}
		if members.isInOwnZone(sample.index) {
			firstIndex = index
		}
	}
	nearLimit := computeNearLimit(roundTrips)
	for position := range plan.hosts {
		candidate := &h.hosts[(firstIndex+position)%quorum.MemberCount]
		plan.hosts[position] = candidate
		switch {
		case candidate.members[firstSection].roundTrip.average <= nearLimit:
			// An overdue store excludes a member too. The mirror of a paused node answers queries on time, but with old
			// tags, so that reads would need a second query.
			plan.usable[position] = b.present &^
				candidate.backlogs.query.getLateSections(members.delays.getHedgeDelay(abd.PhaseQuery), members.now) &^
				candidate.backlogs.store.getLateSections(members.delays.getHedgeDelay(abd.PhaseStore), members.now)
		case h.largeQueryCount%wideQueryPeriod == 0:
			return narrowQuery{}
		}
	}
	return plan
}

// selectMembers returns the receivers of s and the one that returns values, or no member if fewer than three qualify.
func (q *narrowQuery) selectMembers(s *section) (queried, valueSource quorum.Set) {
	position := &s.group.queue.position
	for index, candidate := range q.hosts {
		if q.usable[index]&position.getSectionBit() == 0 {
			continue
		}
		receiver := candidate.members[position.sectionIndex]
		if !receiver.isHealthy() {
			continue
		}
		if queried |= quorum.SetOf(receiver.index); valueSource == 0 {
			valueSource = queried
		}
		if queried.IsQuorum() {
			return queried, valueSource
		}
	}
	return 0, 0
}
