package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// runTimers does what is due without a reply, and lowers queueTable.retryTime to the queue's next timer.
func (q *groupQueue) runTimers() {
	if q.hasEndedTasks {
		q.hasEndedTasks = false
		q.removeEndedTasks()
	}
	for phase := range abd.PhaseCount {
		for _, b := range q.batches[phase] {
			if q.now >= b.retryTime {
				q.retryBatch(b)
			}
			if len(b.tasks) > 0 {
				q.table.scheduleTimer(b.retryTime)
			}
		}
		q.releaseFinishedBatches(phase)
	}
	if q.now >= q.resumeTime {
		q.resumeDeferredTasks()
	} else if len(q.deferred) > 0 {
		q.table.scheduleTimer(q.resumeTime)
	}
}

// retryBatch handles a batch whose replies are overdue.
func (q *groupQueue) retryBatch(b *batch) {
	b.retryCount++
	if b.retryCount == 1 {
		b.overdue = b.outstanding &^ q.filterMembers(func(member *link) bool { return member.isRelayLate(b) })
	}
	if b.round.Counted().IsQuorum() {
		q.decideBatch(b, true)
		if len(b.tasks) == 0 {
			return
		}
	}
	// Only a batch that lacks a quorum bypasses a silent relay. Direct frames would add to the load of a late one.
	for memberIndex := range (b.outstanding & b.relayed).All() {
		if member := &q.links[memberIndex]; !member.relayRoute.isUsable || member.hasRelayFailed() {
			member.relayRoute.isUsable = false
			b.outstanding &^= quorum.SetOf(memberIndex)
		}
	}
	if q.now-b.sendTime >= resendInterval {
		q.sendBarriers(b)
	}
	hedgeTime := q.computeHedgeTime(b)
	if q.now >= hedgeTime {
		q.hedge(b)
		hedgeTime = never
	}
	b.retryDelay = min(2*b.retryDelay, maxRetryDelay)
	b.retryTime = min(q.now+max(b.retryDelay, q.computeBackoffDelay(b)), hedgeTime)
	// An outage outlasts the batches of calls with short deadlines.
	if q.now-q.table.refreshTime >= cluster.RefreshInterval &&
		(q.now-b.sendTime >= cluster.RefreshInterval || q.hasOutage()) {
		q.table.refreshTime = q.now
		q.client.StartRefresh(q.group.ID, q.listDirectPeers())
	}
}

func (q *groupQueue) listDirectPeers() (peers []*rpc.Peer) {
	for memberIndex := range q.links {
		peers = append(peers, q.links[memberIndex].direct.peer)
	}
	return peers
}

// computeBackoffDelay returns the least delay before the next retry of b. Each retry can dial, resend and refresh, so
// at a fixed rate the waiting clients of an overloaded node would keep it overloaded. The batch that reaches a limit on
// the batches in flight does not back off, because no new operation is sent until a batch ends.
func (q *groupQueue) computeBackoffDelay(b *batch) time.Duration {
	batches := q.batches[b.phase]
	isAtLimit := len(batches) >= maxInFlightBatches || q.inFlightBytes[b.phase] >= maxInFlightBytes
	if isAtLimit && b == batches[len(batches)-1] {
		return 0
	}
	if b.isOverloaded {
		return min((q.now-b.sendTime)/2, maxBackoffDelay)
	}
	return min((q.now-b.sendTime-DefaultTimeout)/2, maxBackoffDelay)
}

// hedge sends b to every member from which it has no valid reply and expects none.
func (q *groupQueue) hedge(b *batch) {
	b.isHedged = true
	if q.transmit(b, quorum.AllMembers&^b.outstanding&^b.round.Counted(), wire.FlagValues) {
		q.stats.HedgeCount++
	}
}

// hedgeIfShort hedges without delay, once per batch, when the expected replies cannot form a quorum.
func (q *groupQueue) hedgeIfShort(b *batch) {
	if !b.isHedged && !(b.outstanding | b.round.Counted()).IsQuorum() {
		q.hedge(b)
	}
}

// handleLostRequests stops waiting for the requests that one connection to a member carried. Those that went through a
// relay are repeated at the member's own address.
func (q *groupQueue) handleLostRequests(memberIndex int, wereRelayed bool) {
	member := quorum.SetOf(memberIndex)
	q.links[memberIndex].queryBacklog.requests, q.links[memberIndex].storeBacklog.requests = nil, nil
	q.recordProbeLoss(member)
	for phase := range q.batches {
		for _, b := range q.batches[phase] {
			if b.outstanding&member == 0 || (b.relayed&member != 0) != wereRelayed {
				continue
			}
			b.outstanding &^= member
			if wereRelayed {
				q.transmit(b, member, wire.FlagValues)
			}
			q.hedgeIfShort(b)
		}
	}
}
