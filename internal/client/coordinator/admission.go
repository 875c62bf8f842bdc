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
}

// needsProbe reports whether an operation of call may be sent only after a timely probe. On a long route, the probe
// itself would make the call time out.
func (o *overloadControl) needsProbe(call *Call, operation *Operation) bool {
	probe, state := &o.probe, &o.congestion
	if o.now >= probe.endTime || o.now < probe.expiryTime || (operation.Kind.IsRead() && !state.limitsReads) {
		return false
	}
	timeout := call.getTimeout()
	return timeout <= 2*probe.timeout && timeout > probedRoundTripCount*min(state.baseline, probe.minRoundTrip)
}

// getMaxProbeDelay returns the round trip up to which a probe is timely. It tolerates a delay that has never been
// lower, such as that of another program's traffic, which refusals would not shorten.
func (o *overloadControl) getMaxProbeDelay() time.Duration {
	return min(o.probe.minRoundTrip+maxRetryDelay, o.probe.timeout/probedRoundTripCount)
}

// requireProbes lets calls need probes for a time that differs among the loops, so that their load returns gradually.
// Only a call or probe that exceeds the timeout prolongs it, so it ends if the group could serve every call.
func (o *overloadControl) requireProbes() {
	memoryDuration := overloadMemoryFactor * o.probe.timeout
	o.probe.endTime = o.now + platform.AddJitter(o.config.Runtime, memoryDuration)
	o.congestion.memoryEndTime = o.probe.endTime + memoryDuration
}

// isProbeLate reports whether the last probe is or was late, and the next one is not due.
func (o *overloadControl) isProbeLate() bool {
	return o.now < o.probe.resumeTime && o.now-o.probe.sendTime > o.getMaxProbeDelay()
}

// admitTask queues the first phase of t, after a probe if it needs one.
func (o *overloadControl) admitTask(t *task) {
	if !o.needsProbe(t.call, t.operation) {
		o.queue.addTask(t)
		return
	}
	o.queue.held = append(o.queue.held, *t)
	if o.now >= o.probe.resumeTime {
		o.sendProbe()
	}
}

// sendProbe replaces the last probe. It has no hedge, so it goes to the silent members too.
func (o *overloadControl) sendProbe() {
	probe := &o.probe
	probe.sequence, probe.sendTime, probe.pending, probe.answered = o.takeSequence(), o.now, 0, 0
	probe.resumeTime = o.now + platform.AddJitter(o.config.Runtime, lostProbeFactor*min(probe.timeout, DefaultTimeout))
	var empty request
	o.members.initializeRequest(&empty, probe.phase, probe.sequence)
	empty.body = wire.GetBarrierBody(empty.kind)
	for memberIndex := range o.members.byIndex {
		m := &o.members.byIndex[memberIndex]
		if isRelayed := o.members.isRelayable(0) && m.selectRelay(&empty); m.send(&empty, isRelayed) {
			probe.pending |= quorum.SetOf(memberIndex)
		}
	}
	o.recordProbeLoss(0)
}

// recordProbeLoss ends a probe that cannot get a quorum without members. That is an outage, for which calls wait.
func (o *overloadControl) recordProbeLoss(members quorum.Set) {
	probe := &o.probe
	probe.pending &^= members
	if !(probe.pending | probe.answered).IsQuorum() {
		probe.resumeTime = 0
		o.releaseHeldTasks()
	}
}

// dropOvertakenProbe ends a probe that still lacks a quorum when a later request of kind has one. Its delay is
// no queue.
func (o *overloadControl) dropOvertakenProbe(kind wire.Kind, sendTime time.Duration) {
	probe := &o.probe
	if probe.sequence != 0 && sendTime > probe.sendTime && kind == getRequestKind(probe.phase) &&
		!probe.answered.IsQuorum() {
		probe.sequence = 0
		o.recordProbeLoss(quorum.AllMembers)
	}
}

// recordProbeReply applies the reply to the request with sequence, if that is the last probe. It ends the congestion if
// no member had a queue for the probe that followed an overload event.
func (o *overloadControl) recordProbeReply(sequence uint64, memberIndex int, isOK bool) {
	if sequence != o.probe.sequence {
		return
	} else if !isOK {
		o.recordProbeLoss(quorum.SetOf(memberIndex))
		return
	}
	probe, state, hadQuorum := &o.probe, &o.congestion, o.probe.answered.IsQuorum()
	probe.pending &^= quorum.SetOf(memberIndex)
	probe.answered |= quorum.SetOf(memberIndex)
	if !probe.answered.IsQuorum() {
		return
	}
	if !hadQuorum {
		o.decideHeldTasks(o.now - probe.sendTime)
	}
	if probe.pending&probe.eventMembers == 0 && o.now-state.eventTime <= maxRetryDelay {
		state.endTime, state.memoryEndTime, state.lacksSuccess, probe.endTime = 0, 0, false, 0
	}
}

// decideHeldTasks applies a probe that a quorum has answered after roundTrip.
func (o *overloadControl) decideHeldTasks(roundTrip time.Duration) {
	probe := &o.probe
	probe.minRoundTrip = min(probe.minRoundTrip, roundTrip)
	if roundTrip <= o.getMaxProbeDelay() {
		probe.interval, probe.resumeTime, probe.expiryTime = 0, 0, o.now+maxRetryDelay
		probe.timelyCount++
		if probe.timelyCount >= maxTimelyProbeCount {
			probe.endTime = 0
		}
		o.releaseHeldTasks()
		return
	}
	probe.interval = min(max(2*probe.interval, maxRetryDelay), probe.timeout, DefaultTimeout)
	probe.resumeTime, probe.timelyCount = o.now+platform.AddJitter(o.config.Runtime, probe.interval), 0
	if roundTrip > probe.timeout && (o.now < probe.endTime || probe.isLowRate) {
		o.requireProbes()
	}
	o.refuseHeldTasks()
}

func (o *overloadControl) releaseHeldTasks() {
	o.queue.addTasks(o.queue.held)
	o.queue.held = nil
}

func (o *overloadControl) refuseHeldTasks() {
	for _, t := range o.queue.held {
		if !t.hasEnded() {
			o.queue.addQueuedBytes(t.operation, -measureQueuedBytes(t.operation))
			o.queue.refuseTask(&t)
		}
	}
	o.queue.held = nil
}
