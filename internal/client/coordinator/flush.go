package coordinator

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// flusher decides when the groups of a loop send their waiting tasks.
type flusher struct {
	*loopContext
	groups *groupTable
	relays *relayTable
	sender *sender
	// loopCount is the number of active loops.
	loopCount *atomic.Uint32
	builder   batchBuilder
	policy    pacing.FlushPolicy
	// phaseTimes holds the earliest flush of each phase, by Config.BatchInterval and FlushPolicy.StoreInterval.
	phaseTimes [abd.PhaseCount]time.Duration
	// lastSendTimes holds the time of the last batch of each phase.
	lastSendTimes [abd.PhaseCount]time.Duration
	// sampledFlushTime is the send time of the last query whose round trip was passed to policy.
	sampledFlushTime time.Duration
	// flushEnd is the reusable body of a frame with wire.FlagFlushEnd.
	flushEnd []byte
}

// flushScope selects the ready groups that send. A group with an urgent queue always does.
type flushScope uint8

const (
	scopeUrgent flushScope = iota
	// scopeDue adds the phases of the other groups whose intervals have ended.
	scopeDue
	scopeAll
)

// flushQueues sends what is due, and returns the time of the next flush, or never if nothing waits for one.
// pendingCallCount and completionCount are the lengths of callList.pending and callList.completions.
func (f *flusher) flushQueues(pendingCallCount, completionCount int) (flushTime time.Duration) {
	summary := &f.groups.summary
	hasIntervalEnded, isLoaded := f.now >= f.getNextFlushTime(), f.policy.Interval() >= platform.TimerSlack
	callCount := f.inbox.callCount.Load()
	f.inbox.closedLoop.RecordState(f.now, callCount, hasIntervalEnded && f.inbox.isFlushScheduled, isLoaded)
	// The callers of the calls that have ended in this iteration are about to return.
	areAllWaiting := f.inbox.closedLoop.IsComplete(callCount - int64(completionCount))
	// The only call has nothing to be batched with. Without load, the round trip of a query is a sufficient interval.
	isOnlyCall := pendingCallCount == 1 && !f.inbox.closedLoop.ExpectsOtherCallers()
	isComplete := summary.inFlightQueryCount == 0 && (!isLoaded || areAllWaiting)
	if isComplete {
		f.phaseTimes[abd.PhaseStore] = 0
	}
	isDue := isOnlyCall || hasIntervalEnded || isComplete
	switch {
	case isDue && len(summary.readySets) > 0:
		f.flushAllQueues(isOnlyCall)
	case summary.hasUrgentQueue:
		f.sendBatches(scopeUrgent)
	}
	summary.hasUrgentQueue = false
	deferralTime := never
	if len(summary.readySets) == 0 && len(f.outbox.deferred) > 0 {
		deferralTime = f.outbox.addDeferred(f.now - f.deferralDuration)
		if deferralTime != never {
			deferralTime += f.deferralDuration
		}
	}
	f.outbox.flushConnections()

	flushTime = never
	if isDue {
		flushTime = max(f.removeIdleQueues(), f.getNextFlushTime())
	} else if len(summary.readySets) > 0 {
		flushTime = f.getNextFlushTime()
	}
	f.inbox.publishFlushSchedule(flushTime == f.getNextFlushTime() && isLoaded)
	return min(flushTime, deferralTime)
}

func (f *flusher) getNextFlushTime() time.Duration {
	hasQueryInFlight := f.groups.summary.inFlightQueryCount > 0
	return f.policy.ComputeFlushTime(hasQueryInFlight) + f.inbox.closedLoop.ComputeExtension(f.policy.Interval())
}

// flushAllQueues sends the batches of all groups, and measures what that costs.
func (f *flusher) flushAllQueues(isOnlyCall bool) {
	startTime, previousOperationCount := f.config.Runtime.Now(), f.stats.BatchedOperationCount
	previousSectionCount := f.sender.frames.sectionCount
	if isOnlyCall {
		f.sendBatches(scopeAll)
	} else {
		f.sendBatches(scopeDue)
	}
	f.delayPhase(abd.PhaseQuery, f.config.BatchInterval)
	f.delayPhase(abd.PhaseStore, max(f.policy.StoreInterval(f.usesRelays()), f.policy.Scale(pacing.XStore)))
	f.outbox.addDeferred(f.now)
	if len(f.outbox.unflushed) > 0 {
		// The bypasses of a short stall would multiply the wait for its queue, long after they have ended.
		connectionCount := max(len(f.outbox.unflushed)-f.outbox.bypassCount, 1)
		flush := pacing.Flush{StartTime: startTime, ConnectionCount: connectionCount}
		flush.OperationCount = int(f.stats.BatchedOperationCount - previousOperationCount)
		// The other loops send as many sections to the same relays.
		flush.SectionCount = (f.sender.frames.sectionCount - previousSectionCount) * int(f.loopCount.Load())
		if !isOnlyCall {
			f.requestReplyHolds()
		}
		f.outbox.flushConnections()
		flush.EndTime = f.config.Runtime.Now()
		if task := f.config.FirstLoop; task != nil {
			flush.Utilization = task.GetUtilization()
		}
		f.policy.RecordFlush(flush)
		f.holdDuration, f.deferralDuration = f.policy.Scale(pacing.XHold), f.policy.Scale(pacing.XLazy)
	}
}

