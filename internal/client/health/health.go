// Package health ranks the members of a group by their recent replies. It affects only latency, never a result.
package health

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// A score is a duration, because it falls by one second per second.
const (
	// avoidedScore is the score from which other members are preferred. Reaching it adds avoidancePenalty, so that the
	// selection does not change with every reply.
	avoidedScore     = 700 * time.Millisecond
	avoidancePenalty = time.Second
	// penaltyFactor converts the time for which a member was late or stale into score. It tolerates such a member for
	// an eighth of the time, and avoids one after 100 ms without a break.
	penaltyFactor = 8
	// maxPenalty bounds the effect of one event, so that a single stall changes no selection.
	maxPenalty = 250 * time.Millisecond
	// outageScore applies to a member that has missed stores. It is stale until those are repaired or overwritten.
	outageScore = 5 * time.Second
	maxScore    = 2 * outageScore
)

// silenceTimeout is the time without a reply after which a member gets only occasional frames, unless a
// quorum needs it. A backlog of frames would keep it from being useful when it resumes.
const silenceTimeout = 100 * time.Millisecond

const maxProbeInterval = 500 * time.Millisecond

// Member is the health of one member as one coordinator sees it. The zero value is healthy. Times are monotonic.
type Member struct {
	// recoveryTime is the time at which the score reaches zero.
	recoveryTime time.Duration
	lastSendTime time.Duration
	// silenceStartTime is the time of the first request since the last reply, or 0.
	silenceStartTime time.Duration
	// The score covers the member's lateness up to lateTime, and its answers up to answerTime.
	lateTime, answerTime time.Duration
	isOverdue            bool // Other members have answered an overdue request since the last reply.
	isDown               bool // The last event was a connection failure, a dropped frame or a refusal.
}

func (m *Member) addPenalty(now, penalty time.Duration) {
	previous := max(m.recoveryTime-now, 0)
	score := previous + min(penalty, maxPenalty)
	if previous < avoidedScore && score >= avoidedScore {
		score += avoidancePenalty
	}
	m.recoveryTime = now + min(score, maxScore)
}

// RecordRequest records that a request was queued for the member.
func (m *Member) RecordRequest(now time.Duration) {
	m.lastSendTime = now
	if m.silenceStartTime == 0 {
		m.silenceStartTime = now
	}
}

// CancelRequest records that the requests since the last reply will get none, for a reason other than the member.
func (m *Member) CancelRequest() { m.silenceStartTime = 0 }

// RecordReply records any reply. A member that took longer than expectedDelay stays avoided if it is, so that no
// operation has to wait for it to find that out.
func (m *Member) RecordReply(now, expectedDelay time.Duration) {
	switch {
	case m.HasOutage(now, expectedDelay):
		m.recoveryTime = max(m.recoveryTime, now+outageScore)
	case m.GetSilence(now) > expectedDelay && m.IsAvoided(now):
		m.recoveryTime = max(m.recoveryTime, now+avoidedScore+avoidancePenalty)
	case m.isOverdue:
		m.addPenalty(now, penaltyFactor*(now-m.lateTime))
	}
	m.silenceStartTime, m.isOverdue, m.isDown = 0, false, false
}

// RecordAnswers records a query reply in which staleCount of answerCount tags were below the selected ones.
func (m *Member) RecordAnswers(now time.Duration, answerCount, staleCount int) {
	if staleCount > 0 {
		penalty := min(penaltyFactor*(now-m.answerTime), maxPenalty)
		m.addPenalty(now, penalty*time.Duration(staleCount)/time.Duration(answerCount))
	}
	m.answerTime = now
}

// RecordOverdue records that a request from sendTime was overdue, and has got its quorum from other members. A stall
// of the coordinator, or of a disk that all members share, therefore blames nobody.
func (m *Member) RecordOverdue(now, sendTime time.Duration) {
	penalty := penaltyFactor * (now - max(sendTime, m.lateTime))
	if m.IsAvoided(now) {
		penalty = maxPenalty // It was selected because most members are avoided, and has to fall behind those.
	}
	m.addPenalty(now, penalty)
	m.lateTime, m.isOverdue = now, true
}

