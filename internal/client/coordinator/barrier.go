package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// barrierTimes holds the times at which the next barrier of one kind is due on each route to a member.
type barrierTimes struct {
	direct, relayed time.Duration
}

// sendBarriers finds out whether the unanswered requests of s were lost (wire.GetBarrierBody). Repeating those that are
// only late would multiply the load of an overloaded network or disk, which then never recovers.
func (s *section) sendBarriers() {
	for memberIndex := range s.outstanding.All() {
		receiver, isRelayed := s.getMember(memberIndex), s.relayed.Contains(memberIndex)
		if !receiver.sendBarrier(s.request, isRelayed) || !receiver.isSilent() {
			continue
		}
		// A silent member may be reachable on its other route.
		if (isRelayed && !s.postponeBypass(receiver)) ||
			(!isRelayed && s.isRelayable() && receiver.selectRelay(&s.request)) {
			receiver.sendBarrier(s.request, !isRelayed)
		}
	}
}

// sendBarrier sends one barrier per resendInterval on each route, which covers all requests of the kind of followed.
func (m *member) sendBarrier(followed request, isRelayed bool) (wasDue bool) {
	times := m.barrierTimes.get(followed.kind)
	dueTime := &times.direct
	if isRelayed {
		dueTime = &times.relayed
	}
	if m.now < *dueTime {
		return false
	}
	*dueTime = m.now + resendInterval
	followed.isBarrier, followed.sequence, followed.writeBytes = true, m.takeSequence(), 0
	header, body := m.newHeader(&followed), wire.GetBarrierBody(followed.kind)
	if !isRelayed {
		m.direct.send(header, body)
	} else if relay := m.route.relay; relay != nil {
		header.StampHash = 0
		relay.recordRequest() // The reply to a later request may have ended the silence that followed started.
		relay.send(header, body)
	}
	return true
}

// handleBarrierReply repeats the unanswered requests of kind that preceded the barrier with sequence, on its route.
func (x *sender) handleBarrierReply(receiver *member, kind wire.Kind, sequence uint64, isRelayed bool) {
	bit := quorum.SetOf(receiver.index)
	for _, s := range x.groups.sets[receiver.id.setIndex].listSections(receiver.id.sectionIndex) {
		if s.outstanding&bit == 0 || s.kind != kind || s.lastSequences[receiver.index] >= sequence {
			continue
		}
		if (s.relayed&bit != 0) != isRelayed {
			if !s.isRelayable() || x.now-s.sendTime < resendInterval {
				continue
			}
			receiver.route.isUsable = receiver.route.isUsable && isRelayed
		}
		s.outstanding &^= bit
		x.retransmit(s, bit)
	}
}