// sendBatches sends the waiting tasks of the groups in scope.
func (f *flusher) sendBatches(scope flushScope) {
	for _, setIndex := range f.groups.summary.readySets {
		set := f.groups.sets[setIndex]
		var urgent, due wire.SectionSet
		for sectionIndex := range f.groups.summary.ready[setIndex].All() {
			switch g := set.groups[sectionIndex]; {
			case scope == scopeAll || g.queue.isUrgent():
				urgent |= 1 << sectionIndex
			case scope == scopeDue && f.now >= f.computeSendTime(g):
				due |= 1 << sectionIndex
			default:
				continue
			}
			set.groups[sectionIndex].queue.lastSendTime = f.now
		}
		for phase := range abd.PhaseCount {
			if f.now >= f.phaseTimes[phase] {
				f.sendPhase(set, phase, urgent|due)
			} else {
				f.sendPhase(set, phase, urgent)
			}
		}
	}
}

// sendPhase sends the waiting tasks of phase of the groups of set that are in candidates, within their limits.
func (f *flusher) sendPhase(set *hostSet, phase abd.Phase, candidates wire.SectionSet) {
	for {
		for sectionIndex := range candidates.All() {
			if !set.groups[sectionIndex].queue.canSend(phase) {
				candidates &^= 1 << sectionIndex
			}
		}
		if candidates == 0 {
			return
		}
		if b := f.builder.buildBatch(set, phase, candidates); b != nil {
			f.lastSendTimes[phase] = f.now
			f.sender.startBatch(set, b)
		}
	}
}

// computeSendTime returns the earliest flush that g takes part in, or never if it cannot send. While a query is in
// flight, a group spaces its sections so that a slow one needs only half of maxInFlightBatches.
func (f *flusher) computeSendTime(g *group) time.Duration {
	sendTime := never
	for phase := range abd.PhaseCount {
		if g.queue.canSend(phase) {
			sendTime = min(sendTime, f.phaseTimes[phase])
		}
	}
	if g.queue.inFlight[abd.PhaseQuery].sectionCount > 0 {
		return max(sendTime, g.queue.lastSendTime+g.members.delays.query.Mean()/(maxInFlightBatches/2))
	}
	return sendTime
}

// removeIdleQueues leaves only the groups that can send ready, and returns the earliest time at which one may.
func (f *flusher) removeIdleQueues() (firstSendTime time.Duration) {
	summary, firstSendTime := &f.groups.summary, never
	summary.readySets = slices.DeleteFunc(summary.readySets, func(setIndex uint32) bool {
		for sectionIndex := range summary.ready[setIndex].All() {
			g := f.groups.sets[setIndex].groups[sectionIndex]
			sendTime := f.computeSendTime(g)
			firstSendTime, g.queue.isReady = min(firstSendTime, sendTime), sendTime != never
			if !g.queue.isReady {
				summary.ready[setIndex] &^= 1 << sectionIndex
			}
		}
		return summary.ready[setIndex] == 0
	})
	return firstSendTime
}

// delayPhase starts an interval of phase if this iteration has sent a batch of it, and none is in progress.
func (f *flusher) delayPhase(phase abd.Phase, interval time.Duration) {
	if f.lastSendTimes[phase] == f.now && f.now >= f.phaseTimes[phase] {
		f.phaseTimes[phase] = f.now + interval
	}
}

// requestReplyHolds lets the relays of this flush combine the replies of nodes with their answers to the next one.
func (f *flusher) requestReplyHolds() {
	holdDuration := f.policy.ReplyHold()
	if holdDuration == 0 {
		return
	}
	f.flushEnd = wire.AppendFlushEnd(f.flushEnd[:0], holdDuration)
	for _, relay := range f.relays.connections {
		if relay.isUnflushed {
			relay.peer.Send(wire.RequestHeader{Flags: wire.FlagFlushEnd}, f.flushEnd, f.now)
		}
	}
}

// recordQueryDuration gives the policy the fastest query of each flush. That is the delay which all groups share, so a
// slow group does not lengthen the interval of the others.
func (f *flusher) recordQueryDuration(sendTime time.Duration) {
	if sendTime > f.sampledFlushTime {
		f.sampledFlushTime = sendTime
		f.policy.RecordRoundTrip(f.now, f.now-sendTime)
	}
}