// RecordFailure records a connection failure, a dropped frame or a refusal.
func (m *Member) RecordFailure() { m.isDown = true }

// GetSilence returns the time since the first request after the last reply, or 0.
func (m *Member) GetSilence(now time.Duration) time.Duration {
	if m.silenceStartTime == 0 {
		return 0
	}
	return now - m.silenceStartTime
}

// IsAvoided reports whether the member's score makes others preferable.
func (m *Member) IsAvoided(now time.Duration) bool { return m.recoveryTime-now >= avoidedScore }

// IsSilent reports whether the member has not replied for silenceTimeout beyond expectedDelay.
func (m *Member) IsSilent(now, expectedDelay time.Duration) bool {
	return m.GetSilence(now) >= silenceTimeout+expectedDelay
}

// HasOutage reports whether the member is down or silent.
func (m *Member) HasOutage(now, expectedDelay time.Duration) bool {
	return m.isDown || m.IsSilent(now, expectedDelay)
}

// IsResponsive reports whether a reply from the member is worth waiting for.
func (m *Member) IsResponsive(now, expectedDelay time.Duration) bool {
	return !m.isOverdue && !m.HasOutage(now, expectedDelay)
}

// IsProbeDue reports whether a silent member is to get another frame. A paused one handles them all when it resumes,
// so their interval grows with its silence. For one that is down, each is an attempt to connect.
func (m *Member) IsProbeDue(now time.Duration) bool {
	interval := silenceTimeout
	if !m.isDown {
		interval = min(max(m.GetSilence(now)/2, silenceTimeout), maxProbeInterval)
	}
	return now-m.lastSendTime >= interval
}

// Group is the health of the members of one group, by member index.
type Group [quorum.MemberCount]Member

// Rank orders the member indexes from the best to the worst. Healthy members are in cyclic order from firstIndex, so
// that coordinators which use the same firstIndex agree on a quorum without communication. availableCount is the
// number of members without an outage.
func (g *Group) Rank(
	now, expectedDelay time.Duration, firstIndex int,
) (order [quorum.MemberCount]int, availableCount int) {
	var costs [quorum.MemberCount]time.Duration
	for index := range g {
		order[index] = (firstIndex + index) % quorum.MemberCount
		switch member := &g[index]; {
		case member.HasOutage(now, expectedDelay):
			costs[index] = math.MaxInt64
			continue
		case member.isOverdue:
			costs[index] = maxScore + 1
		case member.IsAvoided(now):
			costs[index] = member.recoveryTime - now
		}
		availableCount++
	}
	if costs != [quorum.MemberCount]time.Duration{} {
		slices.SortStableFunc(order[:], func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	}
	return order, availableCount
}

// GetResponsive returns the members for which IsResponsive holds.
func (g *Group) GetResponsive(now, expectedDelay time.Duration) (members quorum.Set) {
	for index := range g {
		if g[index].IsResponsive(now, expectedDelay) {
			members |= quorum.SetOf(index)
		}
	}
	return members
}

// GetReceivers returns the members that are not silent, and the silent ones whose probe is due.
func (g *Group) GetReceivers(now, expectedDelay time.Duration) (members quorum.Set) {
	for index := range g {
		if !g[index].IsSilent(now, expectedDelay) || g[index].IsProbeDue(now) {
			members |= quorum.SetOf(index)
		}
	}
	return members
}

// GetAvoided returns the members whose scores make others preferable, as after an outage or many stale answers.
func (g *Group) GetAvoided(now time.Duration) (members quorum.Set) {
	for index := range g {
		if g[index].IsAvoided(now) {
			members |= quorum.SetOf(index)
		}
	}
	return members
}
