package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// demotionPeriod is the time for which queries avoid a member that was slow or stale.
	demotionPeriod = time.Second
	// outageDemotionPeriod applies to a member that has missed stores. It stays stale until those names are rewritten.
	outageDemotionPeriod = 5 * time.Second
	// minSilence is the shortest time without a reply after which a member is not waited for. It exceeds a commit.
	minSilence = 20 * time.Millisecond
	// A member is demoted when its staleness reaches stalenessLimit. A stale answer adds staleAnswerWeight and every
	// answer subtracts 1, so that happens when more than 1 in staleAnswerWeight answers are stale.
	staleAnswerWeight = 32
	stalenessLimit    = 16 * staleAnswerWeight
	// suspensionInterval is the silence after which a member gets only one frame per such interval, unless a batch
	// needs it. A backlog would keep it from being useful when it resumes.
	suspensionInterval = 100 * time.Millisecond
	// probeInterval is the longest that queries leave a member unused, so that a hedge finds its connection open.
	probeInterval = 2 * time.Second
	// syncRetryDelay separates a failed directory sync from the next.
	syncRetryDelay = 100 * time.Millisecond
)

// link is a lane's connection to one member, with what the lane knows of that member's health. The lane's mutex guards it.
type link struct {
	lane   *lane
	peer   *rpc.Peer
	target wire.Target

	isDown       bool // The last event was a connection failure, a dropped frame or a refusal.
	lastStatus   wire.Status
	silentSince  time.Duration // The time of the first request since the last reply, or 0.
	sentAt       time.Duration
	demotedAt    time.Duration
	demotedUntil time.Duration
	staleness    int
	syncAt       time.Duration // The earliest start of the next directory sync. It is never while one runs.
}

func (m *link) send(header wire.RequestHeader, body []byte) bool {
	l := m.lane
	header.Target = m.target
	if !m.peer.Send(header, body, l.now) {
		m.isDown = true
		l.stats.QueueDropCount++
		return false
	}
	if m.sentAt = l.now; m.silentSince == 0 {
		m.silentSince = l.now
	}
	l.unflushed |= quorum.SetOf(m.target.MemberIndex)
	l.stats.FrameCount++
	return true
}

// HandleReply implements rpc.Listener.
func (m *link) HandleReply(header wire.ReplyHeader, body []byte) error {
	l, memberIndex := m.lane, m.target.MemberIndex
	l.lock()
	defer l.unlock()
	if m.isDown || m.isSuspended() {
		m.demote(outageDemotionPeriod)
	}
	m.silentSince, m.lastStatus, m.isDown = 0, header.Status, header.Status != wire.StatusOK
	if header.Stamp.View != l.group.View && header.Stamp.View != (quorum.View{}) {
		m.startSync()
	}
	b := l.findBatch(header.ID)
	if b == nil {
		return nil
	}
	b.outstanding &^= quorum.SetOf(memberIndex)
	if header.Status == wire.StatusOK {
		if err := b.addReply(memberIndex, &header, body); err != nil {
			return err
		}
	}
	if !b.collector.Counted().IsQuorum() {
		l.hedgeIfShort(b)
		return nil
	}
	if b.phase == phaseQuery {
		l.roundTrip += (min(l.now-b.createdAt, maxRetryDelay) - l.roundTrip) / 16
	}
	l.decideBatch(b, b.phase == phaseQuery || b.outstanding&l.getResponsiveMembers() == 0)
	l.releaseFinishedBatches(b.phase)
	return nil
}

// HandleDisconnect implements rpc.Listener.
func (m *link) HandleDisconnect() {
	l := m.lane
	l.lock()
	defer l.unlock()
	m.isDown = true
	for _, batches := range l.batches {
		for _, b := range batches {
			b.outstanding &^= quorum.SetOf(m.target.MemberIndex)
			l.hedgeIfShort(b)
		}
	}
}

