package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// overloadControl starts the operations of one group as far as its windows permit, and holds the others. The window of
// queries covers all operations, and that of stores only the writes, so slow disks do not delay reads.
type overloadControl struct {
	*loopContext
	queue   *taskQueue
	members *memberTable
	// isListed reports that queueSummary.holding has the group, as it last did at holdTime.
	isListed bool
	holdTime time.Duration
	windows  perKind[sendWindow]
	// queuedReplyTime is the last time at which a quorum exceeded the target of a reduced window.
	queuedReplyTime time.Duration
	shedder         loadShedder
	pacers          perKind[pacer]
	// delays average the round trips of the replies that completed a quorum. A hedge's counts from its own request, so
	// two faulty members do not raise it.
	delays perKind[pacing.MovingAverage]
}

// pacer extends a window below one call, because hundreds of clients can overload a group with one call each. Probes,
// which are empty requests, correct its pause while calls wait for it.
type pacer struct {
	// startedBytes is the size of the last start. The pause lasts from pauseTime to resumeTime.
	startedBytes             int
	pauseTime, resumeTime    time.Duration
	probeTime, probeInterval time.Duration
	// hasFoundQueue is the result of the last probe. While the queue is not the group's own, short pauses need none.
	hasFoundQueue bool
	// probes are those of this pause that lack a quorum.
	probes []probe
}

type probe struct {
	sequence uint64
	sendTime time.Duration
	answered quorum.Set
}

func newOverloadControl(context *loopContext, queue *taskQueue, members *memberTable) overloadControl {
	return overloadControl{loopContext: context, queue: queue, members: members, windows: perKind[sendWindow]{
		query: newSendWindow(defaultWindowBytes, queryDelayTolerance),
		store: newSendWindow(defaultWindowBytes/2, storeDelayTolerance),
	}}
}

func (o *overloadControl) isReduced() bool {
	return o.windows.query.isReduced() || o.windows.store.isReduced()
}

// hasQueue reports whether a queue, rather than an outage, explains late replies.
func (o *overloadControl) hasQueue() bool {
	return o.isReduced() && o.now-o.queuedReplyTime < 2*DefaultTimeout
}

// isDiskSlow reports whether stores take roundTrip, within their timeout, for a reason that does not delay queries. All
// waiting stores share one commit, so a reduced window would refuse writes without making the others faster.
func (o *overloadControl) isDiskSlow(roundTrip time.Duration) bool {
	query, maxQueryDelay := &o.windows.query, (roundTrip-o.windows.store.baseline)/sharedQueueFactor
	return roundTrip < o.config.Timeout*3/4 && query.roundTrip-query.baseline < maxQueryDelay &&
		!o.isQuorumBehind(wire.KindQuery, query.baseline+maxQueryDelay)
}

// getHedgeDelay returns the time after which a query is hedged, given that other members have answered it after
// roundTrip and that it would otherwise be usualDelay. Behind a queue, most hedges would only lengthen that queue.
func (o *overloadControl) getHedgeDelay(roundTrip, usualDelay time.Duration) time.Duration {
	if window := &o.windows.query; window.isQueued(roundTrip) && (o.isReduced() || window.trend.riseCount > 1) {
		return queuedHedgeFactor * roundTrip
	}
	return usualDelay
}

// isSlow reports whether the replies that complete the quorums of phase take over maxRetryDelay on average.
func (o *overloadControl) isSlow(phase abd.Phase) bool {
	return o.delays.get(getRequestKind(phase)).Mean() > maxRetryDelay
}

// permitsExtraQueries reports whether queries may go to further members only to measure them.
func (o *overloadControl) permitsExtraQueries() bool {
	return !o.windows.query.isReduced() && o.delays.query.Mean() <= maxProbedRoundTrip
}

// isRouteTooLong reports whether a query with timeout has no time to wait for the first reply even without a queue.
func (o *overloadControl) isRouteTooLong(timeout time.Duration) bool {
	return hedgedRoundTripCount*o.windows.query.baseline > timeout && !o.windows.query.isReduced()
}

// lacksTimeToStore reports whether a store for call would probably end with an unknown outcome, behind a queue.
func (o *overloadControl) lacksTimeToStore(call *Call) bool {
	return o.isReduced() && call.expiryTime-o.now < min(o.windows.store.roundTrip, call.getTimeout()/4)
}

