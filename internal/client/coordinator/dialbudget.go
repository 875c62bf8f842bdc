package coordinator

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// dialBudget limits the connections that a loop opens because replies are late (journal/many-clients.md). Without it:
//  1. Thousands of clients start together, so the relays answer late.
//  2. Each client dials a few nodes directly. A TLS handshake costs as much as dozens of requests.
//  3. The handshakes keep the relays late, and cause further dials.
//
// A loop gets credits in proportion to its requests, and a dial takes one. That bounds the handshakes of all clients by
// their load, whatever their number. Without a credit, a connection is opened only for a section that cannot get a
// quorum otherwise.
type dialBudget struct {
	// credits grows by one per sectionsPerDial sections.
	credits float64
	// peakRoundTrip is the longest round trip that has completed a quorum, and at first the duration of Connect.
	peakRoundTrip time.Duration
	// Both values have decayed until decayTime, with the time constant dialBudgetWindow.
	decayTime time.Duration
	// Until startupEndTime, a handshake is no later than the duration of Connect explains.
	startupEndTime time.Duration
	// Until busyEndTime, a silence is no longer than the first reply of any relay to the request from answeredTime
	// explains. No later request has a reply.
	answeredTime, busyEndTime time.Duration
}

func newDialBudget(connectDuration, now time.Duration) dialBudget {
	return dialBudget{
		peakRoundTrip: connectDuration, decayTime: now, startupEndTime: now + peakRoundTripFactor*connectDuration,
	}
}

func (b *dialBudget) decay(now time.Duration) {
	factor := float64(dialBudgetWindow) / float64(dialBudgetWindow+now-b.decayTime)
	b.credits, b.peakRoundTrip, b.decayTime = b.credits*factor, time.Duration(float64(b.peakRoundTrip)*factor), now
}

func (b *dialBudget) recordSections(sectionCount int, now time.Duration) {
	b.decay(now)
	b.credits += float64(sectionCount) / sectionsPerDial
}

func (b *dialBudget) recordRoundTrip(roundTrip time.Duration) {
	b.peakRoundTrip = max(b.peakRoundTrip, roundTrip)
}

// recordRelayedReply takes late replies into account too, because under overload no quorum may be complete in time.
func (b *dialBudget) recordRelayedReply(roundTrip, now time.Duration) {
	if sendTime := now - roundTrip; roundTrip != 0 && sendTime > b.answeredTime {
		b.answeredTime, b.busyEndTime = sendTime, now+peakRoundTripFactor*min(roundTrip, DefaultTimeout)
	}
}

func (b *dialBudget) hasCredit() bool { return b.credits >= 1 }

func (b *dialBudget) recordDial() { b.credits = max(b.credits-1, 0) }

// getTolerance returns the silence that the recent load explains.
func (b *dialBudget) getTolerance() time.Duration { return peakRoundTripFactor * b.peakRoundTrip }

// computeDialTime returns the time from which the overdue section s may open a connection: when so many members have
// failed or have been silent for too long that the others are no quorum. Unless all recent replies were late, half of
// the timeout remains for the dial.
func (s *section) computeDialTime(hasCredit bool) time.Duration {
	members := &s.group.members
	tolerance := members.dials.getTolerance()
	if !hasCredit {
		tolerance += minDialDelay
	}
	tolerance = min(tolerance, s.minTimeout/2)
	var failureTimes [quorum.MemberCount]time.Duration
	for memberIndex := range failureTimes {
		switch m := s.getMember(memberIndex); {
		case s.round.Counted().Contains(memberIndex):
			failureTimes[memberIndex] = never
		case m.route.relay != nil && m.route.relay.isInHandshake():
			failureTimes[memberIndex] = max(min(s.sendTime, m.getSilenceStartTime())+s.minTimeout/2,
				m.dials.startupEndTime)
		case s.outstanding.Contains(memberIndex) || !m.isRefused():
			failureTimes[memberIndex] = min(s.sendTime, m.getSilenceStartTime()) + tolerance
		}
	}
	slices.Sort(failureTimes[:])
	// A section that has a quorum waits for any one further member.
	spareCount := max(quorum.MemberCount-max(quorum.Size, bits.OnesCount8(uint8(s.round.Counted()))+1), 0)
	if dialTime := failureTimes[spareCount]; dialTime != 0 {
		return max(dialTime, members.dials.busyEndTime)
	}
	return 0
}

// isRefused reports whether the last attempt to reach the member on its usual route has ended in an error.
func (m *member) isRefused() bool {
	if relay := m.route.relay; relay != nil && (m.route.isUnknownToRelay || relay.peer.Err() != nil) {
		return true
	}
	return m.refusal != nil || (m.route.relay == nil && m.direct.peer.Err() != nil)
}

// getSilenceStartTime returns the time of the first request that the member or its relay has not answered, or now.
func (m *member) getSilenceStartTime() time.Duration {
	startTime := m.now - m.health.GetSilence(m.now)
	if relay := m.route.relay; relay != nil {
		return min(startTime, cmp.Or(relay.silenceStartTime, never))
	}
	return startTime
}