// startSync merges the directories of the coordinator and of the member in the background (R9, R13).
func (m *link) startSync() {
	l := m.lane
	if l.now < m.syncAt {
		return
	}
	m.syncAt = never
	l.coordinator.config.Runtime.Go(func() {
		_, err := rpc.SyncDirectory(rpc.Endpoint{Peer: m.peer, Target: m.target}, l.coordinator.client)
		l.lock()
		defer l.unlock()
		if m.syncAt = l.now; err != nil {
			m.syncAt += syncRetryDelay
		}
		l.unpark()
	})
}

func (m *link) demote(period time.Duration) {
	m.demotedAt, m.demotedUntil = m.lane.now, max(m.demotedUntil, m.lane.now+period)
}

// countAnswers demotes a member that often answers with old tags, as one with a slow disk does.
func (m *link) countAnswers(answerCount, staleCount int) {
	if m.staleness = max(m.staleness+staleCount*staleAnswerWeight-answerCount, 0); m.staleness >= stalenessLimit {
		m.staleness = 0
		m.demote(demotionPeriod)
	}
}

func (m *link) isResponsive() bool {
	return !m.isDown && (m.silentSince == 0 || m.lane.now-m.silentSince < minSilence+4*m.lane.roundTrip)
}

func (m *link) isSuspended() bool {
	return m.silentSince != 0 && m.lane.now-m.silentSince >= suspensionInterval && !m.isResponsive()
}

// getFailure returns the reason for which the member is not responsive, or nil.
func (m *link) getFailure() error {
	switch err := m.peer.Err(); {
	case m.isResponsive():
		return nil
	case err != nil:
		return err
	case m.lastStatus != wire.StatusOK:
		return m.lastStatus
	}
	return rpc.ErrTimeout
}

func (l *lane) getResponsiveMembers() (members quorum.Set) {
	for memberIndex := range l.links {
		if l.links[memberIndex].isResponsive() {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members
}

// getBroadcastMembers returns the members that are not suspended.
func (l *lane) getBroadcastMembers() (members quorum.Set) {
	for memberIndex := range l.links {
		if member := &l.links[memberIndex]; !member.isSuspended() || l.now-member.sentAt >= suspensionInterval {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members
}

// hasQuorumWithoutOutage reports whether a quorum of members has at most demotionPeriod of demotion left.
func (l *lane) hasQuorumWithoutOutage() bool {
	var members quorum.Set
	for memberIndex := range l.links {
		if l.links[memberIndex].demotedUntil <= l.now+demotionPeriod {
			members |= quorum.SetOf(memberIndex)
		}
	}
	return members.IsQuorum()
}

// selectMembers returns the quorum for a phaseQuery, and the members that are due for a probe. It prefers members
// that are responsive, then those whose demotion ends first (or began first, after an outage of a majority), then those
// in the coordinator's zone.
func (l *lane) selectMembers() (valueMembers, tagMembers quorum.Set) {
	var order [quorum.MemberCount]int
	var costs [quorum.MemberCount]time.Duration
	for memberIndex := range order {
		order[memberIndex] = (l.firstMember + memberIndex) % quorum.MemberCount
		switch member := &l.links[memberIndex]; {
		case !member.isResponsive():
			costs[memberIndex] = never
		case member.demotedUntil > l.now && !l.hasQuorumWithoutOutage():
			costs[memberIndex] = member.demotedAt // Otherwise the longer demotions would hide that of a slow member.
		case member.demotedUntil > l.now:
			costs[memberIndex] = member.demotedUntil
		case l.group.Members[memberIndex].Zone != l.coordinator.config.Zone:
			costs[memberIndex] = 1
		}
	}
	slices.SortStableFunc(order[:], func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	for rank, memberIndex := range order {
		if sentAt := l.links[memberIndex].sentAt; rank == 0 || (rank >= quorum.Size && !l.isBulk && (sentAt == 0 || l.now-sentAt >= probeInterval)) {
			valueMembers |= quorum.SetOf(memberIndex)
		}
	}
	return valueMembers, quorum.SetOf(order[1]) | quorum.SetOf(order[2])
}
