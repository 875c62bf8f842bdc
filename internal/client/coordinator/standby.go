package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// dialStandbys opens a second connection beside each stalled one to a member that s lacks for its quorum. After a
// partition, TCP would wait for about as long as that has lasted (journal/lossy-networks.md).
func (x *sender) dialStandbys(s *section) {
	if x.now-s.sendTime < stallCheckInterval || s.round.Counted().IsQuorum() {
		return
	}
	for memberIndex := range (quorum.AllMembers &^ s.round.Counted()).All() {
		receiver := s.getMember(memberIndex)
		if relay := receiver.route.relay; relay != nil && s.isRelayable() {
			relay.dialStandby(s, receiver, func() { x.handleReplacedRelay(relay) })
			if relay.isStalled {
				continue // One handshake serves all members of the host.
			}
		}
		receiver.direct.dialStandby(s, receiver, func() { x.repeatRequests(receiver, false) })
	}
}

// abandonStalledMembers ends the wait of s, which has a quorum, for the members whose connections are stalled.
func (s *section) abandonStalledMembers() {
	for memberIndex := range s.outstanding.All() {
		receiver := s.getMember(memberIndex)
		used, relay := &receiver.direct, receiver.route.relay
		if relay != nil && (s.relayed.Contains(memberIndex) || relay.isHostUnreachable()) {
			used = &relay.connection
		}
		if used.checkStall(); used.isStalled {
			receiver.health.RecordFailure()
		}
	}
}

// checkStall updates isStalled, if that is due.
func (c *connection) checkStall() (wasDue bool) {
	if c.now < c.stallCheckTime {
		return false
	}
	c.stallCheckTime, c.isStalled = c.now+stallCheckInterval, c.peer.IsStalled()
	return true
}

// dialStandby probes receiver on a second connection if c is stalled. The loop runs onReplaced if that takes over.
func (c *connection) dialStandby(s *section, receiver *member, onReplaced func()) {
	if !c.checkStall() || !c.isStalled {
		return
	}
	empty := request{kind: wire.KindQuery, sequence: c.takeSequence(), description: s.description}
	c.peer.DialStandby(receiver.newHeader(&empty), s.computeStandbyInterval(), func() {
		c.inbox.postEvent(func() {
			c.isStalled = false
			onReplaced()
		})
	})
}

// computeStandbyInterval returns the time that a dial gets before the next one. It grows while three members are
// silent, so that an outage causes few dials, and a dial on a long route eventually has the time to finish.
func (s *section) computeStandbyInterval() time.Duration {
	var startTimes [quorum.MemberCount]time.Duration
	for memberIndex := range startTimes {
		startTimes[memberIndex] = s.getMember(memberIndex).getSilenceStartTime()
	}
	slices.Sort(startTimes[:])
	members := &s.group.members
	outageDuration := members.now - startTimes[quorum.MemberCount-quorum.Size]
	return max(stallCheckInterval, members.delays.getHedgeDelay(abd.PhaseQuery), outageDuration/2)
}

// handleReplacedRelay moves the members of relay to its new connection, which has just answered.
func (x *sender) handleReplacedRelay(relay *relayConnection) {
	relay.refusesHostFrames = false
	for user := range x.groups.listMembers {
		if user.route.relay == relay {
			user.route.isUsable = !user.route.isUnknownToRelay
			x.repeatRequests(user, true)
		}
	}
}

// repeatRequests sends receiver the overdue requests again, and those that a replaced connection to it has carried.
func (x *sender) repeatRequests(receiver *member, isRelayed bool) {
	bit := quorum.SetOf(receiver.index)
	receiver.clearBacklogs()
	for _, s := range x.groups.sets[receiver.id.setIndex].listSections(receiver.id.sectionIndex) {
		wasCarried := s.outstanding&bit != 0 && (s.relayed&bit != 0) == isRelayed
		if wasCarried || (s.retryCount > 0 && s.round.Counted()&bit == 0 && (s.isRelayable() || !isRelayed)) {
			s.outstanding, s.relayed = s.outstanding&^bit, s.relayed&^bit
			x.retransmit(s, bit)
		}
	}
}
