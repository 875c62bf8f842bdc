package coordinator

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// sender transmits the sections of batches, for the first time and again.
type sender struct {
	*loopContext
	groups *groupTable
	frames hostFrameWriter
}

// startBatch sends b, which is a new batch of set.
func (x *sender) startBatch(set *hostSet, b *batch) {
	set.batches = append(set.batches, b)
	x.dials.recordSections(b.present.Count(), x.now)
	narrow := set.planNarrowQuery(b)
	for sectionIndex := range b.present.All() {
		s := b.getSection(sectionIndex)
		receivers := s.selectReceivers(&narrow)
		x.startSection(b, s, receivers&s.valueSources)
		x.startSection(b, s, receivers&^s.valueSources)
	}
	for hostIndex := range set.hosts {
		host := &set.hosts[hostIndex]
		for sectionIndex := range x.frames.sendFrames(b, host, hostIndex).All() {
			x.transmit(b.getSection(sectionIndex), quorum.SetOf(host.members[sectionIndex].index))
		}
	}
	for sectionIndex := range b.present.All() {
		s := b.getSection(sectionIndex)
		x.hedgeIfShort(s)
		s.retryDelay = s.group.members.delays.getHedgeDelay(b.phase)
		b.scheduleRetry(s, x.now+s.retryDelay)
	}
}

// selectReceivers returns the members that first get s, and sets valueSources.
func (s *section) selectReceivers(narrow *narrowQuery) (receivers quorum.Set) {
	members := &s.group.members
	switch s.phase {
	case abd.PhaseQuery:
		if receivers, s.valueSources = narrow.selectMembers(s); receivers == 0 || !s.isRelayable() {
			receivers, s.valueSources = members.selectQueried(s.isRelayable() &&
				s.entryCount <= maxRedundantEntryCount && members.fanOut <= maxRedundantFanOut)
		}
		if receivers != quorum.AllMembers && s.group.overload.permitsExtraQueries() {
			probed := members.getUnmeasured(quorum.AllMembers &^ receivers)
			s.valueSources |= probed // The reply to a probe may be one of the first three.
			return receivers | probed
		}
		return receivers
	case abd.PhaseWideQuery:
		s.valueSources = quorum.AllMembers
	default:
	}
	// The first three of five syncs end much sooner than the last of three (journal/three-member-stores.md).
	return members.getBroadcastReceivers()
}

// startSection adds s, which is a section of b, to the host frames for members. The others get an ordinary frame.
func (x *sender) startSection(b *batch, s *section, members quorum.Set) {
	if b.present != s.group.queue.position.getSectionBit() && s.isRelayable() {
		for memberIndex := range members.All() {
			if receiver := s.getMember(memberIndex); receiver.selectRelay(&s.request) && x.frames.addSection(receiver) {
				members &^= quorum.SetOf(memberIndex)
			}
		}
	}
	if members != 0 {
		x.transmit(s, members)
	}
}

// transmit queues s as an ordinary frame for members, and returns whether any of them accepted it.
func (x *sender) transmit(s *section, members quorum.Set) (isQueued bool) {
	isNeeded := s.retryCount > 1 || (s.isHedged && !s.expectsQuorum())
	isRelayable, sent := s.isRelayable(), s.request
	for memberIndex := range members.All() {
		receiver, wasRelayed := s.getMember(memberIndex), s.relayed.Contains(memberIndex)
		s.relayed &^= quorum.SetOf(memberIndex)
		sent.flags = s.getFlags(memberIndex)
		// The attempts for a silent member alternate between its relay and its own address.
		isRelayed := isRelayable && (!wasRelayed || !receiver.isSilent()) && receiver.selectRelay(&sent) &&
			receiver.send(&sent, true)
		if isRelayed || (isRelayable && x.sendFallback(s, &sent, receiver, isNeeded)) ||
			(!isRelayable && receiver.send(&sent, false)) {
			s.recordTransmission(memberIndex, isRelayed, x.lastSequence)
			isQueued = true
		}
	}
	return isQueued
}

