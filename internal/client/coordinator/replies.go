package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// handleReply applies a frame whose header rpc.Peer has validated.
func (t *queueTable) handleReply(frame []byte) {
	header := &t.replyHeader
	body, err := header.Parse(frame)
	id := decodeRequestID(header.ID)
	if err != nil || id.queueIndex >= len(t.byIndex) || t.byIndex[id.queueIndex] == nil ||
		id.memberIndex >= quorum.MemberCount {
		return
	}
	q := t.byIndex[id.queueIndex]
	member := &q.links[id.memberIndex]
	if id.isRelayed && !member.recordRelayedReply(header.Status) {
		return
	}
	member.recordReply(header, id)
	roundTrip := member.getBacklog(header.Kind).recordReply(id, q.now)
	if id.isBarrier {
		if header.Status == wire.StatusOK {
			q.handleBarrierReply(id, header.Kind)
		}
		return
	}
	if id.sequence == q.probe.sequence && id.sequence != 0 {
		if header.Status == wire.StatusOK {
			q.recordProbeReply(id.memberIndex)
		} else {
			q.recordProbeLoss(quorum.SetOf(id.memberIndex))
		}
	}
	b := q.findBatch(id.sequence)
	if b == nil {
		q.recordUnusedReply(member, header.Kind, roundTrip)
		return
	}
	b.outstanding &^= quorum.SetOf(id.memberIndex)
	b.isOverloaded = b.isOverloaded || header.Status == wire.StatusOverloaded
	if header.Status == wire.StatusOK {
		if err := b.round.AddReply(id.memberIndex, header, body); err != nil {
			member.recordFailure(err)
		}
	}
	if !b.round.Counted().IsQuorum() {
		q.hedgeIfShort(b)
		q.advanceHedge(b)
		return
	}
	q.recordDuration(b, roundTrip)
	t.replyAddress = q.group.Members[id.memberIndex].Address
	isHedgedQuery := b.phase == abd.PhaseQuery && b.isHedged
	q.decideBatch(b, isHedgedQuery || b.outstanding == 0 || b.outstanding&q.getResponsiveMembers() == 0)
	q.releaseFinishedBatches(b.phase)
}

// recordDuration updates the averages of the phase when b first has a quorum, by a reply that took roundTrip.
func (q *groupQueue) recordDuration(b *batch, roundTrip time.Duration) {
	if !b.hasQuorum {
		q.dropOvertakenProbe(b)
		q.recordQuorumReply(getRequestKind(b.phase), roundTrip)
	}
	duration := min(q.now-b.sendTime, maxRetryDelay)
	switch {
	case b.hasQuorum:
	case b.phase == abd.PhaseStore:
		q.storeDuration.AddSample(duration)
	case b.phase == abd.PhaseQuery:
		q.queryDuration.AddSample(duration)
		if !q.isBulk {
			q.flusher.recordQueryDuration(b.sendTime)
		}
	}
	b.hasQuorum = true
}

// evaluateMembers acts on what the replies to b, or their absence, show about the members.
func (q *groupQueue) evaluateMembers(b *batch) {
	for memberIndex := range (b.overdue & b.outstanding).All() {
		q.links[memberIndex].recordOverdue(b.sendTime)
	}
	b.overdue = 0
	for memberIndex := range b.round.Counted().All() {
		if b.round.Mismatched().Contains(memberIndex) {
			q.links[memberIndex].startSync()
		}
		if b.phase == abd.PhaseQuery {
			q.health[memberIndex].RecordAnswers(q.now, b.entryCount, b.round.CountStaleAnswers(memberIndex))
		}
	}
}
