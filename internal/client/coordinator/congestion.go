package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// overloadControl refuses the calls of one group during an overload. The rest of the loop only reports events to it,
// and asks it admitsCall, admitTask, permitsExtraQueries, isSlow and isRouteTooLong.
type overloadControl struct {
	*loopContext
	queue      *taskQueue
	members    *memberTable
	congestion congestion
	probe      admissionProbe
}

// congestion is what a loop knows of an overload of its group or of the network in between. Such an overload ends only
// if the work per operation does not grow, and operations succeed during it only if the others are refused.
type congestion struct {
	// delays average the round trips of the replies that completed a quorum. A hedge's counts from its own
	// request, so two faulty members do not raise it.
	delays perKind[pacing.MovingAverage]
	// baseline is the round trip without a queue at sampleTime. It follows a lower sample at once, and higher ones by
	// 1/baselineRiseDivisor of the elapsed time.
	baseline, sampleTime time.Duration
	// An overload event is a timeout together with a slow reply, in either order. The first one of the congestion
	// occurred at startTime, and the last one at eventTime.
	startTime, eventTime time.Duration
	// lastTimeout is of the last call that began after eventTime and has timed out, and is otherwise zero.
	lastTimeout expiredCall
	// slowReplyTimes holds the arrivals of the last slow replies.
	slowReplyTimes perKind[time.Duration]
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
	c.delays.get(kind).AddSample(min(roundTrip, DefaultTimeout))
}

func (c *congestion) isSlow(phase abd.Phase) bool {
	return c.delays.get(getRequestKind(phase)).Mean() > maxRetryDelay
}

// isSlow reports whether the replies that complete the quorums of phase take over maxRetryDelay on average.
func (o *overloadControl) isSlow(phase abd.Phase) bool { return o.congestion.isSlow(phase) }

// permitsExtraQueries reports whether queries may go to further members only to measure them.
func (o *overloadControl) permitsExtraQueries() bool {
	return o.now >= max(o.congestion.endTime, o.probe.endTime) && o.congestion.delays.query.Mean() <= maxProbedRoundTrip
}

// isRouteTooLong reports whether a query with timeout has no time to wait for the first reply even without a queue.
func (o *overloadControl) isRouteTooLong(timeout time.Duration) bool {
	return hedgedRoundTripCount*o.congestion.baseline > timeout && o.now >= o.congestion.endTime
}

// recordQuorum records the reply that has completed the quorum of a request of kind from sendTime.
func (o *overloadControl) recordQuorum(kind wire.Kind, sendTime, roundTrip time.Duration) {
	o.dropOvertakenProbe(kind, sendTime)
	o.recordQuorumReply(kind, roundTrip)
}

// recordQuorumReply records the round trip of a reply that a quorum needed. It is slow if it has waited in a queue.
// A loop that starts during an overload takes that queue for the baseline, so only half of the timeout counts as that.
func (o *overloadControl) recordQuorumReply(kind wire.Kind, roundTrip time.Duration) {
	state := &o.congestion
	state.recordRoundTrip(kind, roundTrip, o.now)
	slowRoundTrip := min(state.baseline, o.config.Timeout/2) + maxRetryDelay
	if roundTrip > slowRoundTrip && state.delays.get(kind).Mean() > maxRetryDelay {
		*state.slowReplyTimes.get(kind) = o.now
		o.detectOverload()
	}
}

// recordUnusedReply counts a reply of replier whose section has ended if a quorum is late. Under a severe overload, all
// sections time out before their replies.
func (o *overloadControl) recordUnusedReply(replier *member, kind wire.Kind, roundTrip time.Duration) {
	if roundTrip > maxRetryDelay {
		o.recordLateReply(replier, kind, roundTrip)
	}
}

func (o *overloadControl) recordLateReply(replier *member, kind wire.Kind, roundTrip time.Duration) {
	isLate := func(m *member) bool { return m == replier || m.getBacklogAge(kind, maxRetryDelay) > 0 }
	if o.members.filter(isLate).IsQuorum() {
		o.recordQuorumReply(kind, roundTrip)
	}
}

// recordTimeout records that call has timed out with an operation in phase.
func (o *overloadControl) recordTimeout(call *Call, phase abd.Phase) {
	state, timeout := &o.congestion, call.getTimeout()
	if timeout < o.config.Timeout/2 {
		return
	}
	state.limitsReads = state.limitsReads || (phase != abd.PhaseStore && state.isSlow(phase))
	if call.submitTime > state.eventTime {
		state.lastTimeout = expiredCall{call.submitTime, timeout, phase}
		o.detectOverload()
	}
}

