package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// admissionProbe measures the queue of an overloaded group with an empty request before calls are sent. A loop with
// few calls cannot learn of that queue from them in time, and hundreds of such loops overload it with one call each.
type admissionProbe struct {
	// Until endTime, calls with at most twice timeout need a probe of phase.
	endTime, timeout time.Duration
	phase            abd.Phase
	// The last probe has sequence, and was sent at sendTime. pending members have not answered it, and answered have.
	sequence          uint64
	sendTime          time.Duration
	pending, answered quorum.Set
	// eventMembers were answering at the last overload event.
	eventMembers quorum.Set
	// A timely probe admits the calls until expiryTime. No further probe is sent before resumeTime.
	expiryTime, resumeTime time.Duration
	// interval separates a late probe from the next. It doubles, because probes alone can overload a group.
	interval time.Duration
	// minRoundTrip is the shortest probe of this congestion, and timelyCount counts the timely ones since a late one.
	minRoundTrip time.Duration
	timelyCount  int
	// isLowRate reports that the loop had few calls at the last overload event.
	isLowRate bool
	// held tasks wait for the result of the probe.
	held []task
}

// needsProbe reports whether an operation of call may be sent only after a timely probe. On a long route, the probe
// itself would make the call time out.
func (q *groupQueue) needsProbe(call *Call, operation *Operation) bool {
	probe, state := &q.probe, &q.congestion
	if q.now >= probe.endTime || q.now < probe.expiryTime || (operation.Kind.IsRead() && !state.limitsReads) {
		return false
	}
	timeout := call.getTimeout()
	return timeout <= 2*probe.timeout && timeout > probedRoundTripCount*min(state.baseline, probe.minRoundTrip)
}

// getMaxProbeDelay returns the round trip up to which a probe is timely. It tolerates a delay that has never been
// lower, such as that of another program's traffic, which refusals would not shorten.
func (q *groupQueue) getMaxProbeDelay() time.Duration {
	return min(q.probe.minRoundTrip+maxRetryDelay, q.probe.timeout/probedRoundTripCount)
}

// requireProbes lets calls need probes for a time that differs among the loops, so that their load returns gradually.
// Only a call or probe that exceeds the timeout prolongs it, so it ends if the group could serve every call.
func (q *groupQueue) requireProbes() {
	memoryDuration := overloadMemoryFactor * q.probe.timeout
	q.probe.endTime = q.now + platform.AddJitter(q.config.Runtime, memoryDuration)
	q.congestion.memoryEndTime = q.probe.endTime + memoryDuration
}

// isProbeLate reports whether the last probe is or was late, and the next one is not due.
func (q *groupQueue) isProbeLate() bool {
	return q.now < q.probe.resumeTime && q.now-q.probe.sendTime > q.getMaxProbeDelay()
}

// admitTask queues the first phase of t, after a probe if it needs one.
func (q *groupQueue) admitTask(t *task) {
	if !q.needsProbe(t.call, t.operation) {
		q.addTask(t)
		return
	}
	q.probe.held = append(q.probe.held, *t)
	if q.now >= q.probe.resumeTime {
		q.sendProbe()
	}
}

// sendProbe replaces the last probe. It has no hedge, so it goes to the silent members too.
func (q *groupQueue) sendProbe() {
	probe := &q.probe
	q.lastSequence = q.lastSequence%maxSequence + 1
	probe.sequence, probe.sendTime, probe.pending, probe.answered = q.lastSequence, q.now, 0, 0
	probe.resumeTime = q.now + platform.AddJitter(q.config.Runtime, lostProbeFactor*min(probe.timeout, DefaultTimeout))
	empty := q.newRequest(&batch{delivery: delivery{sequence: q.lastSequence, phase: probe.phase, group: q.group}}, 0)
	empty.body = wire.GetBarrierBody(empty.kind)
	for memberIndex := range q.links {
		if member := &q.links[memberIndex]; member.send(empty, member.selectRelay(len(empty.body))) {
			probe.pending |= quorum.SetOf(memberIndex)
		}
	}
	q.recordProbeLoss(0)
}

// recordProbeLoss ends a probe that cannot get a quorum without members. That is an outage, for which calls wait.
func (q *groupQueue) recordProbeLoss(members quorum.Set) {
	probe := &q.probe
	probe.pending &^= members
	if !(probe.pending | probe.answered).IsQuorum() {
		probe.resumeTime = 0
		q.releaseHeldTasks()
	}
}

// dropOvertakenProbe ends a probe that still lacks a quorum when the later batch b has one. Its delay is no queue.
func (q *groupQueue) dropOvertakenProbe(b *batch) {
	probe := &q.probe
	if probe.sequence != 0 && b.sendTime > probe.sendTime && getRequestKind(b.phase) == getRequestKind(probe.phase) &&
		!probe.answered.IsQuorum() {
		probe.sequence = 0
		q.recordProbeLoss(quorum.AllMembers)
	}
}

// recordProbeReply ends the congestion if no member had a queue for the probe that followed an overload event.
func (q *groupQueue) recordProbeReply(memberIndex int) {
	probe, state, hadQuorum := &q.probe, &q.congestion, q.probe.answered.IsQuorum()
	probe.pending &^= quorum.SetOf(memberIndex)
	probe.answered |= quorum.SetOf(memberIndex)
	if !probe.answered.IsQuorum() {
		return
	}
	if !hadQuorum {
		q.decideHeldTasks(q.now - probe.sendTime)
	}
	if probe.pending&probe.eventMembers == 0 && q.now-state.eventTime <= maxRetryDelay {
		state.endTime, state.memoryEndTime, state.lacksSuccess, probe.endTime = 0, 0, false, 0
	}
}

// decideHeldTasks applies a probe that a quorum has answered after roundTrip.
func (q *groupQueue) decideHeldTasks(roundTrip time.Duration) {
	probe := &q.probe
	probe.minRoundTrip = min(probe.minRoundTrip, roundTrip)
	if roundTrip <= q.getMaxProbeDelay() {
		probe.interval, probe.resumeTime, probe.expiryTime = 0, 0, q.now+maxRetryDelay
		probe.timelyCount++
		if probe.timelyCount >= maxTimelyProbeCount {
			probe.endTime = 0
		}
		q.releaseHeldTasks()
		return
	}
	probe.interval = min(max(2*probe.interval, maxRetryDelay), probe.timeout, DefaultTimeout)
	probe.resumeTime, probe.timelyCount = q.now+platform.AddJitter(q.config.Runtime, probe.interval), 0
	if roundTrip > probe.timeout && (q.now < probe.endTime || probe.isLowRate) {
		q.requireProbes()
	}
	q.refuseHeldTasks()
}

func (q *groupQueue) releaseHeldTasks() {
	for _, t := range q.probe.held {
		if !t.hasEnded() {
			q.addTask(&t)
		}
	}
	q.probe.held = nil
}

func (q *groupQueue) refuseHeldTasks() {
	for _, t := range q.probe.held {
		if !t.hasEnded() {
			q.addQueuedBytes(t.operation, -measureQueuedBytes(t.operation))
			q.refuseTask(&t)
		}
	}
	q.probe.held = nil
}

// refuseTask ends an operation that has not been sent.
func (q *groupQueue) refuseTask(t *task) {
	q.stats.OverloadCount++
	t.operation.Fail(errQueueFull)
	q.countResult(t)
	q.calls.releaseTask(t)
}
