package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// phaseDelays holds moving averages of the time from a request to its quorum in one group.
type phaseDelays struct {
	query, store pacing.MovingAverage
}

// getHedgeDelay returns the time after which a request of phase is overdue.
func (d *phaseDelays) getHedgeDelay(phase abd.Phase) time.Duration {
	duration := d.query
	if phase == abd.PhaseStore {
		duration = max(duration, d.store)
	}
	return minHedgeDelay + 2*duration.Mean()
}

// getExpectedDelay returns the time within which a healthy member answers any request.
func (d *phaseDelays) getExpectedDelay() time.Duration { return d.getHedgeDelay(abd.PhaseStore) }

// memberTable holds the members of one group, and chooses those that get a request.
type memberTable struct {
	*loopContext
	description *groupDescription
	// isBulk reports that the connections of the members carry large values.
	isBulk  bool
	delays  phaseDelays
	health  health.Group
	byIndex [quorum.MemberCount]member
	// timed is the table of the same group for small values, whose round trips do not include the time for their bytes.
	timed *memberTable
}

// setDescription applies a later description of the group, or the first.
func (t *memberTable) setDescription(description *groupDescription) {
	cluster := t.routes.directory.Manifest.ClusterID
	for memberIndex, described := range description.Members {
		current := &t.byIndex[memberIndex]
		switch {
		case t.description == nil || current.address != described.Address:
			current.route = relayRoute{}
			current.roundTrip, current.memberDiagnosis = roundTripMeter{}, memberDiagnosis{}
		case t.description.View[memberIndex] != description.View[memberIndex]:
			current.route.discoveryTime = 0 // The member may have restarted with another relay port.
		}
		current.address = described.Address
		current.target = wire.Target{Cluster: cluster, Group: description.ID, MemberIndex: memberIndex}
		current.direct.peer.SetAddress(described.Address)
	}
	t.description = description
}

// initializeRequest makes the zero value r a request of phase without a body.
func (t *memberTable) initializeRequest(r *request, phase abd.Phase, sequence uint64) {
	r.kind, r.sequence, r.description = getRequestKind(phase), sequence, t.description
	if t.isBulk || (t.config.IsBackground && phase == abd.PhaseStore) {
		r.flags = wire.FlagBulk
	}
	if phase != abd.PhaseStore {
		r.flags |= wire.FlagKnowsExpiry
	}
}

// isRelayable reports whether a request with bodyBytes takes a relay where there is one.
func (t *memberTable) isRelayable(bodyBytes int) bool {
	return t.usesRelays() && !t.isBulk && bodyBytes <= maxRelayedBytes
}

// selectQueried returns the destination of a first query, and its subset that returns values.
//
// That is normally the three healthiest members. While all are healthy and equally near, the coordinators of one zone
// select the same three, so only those wake up for queries. Different groups start at different members, which spreads
// the load over the zones.
//
// In a cluster with relays, a call would wait for the slowest of many hosts. A query with isRedundant therefore goes to
// every member without a backlog, also a late one, and any quorum of the healthy ones includes one that returns values
// (journal/store-phase.md). With Config.Zone only one does, because bytes across zones cost more than that tail.
func (t *memberTable) selectQueried(isRedundant bool) (queried, valueSources quorum.Set) {
	order, availableCount := t.health.Rank(t.now, t.delays.getExpectedDelay(), t.description.firstMemberIndex)
	healthyCount := t.countHealthy(order[:availableCount])
	t.sortByDistance(order[:healthyCount])
	// A backlog drains only if new queries avoid it. Their hedges would otherwise take the capacity that it needs.
	var backlogAges [quorum.MemberCount]time.Duration
	toleratedAge := t.delays.getHedgeDelay(abd.PhaseQuery) + backlogTolerance
	if isRedundant {
		toleratedAge += relayedBacklogTolerance - backlogTolerance
	}
	currentCount := 0
	for _, memberIndex := range order[:availableCount] {
		backlogAges[memberIndex] = t.byIndex[memberIndex].getBacklogAge(wire.KindQuery, toleratedAge)
		if backlogAges[memberIndex] == 0 {
			currentCount++
		}
	}
	if currentCount < availableCount {
		slices.SortStableFunc(order[:availableCount], func(a, b int) int {
			return cmp.Compare(backlogAges[a], backlogAges[b])
		})
	}
	queriedCount, sourceCount := quorum.Size, 1
	if isRedundant {
		queriedCount = max(currentCount, quorum.Size)
		if t.config.Zone == "" {
			sourceCount = max(min(healthyCount, currentCount)-quorum.Size+1, 1)
		}
	}
	for _, memberIndex := range order[:queriedCount] {
		queried |= quorum.SetOf(memberIndex)
	}
	for _, memberIndex := range order[:sourceCount] {
		valueSources |= quorum.SetOf(memberIndex)
	}
	return queried, valueSources
}

// countHealthy returns the number of members at the start of order that are neither overdue nor avoided.
func (t *memberTable) countHealthy(order []int) int {
	for position, memberIndex := range order {
		if !t.byIndex[memberIndex].isHealthy() {
			return position
		}
	}
	return len(order)
}

func (m *member) isHealthy() bool { return m.isResponsive() && !m.health.IsAvoided(m.now) }

func (t *memberTable) filter(isIncluded func(*member) bool) (members quorum.Set) {
	for memberIndex := range t.byIndex {
		if isIncluded(&t.byIndex[memberIndex]) {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members
}

func (t *memberTable) getResponsive() quorum.Set {
	return t.health.GetResponsive(t.now, t.delays.getExpectedDelay())
}

// hasOutage reports whether a quorum of the members is down or silent.
func (t *memberTable) hasOutage() bool { return t.filter((*member).hasOutage).IsQuorum() }

// getBroadcastReceivers returns all members but the silent ones, which get only an occasional frame.
func (t *memberTable) getBroadcastReceivers() quorum.Set {
	return t.health.GetReceivers(t.now, t.delays.getExpectedDelay())
}

// getUnmeasured returns those of candidates whose round trip has not been measured for probeInterval.
func (t *memberTable) getUnmeasured(candidates quorum.Set) (members quorum.Set) {
	for memberIndex := range candidates.All() {
		if !t.isBulk && t.byIndex[memberIndex].roundTrip.needsProbe(t.now) {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members
}