// detectOverload reacts to a timeout once a quorum has answered slowly since the start of that call. The first event
// limits nothing, because it may be the end of a stall. Each later one halves the queue, or requires probes.
func (o *overloadControl) detectOverload() {
	state, expired := &o.congestion, o.congestion.lastTimeout
	if expired.timeout == 0 || *state.slowReplyTimes.get(getRequestKind(expired.phase)) <= expired.submitTime {
		return
	}
	isAnswering := func(m *member) bool { return m.refusal == nil && m.lastReplyTime > expired.submitTime }
	answering := o.members.filter(isAnswering)
	if !answering.IsQuorum() {
		return
	}
	state.limitsReads = expired.phase != abd.PhaseStore || (state.limitsReads && o.now < state.endTime)
	o.probe.timeout, o.probe.phase, o.probe.timelyCount, o.probe.expiryTime = expired.timeout, expired.phase, 0, 0
	o.probe.isLowRate = len(o.queue.calls.pending) <= maxPacedCallCount
	if o.now >= max(state.endTime, state.memoryEndTime) && !state.lacksSuccess {
		state.limitBytes, state.startTime, o.probe.minRoundTrip = 0, o.now, expired.timeout
	} else {
		state.limitBytes = max(o.getLimitedBytes()/2, 1)
		state.memoryEndTime = o.now + overloadMemoryFactor*expired.timeout
		if state.lacksSuccess || o.probe.isLowRate {
			o.requireProbes()
		}
	}
	state.lastTimeout, state.lacksSuccess = expiredCall{}, true
	state.eventTime, state.endTime = o.now, o.now+2*expired.timeout
	o.probe.eventMembers = answering
	o.sendProbe() // The replies that end a stall are as late as those of an overload.
}

func (c *congestion) exemptsReads() bool { return !c.limitsReads || !c.isSlow(abd.PhaseQuery) }

func (c *congestion) isExempt(operation *Operation) bool {
	return operation.Kind.IsRead() && c.exemptsReads()
}

// getLimitedBytes leaves out exempt reads, which could otherwise fill the limit and keep every write refused.
func (o *overloadControl) getLimitedBytes() int {
	if o.congestion.exemptsReads() {
		return o.queue.queuedWriteBytes
	}
	return o.queue.queuedBytes
}

// recordResult records the end of the operation of t, which had queuedBytes.
func (o *overloadControl) recordResult(t *task, queuedBytes int) {
	if o.congestion.limitBytes != 0 || o.congestion.lacksSuccess {
		o.raiseLimit(t, queuedBytes)
	}
}

// raiseLimit applies the end of an operation, whatever its result. While operations need at most an eighth of their
// timeouts, a round trip raises the limit by the bytes that their rate completes in that eighth, so a caller that sends
// in bursts needs few of them. The limit grows by a quarter up to half of the timeouts, and by a sixteenth beyond that.
// These fractions leave out the time that the route takes without a queue.
func (o *overloadControl) raiseLimit(t *task, queuedBytes int) {
	state, latency, timeout := &o.congestion, o.now-t.call.submitTime, t.call.getTimeout()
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
		roundTripCount := min(timeout, o.config.Timeout) / 8 / max(latency, time.Millisecond)
		state.limitBytes += queuedBytes * max(int(roundTripCount), 1)
	case queueTime <= spareTime/2:
		state.limitBytes += queuedBytes / 4
	default:
		state.limitBytes += queuedBytes / 16
	}
}

// isBacklogTooLong reports whether a quorum is still working through requests that are older than timeout. Those of
// ended calls are not in the queue, but new ones would wait behind them.
func (o *overloadControl) isBacklogTooLong(timeout time.Duration) bool {
	return o.members.filter(func(m *member) bool {
		return m.isBehind(wire.KindQuery, timeout) || m.isBehind(wire.KindStore, timeout)
	}).IsQuorum()
}

// isBehind reports whether the member is answering requests of kind, but so slowly that the next is older than timeout.
func (m *member) isBehind(kind wire.Kind, timeout time.Duration) bool {
	return m.getBacklogAge(kind, timeout) > 0 && *m.lastRoundTrips.get(kind) > timeout/2 &&
		m.now-m.lastReplyTime < 2*timeout
}

// admitsCall reports whether the queue accepts an operation of call. The limit treats all its operations alike,
// because a part of them is often of no use to the caller.
func (o *overloadControl) admitsCall(call *Call, operation *Operation) bool {
	switch state, timeout := &o.congestion, call.getTimeout(); {
	case o.needsProbe(call, operation) && o.isProbeLate():
		if o.now < state.endTime { // The limit must outlast the probes.
			state.endTime = max(state.endTime, o.now+o.config.Timeout)
		}
		return false
	case o.now >= state.endTime:
		state.limitBytes, state.admittedCall = 0, nil
	case state.isExempt(operation), call == state.admittedCall && o.now == state.admissionTime:
	case o.now-state.startTime >= minCongestionDuration && o.isBacklogTooLong(timeout):
		if timeout >= o.config.Timeout/2 { // The load that follows the backlog must not build another one.
			state.limitBytes, state.endTime = 1, max(state.endTime, o.now+2*o.config.Timeout)
		}
		return false
	case state.limitBytes == 0 || o.getLimitedBytes() < state.limitBytes:
		state.admittedCall, state.admissionTime = call, o.now
	default:
		state.endTime = max(state.endTime, o.now+o.config.Timeout)
		return false
	}
	return true
}