// sendFallback queues the relayable request of s for the receiver's own address, if that is permitted. isNeeded reports
// that a quorum depends on it.
func (x *sender) sendFallback(s *section, sent *request, receiver *member, isNeeded bool) (isQueued bool) {
	if s.postponeUntil(min(receiver.getDiscoveryEndTime(), s.sendTime+s.minTimeout/2)) {
		return false
	}
	if isNeeded && s.postponeBypass(receiver) {
		return false
	}
	if !isNeeded && !receiver.permitFallback() {
		receiver.health.RecordFailure()
		return false
	}
	needsDial := !receiver.direct.peer.IsOpen()
	isFirstBypass := !receiver.direct.isUnflushed && receiver.hasRelayFailed()
	if !receiver.send(sent, false) {
		return false
	}
	if isFirstBypass {
		x.outbox.bypassCount++
	}
	if needsDial {
		receiver.route.discoveryTime = 0 // The member may have restarted with another relay port.
		receiver.relays.hasClosableConnections = true
		if relay := receiver.route.relay; relay != nil {
			relay.recordBypassDial(receiver)
		}
	}
	receiver.startRelayDiscovery(s.description, x.groups)
	return true
}

// postponeBypass reports whether s, which a quorum needs, must not yet go to the receiver's own address. A group with
// an outage is exempt from the bypassBudget, because those without any quorum could use every permit.
func (s *section) postponeBypass(receiver *member) bool {
	relay := receiver.route.relay
	if relay != nil && !receiver.direct.peer.IsOpen() &&
		(s.postponeUntil(s.computeDialTime(receiver.dials.hasCredit())) ||
			(relay.isHostUnreachable() && s.postponeUntil(s.sendTime+s.minTimeout/2))) {
		return true
	}
	return receiver.hasRelayFailed() && !s.group.members.hasOutage() &&
		!relay.bypasses.permitBypass(receiver, receiver.now) && s.postponeUntil(relay.bypasses.nextTime)
}

// postponeUntil reports whether permitTime is in the future. If so, it lowers bypassTime.
func (s *section) postponeUntil(permitTime time.Duration) bool {
	if permitTime <= s.group.members.now {
		return false
	}
	s.bypassTime = min(cmp.Or(s.bypassTime, never), permitTime)
	return true
}

// retransmit is transmit after the first attempt. It asks for the values, because the members may replace a source.
func (x *sender) retransmit(s *section, members quorum.Set) (isQueued bool) {
	s.valueSources |= members
	return x.transmit(s, members)
}

// hedge sends s to every member from which it has no valid reply and expects none.
func (x *sender) hedge(s *section) {
	s.isHedged = true
	if x.retransmit(s, quorum.AllMembers&^s.outstanding&^s.round.Counted()) {
		x.stats.HedgeCount++
	}
}

// hedgeIfShort hedges without delay, once per section, when the expected replies cannot form a quorum.
func (x *sender) hedgeIfShort(s *section) {
	if !s.isHedged && !s.expectsQuorum() {
		x.hedge(s)
	}
}

// handleLostRequests stops waiting for the requests that one connection to lost carried. Those that went through a
// relay are repeated at the member's own address.
func (x *sender) handleLostRequests(lost *member, wereRelayed bool) {
	set, bit := x.groups.sets[lost.id.setIndex], quorum.SetOf(lost.index)
	lost.route.isUsable = lost.route.isUsable && !wereRelayed
	lost.clearBacklogs()
	for _, s := range set.listSections(lost.id.sectionIndex) {
		if s.outstanding&bit == 0 || (s.relayed&bit != 0) != wereRelayed {
			continue
		}
		s.outstanding &^= bit
		if wereRelayed {
			x.retransmit(s, bit)
		}
		x.hedgeIfShort(s)
	}
}