// recordQuorum records that the reply which completed the quorum of a request of kind took roundTrip. usedBytes is the
// result of getUsedBytes when the request was sent.
func (o *overloadControl) recordQuorum(kind wire.Kind, roundTrip time.Duration, usedBytes int) {
	o.delays.get(kind).AddSample(min(roundTrip, DefaultTimeout))
	window := o.windows.get(kind)
	if roundTrip == 0 || !window.addSample(o.now, roundTrip, usedBytes) {
		return
	}
	growingBytes := o.queue.held.store.getGrowingBytes()
	if kind == wire.KindQuery {
		growingBytes += o.queue.held.query.getGrowingBytes()
	}
	wasReduced := window.isReduced()
	window.endPeriod(o.now, max(o.config.Timeout, DefaultTimeout), o.queue.getUsedBytes(kind), growingBytes)
	if kind == wire.KindStore && !wasReduced && window.isReduced() && o.isDiskSlow(window.roundTrip) {
		window.restore()
	}
	if window.isReduced() && window.roundTrip > window.computeTarget() {
		o.queuedReplyTime = o.now
		o.shedder.prolongOverload(o.now)
	}
	if current := o.pacers.get(kind); window.state == windowPaced && window.limitBytes < current.startedBytes &&
		!o.shedder.isInClosedLoop(o.now) {
		o.startPause(current, window.computePause(window.roundTrip))
		o.shedder.endSuspension(o.now)
	} else {
		current.resumeTime = 0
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
	isLate := func(m *member) bool { return m == replier || m.getBacklogAge(kind, roundTrip/2) > 0 }
	if o.members.filter(isLate).IsQuorum() {
		o.recordQuorum(kind, roundTrip, min(o.queue.getUsedBytes(kind), o.windows.get(kind).limitBytes))
	}
}

// recordTimeout records that operation of call has reached its deadline, and reports whether an overload has held it.
//
// The request of a started operation is still queued somewhere, although its bytes now leave the window. If another
// call took them, the queue would grow with each timeout, so a reduced window pauses instead. A deadline below half of
// the usual timeout can pass behind any burst, and changes nothing.
func (o *overloadControl) recordTimeout(call *Call, operation *Operation) (isRefused bool) {
	isRepresentative := call.getTimeout() >= o.config.Timeout/2
	if isRepresentative {
		o.windows.query.recordTimeout(o.now)
		o.windows.store.recordTimeout(o.now)
	}
	if operation.IsHeld {
		isRefused = isRepresentative && (o.queuedReplyTime > call.submitTime ||
			o.queue.getHeld(operation).hasProgressedSince(call.submitTime, o.now, o.config.Timeout))
		if isRefused {
			o.shedder.recordOverload(o.now)
		}
		return isRefused
	}
	if isRepresentative && o.queuedReplyTime > call.submitTime {
		o.shedder.recordOverload(o.now)
	}
	kind := getRequestKind(operation.Phase())
	switch window := o.windows.get(kind); {
	case !isRepresentative || (!window.isReduced() && !o.wasLastReplyQueued(kind)):
	case window.isReduced() && o.now-max(window.sampleTime, window.reductionTime) > maxSilenceDuration:
		window.restore()
	case o.now-window.sampleTime > o.config.Timeout/2 && o.now >= o.pacers.get(kind).resumeTime:
		window.raiseState(windowPaced, o.now)
		window.limitBytes = 1
		o.startPause(o.pacers.get(kind), never)
	}
	return false
}

// wasLastReplyQueued reports whether a queue has delayed the most recent reply of kind from any member. The members
// that remain in an outage answer as usual.
func (o *overloadControl) wasLastReplyQueued(kind wire.Kind) bool {
	latest := &o.members.byIndex[0]
	for memberIndex := range o.members.byIndex {
		if m := &o.members.byIndex[memberIndex]; m.lastReplyTime > latest.lastReplyTime {
			latest = m
		}
	}
	return o.windows.get(kind).isQueued(*latest.lastRoundTrips.get(kind))
}

// isQuorumBehind reports whether a quorum has not answered a request of kind that is older than minAge.
func (o *overloadControl) isQuorumBehind(kind wire.Kind, minAge time.Duration) bool {
	return o.members.filter(func(m *member) bool { return m.getBacklogAge(kind, minAge) > 0 }).IsQuorum()
}

func (o *overloadControl) startPause(current *pacer, duration time.Duration) {
	current.pauseTime, current.probeTime, current.probeInterval, current.probes = o.now, o.now, 0, current.probes[:0]
	if current.hasFoundQueue {
		current.probeTime += maxRetryDelay
	}
	o.setPause(current, duration)
}

func (o *overloadControl) setPause(current *pacer, duration time.Duration) {
	current.resumeTime = current.pauseTime
	if duration > 0 {
		current.resumeTime += platform.AddJitter(o.config.Runtime, min(duration, maxPauseDuration))
	}
}

// sendProbe sends an empty request of phase to all members if one is due, and returns the time of the next one.
func (o *overloadControl) sendProbe(phase abd.Phase) (probeTime time.Duration) {
	current := o.pacers.get(getRequestKind(phase))
	if o.now < current.probeTime {
		return current.probeTime
	}
	if count := len(current.probes); count > 0 && !current.probes[count-1].answered.IsQuorum() &&
		o.now < current.probes[count-1].sendTime+2*DefaultTimeout && o.isQuorumBehind(getRequestKind(phase), 0) {
		return never
	}
	current.probeInterval = min(max(2*current.probeInterval, maxRetryDelay), DefaultTimeout/2)
	current.probeTime = o.now + current.probeInterval
	var empty request
	o.members.initializeRequest(&empty, phase, o.takeSequence())
	empty.body = wire.GetBarrierBody(empty.kind)
	current.probes = append(current.probes, probe{sequence: empty.sequence, sendTime: o.now})
	for memberIndex := range o.members.byIndex {
		m := &o.members.byIndex[memberIndex]
		m.send(&empty, o.members.isRelayable(0) && m.selectRelay(&empty))
	}
	return current.probeTime
}

// recordProbeReply applies a successful reply to the request of kind with sequence, if that is a probe.
func (o *overloadControl) recordProbeReply(kind wire.Kind, sequence uint64, memberIndex int) (isProbe bool) {
	current := o.pacers.get(kind)
	for index := range current.probes {
		if sent := &current.probes[index]; sent.sequence == sequence {
			hadQuorum := sent.answered.IsQuorum()
			sent.answered |= quorum.SetOf(memberIndex)
			if !hadQuorum && sent.answered.IsQuorum() && o.now < current.resumeTime {
				duration := o.windows.get(kind).computePause(o.now - sent.sendTime)
				current.hasFoundQueue = duration > 0
				current.probeTime = min(current.probeTime, sent.sendTime+2*maxRetryDelay)
				if current.hasFoundQueue {
					o.queuedReplyTime = o.now
				}
				o.setPause(current, duration)
			}
			return true
		}
	}
	return false
}
