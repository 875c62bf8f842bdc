package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// congestion is what a queue knows of an overload of its group or of the network in between. Such an overload ends only
// if the work per operation does not grow, and operations succeed during it only if the others are refused.
type congestion struct {
	// The delays average the round trips of the replies that completed a quorum. A hedge's counts from its own
	// request, so two faulty members do not raise it.
	queryDelay, storeDelay pacing.MovingAverage
	// baseline is the round trip without a queue at sampleTime. It follows a lower sample at once, and higher ones by
	// 1/baselineRiseDivisor of the elapsed time.
	baseline, sampleTime time.Duration
	// The first and the last timeout that were attributed to the congestion occurred at startTime and timeoutTime.
	startTime, timeoutTime time.Duration
	// Until endTime, a call is refused if the queue holds at least limitBytes, unless that is 0.
	endTime    time.Duration
	limitBytes int
	// limitsReads reports that a query has timed out too. Slow stores alone refuse only writes.
	limitsReads bool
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

func (c *congestion) recordRoundTrip(kind wire.Kind, roundTrip, now time.Duration) {
	if c.sampleTime == 0 {
		c.baseline = roundTrip
	}
	if c.timeoutTime > c.sampleTime || now < c.endTime || roundTrip > DefaultTimeout/2 {
		c.sampleTime = now // A period with a queue does not raise the baseline.
	}
	if roundTrip > 0 {
		c.baseline, c.sampleTime = min(roundTrip, c.baseline+(now-c.sampleTime)/baselineRiseDivisor), now
	}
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
		q.congestion.recordRoundTrip(kind, roundTrip, q.now)
	}
}

// recordTimeout halves the queue if call has timed out while a quorum is answering slowly. It does so only for a call
// that began after an earlier timeout of that kind, so the end of a stall refuses nothing.
func (q *groupQueue) recordTimeout(call *Call, phase abd.Phase) {
	state, timeout := &q.congestion, call.getTimeout()
	if timeout < q.config.Timeout/2 || !state.isSlow(phase) {
		return
	}
	state.limitsReads = phase != abd.PhaseStore || (state.limitsReads && q.now < state.endTime)
	if call.submitTime <= state.timeoutTime {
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

func (c *congestion) isExempt(operation *Operation) bool {
	return operation.Kind.IsRead() && (!c.limitsReads || !c.isSlow(abd.PhaseQuery))
}

// raiseLimit applies the end of an operation, whatever its result. Per round trip, the limit doubles while operations
// need at most an eighth of their timeouts, grows by a quarter up to half of them, and by a sixteenth beyond that.
func (q *groupQueue) raiseLimit(t *task, queuedBytes int) {
	switch latency, timeout := q.now-t.call.submitTime, t.call.getTimeout(); {
	case q.congestion.isExempt(t.operation):
	case latency <= timeout/8:
		q.congestion.limitBytes += queuedBytes
	case latency <= timeout/2:
		q.congestion.limitBytes += queuedBytes / 4
	case latency < timeout:
		q.congestion.limitBytes += queuedBytes / 16
	}
}

// isBacklogTooLong reports whether a quorum is still working through requests that are older than timeout. Those of
// ended calls are not in the queue, but new ones would wait behind them.
func (q *groupQueue) isBacklogTooLong(timeout time.Duration) bool {
	return q.filterMembers(func(member *link) bool {
		return member.isBehind(wire.KindQuery, timeout) || member.isBehind(wire.KindStore, timeout)
	}).IsQuorum()
}

// admitsCall reports whether the queue accepts an operation of call. The limit treats all its operations alike,
// because a part of them is often of no use to the caller.
func (q *groupQueue) admitsCall(call *Call, operation *Operation) bool {
	switch state := &q.congestion; {
	case q.now >= state.endTime:
		state.limitBytes, state.admittedCall = 0, nil
	case state.isExempt(operation):
	case q.now-state.startTime >= minCongestionDuration && q.isBacklogTooLong(call.getTimeout()):
		return false
	case state.limitBytes == 0 || q.queuedBytes < state.limitBytes:
		state.admittedCall, state.admissionTime = call, q.now
	case call != state.admittedCall || q.now != state.admissionTime:
		if q.now-state.admissionTime < q.config.Timeout { // Otherwise exempt reads alone fill the limit.
			state.endTime = max(state.endTime, q.now+q.config.Timeout)
		}
		return false
	}
	return true
}
