package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// congestion is what a queue knows of an overload of its group or of the network in between. Such an overload ends only
// if the work per operation does not grow, and operations succeed during it only if the others are refused.
type congestion struct {
	// The delays average the round trips of the replies that completed a quorum. A hedge's counts from its own
	// request, so two faulty members do not raise it.
	queryDelay, storeDelay pacing.MovingAverage
	// The first and the last timeout that were attributed to the congestion occurred at startTime and timeoutTime.
	startTime, timeoutTime time.Duration
	// Until endTime, a call is refused if the queue holds at least limitBytes, unless that is 0.
	endTime    time.Duration
	limitBytes int
	// admittedCall is the last call that passed the limit, at admissionTime.
	admittedCall  *Call
	admissionTime time.Duration
}

func (c *congestion) getReplyDelay(kind wire.Kind) *pacing.MovingAverage {
	if kind == wire.KindStore {
		return &c.storeDelay
	}
	return &c.queryDelay
}

func (c *congestion) recordRoundTrip(kind wire.Kind, roundTrip time.Duration) {
	c.getReplyDelay(kind).AddSample(min(roundTrip, DefaultTimeout))
}

func (c *congestion) isSlow(phase abd.Phase) bool {
	return c.getReplyDelay(getRequestKind(phase)).Mean() > maxRetryDelay
}

// recordUnusedReply counts a reply whose batch has ended if a quorum is late too. Under a severe overload, all
// batches time out before their replies.
func (q *groupQueue) recordUnusedReply(kind wire.Kind, roundTrip time.Duration) {
	isLate := func(member *link) bool { return member.getBacklogAge(kind) > maxRetryDelay }
	if roundTrip > maxRetryDelay && q.filterMembers(isLate).IsQuorum() {
		q.congestion.recordRoundTrip(kind, roundTrip)
	}
}

// isHedgeFutile reports whether the whole group is slow, and the members that b waits for are no exception. A hedge
// would then add to the load that delays them.
func (q *groupQueue) isHedgeFutile(b *batch) bool {
	replyDelay, counted := q.congestion.getReplyDelay(getRequestKind(b.phase)).Mean(), b.round.Counted()
	if !q.congestion.isSlow(b.phase) || counted.IsQuorum() {
		return false
	}
	maxSilence := congestedSilenceFactor * replyDelay
	if q.congestion.limitBytes == 0 || q.now >= q.congestion.endTime {
		maxSilence = min(maxSilence, b.minTimeout/2) // Unless operations fail anyway, none fails for lack of a hedge.
	}
	var expected quorum.Set
	for memberIndex := range b.outstanding.All() {
		member := &q.links[memberIndex]
		if member.health.GetSilence(q.now) < maxSilence || q.now-member.direct.peer.GetProgressTime(q.now) < maxSilence {
			expected |= quorum.SetOf(memberIndex)
		}
	}
	return (counted | expected).IsQuorum()
}

// recordTimeout halves the queue if call has timed out while a quorum is answering slowly. It does so only for a call
// that began after an earlier timeout of that kind, so the end of a stall refuses nothing.
func (q *groupQueue) recordTimeout(call *Call, phase abd.Phase) {
	state, timeout := &q.congestion, call.getTimeout()
	if call.submitTime <= state.timeoutTime || timeout < q.config.Timeout/2 || !state.isSlow(phase) {
		return
	}
	isAnswering := func(member *link) bool {
		return member.refusal == nil && member.lastReplyTime > q.now-2*timeout
	}
	if !q.filterMembers(isAnswering).IsQuorum() {
		return
	}
	if q.now >= state.endTime {
		state.limitBytes, state.startTime = 0, q.now
	} else {
		state.limitBytes = max(q.queuedBytes/2, 1)
	}
	state.timeoutTime, state.endTime = q.now, q.now+2*timeout
}

// recordSuccess lets the limit grow by a quarter per round trip while operations need at most half of their timeouts,
// and double while they need at most an eighth.
func (q *groupQueue) recordSuccess(t *task, queuedBytes int) {
	switch latency, timeout := q.now-t.call.submitTime, t.call.getTimeout(); {
	case latency <= timeout/8:
		q.congestion.limitBytes += queuedBytes
	case latency <= timeout/2:
		q.congestion.limitBytes += queuedBytes / 4
	}
}

// isBacklogTooLong reports whether a quorum is still working through requests that are older than timeout. Those of
// ended calls are not in the queue, but new ones would wait behind them.
func (q *groupQueue) isBacklogTooLong(timeout time.Duration) bool {
	return q.filterMembers(func(member *link) bool {
		return member.isBehind(wire.KindQuery, timeout) || member.isBehind(wire.KindStore, timeout)
	}).IsQuorum()
}

// admitsCall reports whether the queue accepts an operation of call. The result is the same for all its operations,
// because a part of them is often of no use to the caller.
func (q *groupQueue) admitsCall(call *Call) bool {
	switch state := &q.congestion; {
	case q.now >= state.endTime:
		state.limitBytes, state.admittedCall = 0, nil
	case q.now-state.startTime >= minCongestionDuration && q.isBacklogTooLong(call.getTimeout()):
		return false
	case state.limitBytes == 0 || q.queuedBytes < state.limitBytes:
		state.admittedCall, state.admissionTime = call, q.now
	case call != state.admittedCall || q.now != state.admissionTime:
		state.endTime = max(state.endTime, q.now+q.config.Timeout)
		return false
	}
	return true
}
