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
	// An overload event is a timeout together with a slow reply, in either order. The first one of the congestion
	// occurred at startTime, and the last one at eventTime.
	startTime, eventTime time.Duration
	// lastTimeout is of the last call that began after eventTime and has timed out, and is otherwise zero.
	lastTimeout expiredCall
	// The last slow replies to a query and to a store arrived at these times.
	slowQueryTime, slowStoreTime time.Duration
	// lacksSuccess reports that no limited operation has ended in time since eventTime.
	lacksSuccess bool
	// Until endTime, a call is refused if the queue holds at least limitBytes, unless that is 0.
	endTime    time.Duration
	limitBytes int
	// An event before memoryEndTime continues the last congestion that set a limit.
	memoryEndTime time.Duration
	// limitsReads reports that a query has timed out too. Slow stores alone refuse only writes.
	limitsReads bool
	// admittedCall is the last call that passed the limit, at admissionTime.
	admittedCall  *Call
	admissionTime time.Duration
}

type expiredCall struct {
	submitTime, timeout time.Duration
	phase               abd.Phase
}

func (c *congestion) getSlowReplyTime(kind wire.Kind) *time.Duration {
	if kind == wire.KindStore {
		return &c.slowStoreTime
	}
	return &c.slowQueryTime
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
	if c.eventTime > c.sampleTime || now < c.endTime || roundTrip > DefaultTimeout/2 {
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

// recordQuorumReply records the round trip of a reply that a quorum needed. It is slow if it has waited in a queue.
// A loop that starts during an overload takes that queue for the baseline, so only half of the timeout counts as that.
func (q *groupQueue) recordQuorumReply(kind wire.Kind, roundTrip time.Duration) {
	state := &q.congestion
	state.recordRoundTrip(kind, roundTrip, q.now)
	slowRoundTrip := min(state.baseline, q.config.Timeout/2) + maxRetryDelay
	if roundTrip > slowRoundTrip && state.getReplyDelay(kind).Mean() > maxRetryDelay {
		*state.getSlowReplyTime(kind) = q.now
		q.detectOverload()
	}
}

// recordUnusedReply counts a reply of sender whose batch has ended if a quorum is late. Under a severe overload, all
// batches time out before their replies.
func (q *groupQueue) recordUnusedReply(sender *link, kind wire.Kind, roundTrip time.Duration) {
	isLate := func(member *link) bool { return member == sender || member.getBacklogAge(kind) > maxRetryDelay }
	if roundTrip > maxRetryDelay && q.filterMembers(isLate).IsQuorum() {
		q.recordQuorumReply(kind, roundTrip)
	}
}

// recordTimeout records that call has timed out with an operation in phase.
func (q *groupQueue) recordTimeout(call *Call, phase abd.Phase) {
	state, timeout := &q.congestion, call.getTimeout()
	if timeout < q.config.Timeout/2 {
		return
	}
	state.limitsReads = state.limitsReads || (phase != abd.PhaseStore && state.isSlow(phase))
	if call.submitTime > state.eventTime {
		state.lastTimeout = expiredCall{call.submitTime, timeout, phase}
		q.detectOverload()
	}
}

// detectOverload reacts to a timeout once a quorum has answered slowly since the start of that call. The first event
// limits nothing, because it may be the end of a stall. Each later one halves the queue, or requires probes.
func (q *groupQueue) detectOverload() {
	state, expired := &q.congestion, q.congestion.lastTimeout
	if expired.timeout == 0 || *state.getSlowReplyTime(getRequestKind(expired.phase)) <= expired.submitTime {
		return
	}
	isAnswering := func(member *link) bool { return member.refusal == nil && member.lastReplyTime > expired.submitTime }
	answering := q.filterMembers(isAnswering)
	if !answering.IsQuorum() {
		return
	}
	state.limitsReads = expired.phase != abd.PhaseStore || (state.limitsReads && q.now < state.endTime)
	q.probe.timeout, q.probe.phase, q.probe.timelyCount, q.probe.expiryTime = expired.timeout, expired.phase, 0, 0
	q.probe.isLowRate = len(q.calls.pending) <= maxPacedCallCount
	if q.now >= max(state.endTime, state.memoryEndTime) && !state.lacksSuccess {
		state.limitBytes, state.startTime, q.probe.minRoundTrip = 0, q.now, expired.timeout
	} else {
		state.limitBytes = max(q.getLimitedBytes()/2, 1)
		state.memoryEndTime = q.now + overloadMemoryFactor*expired.timeout
		if state.lacksSuccess || q.probe.isLowRate {
			q.requireProbes()
		}
	}
	state.lastTimeout, state.lacksSuccess = expiredCall{}, true
	state.eventTime, state.endTime = q.now, q.now+2*expired.timeout
	q.probe.eventMembers = answering
	q.sendProbe() // The replies that end a stall are as late as those of an overload.
}

func (c *congestion) exemptsReads() bool { return !c.limitsReads || !c.isSlow(abd.PhaseQuery) }

func (c *congestion) isExempt(operation *Operation) bool {
	return operation.Kind.IsRead() && c.exemptsReads()
}

// getLimitedBytes leaves out exempt reads, which could otherwise fill the limit and keep every write refused.
func (q *groupQueue) getLimitedBytes() int {
	if q.congestion.exemptsReads() {
		return q.queuedWriteBytes
	}
	return q.queuedBytes
}

// raiseLimit applies the end of an operation, whatever its result. While operations need at most an eighth of their
// timeouts, a round trip raises the limit by the bytes that their rate completes in that eighth, so a caller that sends
// in bursts needs few of them. The limit grows by a quarter up to half of the timeouts, and by a sixteenth beyond that.
// These fractions leave out the time that the route takes without a queue.
func (q *groupQueue) raiseLimit(t *task, queuedBytes int) {
	state, latency, timeout := &q.congestion, q.now-t.call.submitTime, t.call.getTimeout()
	if (t.operation.Kind.IsRead() && !state.limitsReads) || latency >= timeout {
		return
	}
	state.lacksSuccess = false
	routeTime := state.baseline
	if !t.operation.Kind.IsRead() {
		routeTime *= 2
	}
	routeTime = min(routeTime, timeout/2) // The baseline may include a queue, as in recordQuorumReply.
	switch queueTime, spareTime := latency-routeTime, timeout-routeTime; {
	case state.limitBytes == 0 || state.isExempt(t.operation):
	case queueTime <= spareTime/8:
		roundTripCount := min(timeout, q.config.Timeout) / 8 / max(latency, time.Millisecond)
		state.limitBytes += queuedBytes * max(int(roundTripCount), 1)
	case queueTime <= spareTime/2:
		state.limitBytes += queuedBytes / 4
	default:
		state.limitBytes += queuedBytes / 16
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
	switch state, timeout := &q.congestion, call.getTimeout(); {
	case q.needsProbe(call, operation) && q.isProbeLate():
		if q.now < state.endTime { // The limit must outlast the probes.
			state.endTime = max(state.endTime, q.now+q.config.Timeout)
		}
		return false
	case q.now >= state.endTime:
		state.limitBytes, state.admittedCall = 0, nil
	case state.isExempt(operation), call == state.admittedCall && q.now == state.admissionTime:
	case q.now-state.startTime >= minCongestionDuration && q.isBacklogTooLong(timeout):
		if timeout >= q.config.Timeout/2 { // The load that follows the backlog must not build another one.
			state.limitBytes, state.endTime = 1, max(state.endTime, q.now+2*q.config.Timeout)
		}
		return false
	case state.limitBytes == 0 || q.getLimitedBytes() < state.limitBytes:
		state.admittedCall, state.admissionTime = call, q.now
	default:
		state.endTime = max(state.endTime, q.now+q.config.Timeout)
		return false
	}
	return true
}
