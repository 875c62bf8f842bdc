package coordinator

import (
	"cmp"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// sendBarriers finds out whether the unanswered requests of b were lost (wire.GetBarrierBody). Repeating those that are
// only late would multiply the load of an overloaded network or disk, which then never recovers.
func (q *groupQueue) sendBarriers(b *batch) {
	for memberIndex := range b.outstanding.All() {
		member, isRelayed := &q.links[memberIndex], b.relayed.Contains(memberIndex)
		// A silent member may be reachable on its other route.
		if member.sendBarrier(b, isRelayed) && member.isSilent() && (isRelayed || member.selectRelay(len(b.body))) {
			member.sendBarrier(b, !isRelayed)
		}
	}
}

// sendBarrier sends one barrier per resendInterval on each route, which covers all batches of the kind of b.
func (m *link) sendBarrier(b *batch, isRelayed bool) (wasDue bool) {
	barrier := m.queue.newRequest(b, 0)
	unanswered := m.getBacklog(barrier.kind)
	destination, dueTime := &m.direct, &unanswered.directBarrierTime
	if isRelayed {
		destination, dueTime = &m.relayRoute.relay.connection, &unanswered.relayedBarrierTime
	}
	if m.queue.now < *dueTime {
		return false
	}
	*dueTime = m.queue.now + resendInterval
	unanswered.barrierCount++
	barrier.isBarrier, barrier.sequence, barrier.writeBytes = true, unanswered.barrierCount, 0
	header := m.newHeader(barrier, isRelayed)
	if isRelayed {
		header.StampHash = 0
		// The reply to a later request may have ended the silence that b started.
		m.relayRoute.relay.silenceStartTime = cmp.Or(m.relayRoute.relay.silenceStartTime, m.queue.now)
	}
	destination.send(header, wire.GetBarrierBody(header.Kind))
	return true
}

// handleBarrierReply repeats the unanswered requests of kind that preceded the barrier with id, on the route of that.
func (q *groupQueue) handleBarrierReply(id requestID, kind wire.Kind) {
	member := quorum.SetOf(id.memberIndex)
	for _, batches := range q.batches {
		for _, b := range batches {
			if b.outstanding&member == 0 || getRequestKind(b.phase) != kind ||
				b.barrierCounts[id.memberIndex] >= id.sequence {
				continue
			}
			if (b.relayed&member != 0) != id.isRelayed {
				if !q.isRelayable(len(b.body)) || q.now-b.sendTime < resendInterval {
					continue
				}
				route := &q.links[id.memberIndex].relayRoute
				route.isUsable = route.isUsable && id.isRelayed
			}
			b.outstanding &^= member
			q.transmit(b, member, wire.FlagValues)
		}
	}
}
