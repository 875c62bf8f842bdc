package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// flusher decides when the queues of a loop send their waiting tasks.
type flusher struct {
	*loopContext
	relays *relayTable
	policy pacing.FlushPolicy
	// readyQueues holds the queues that may be able to send a batch.
	readyQueues []*groupQueue
	// hasUrgentQueue reports that one of readyQueues would gain nothing from waiting for the next flush.
	hasUrgentQueue bool
	// phaseTimes holds the earliest flush of each phase, by Config.BatchInterval and FlushPolicy.StoreInterval.
	phaseTimes [abd.PhaseCount]time.Duration
	// lastSendTimes holds the time of the last batch of each phase.
	lastSendTimes      [abd.PhaseCount]time.Duration
	inFlightQueryCount int
	// sampledFlushTime is the send time of the last query whose round trip was passed to policy.
	sampledFlushTime time.Duration
	// flushEnd is the reusable body of a frame with wire.FlagFlushEnd.
	flushEnd []byte
}

// markReady adds queue to readyQueues.
func (f *flusher) markReady(queue *groupQueue) {
	f.hasUrgentQueue = f.hasUrgentQueue || queue.isUrgent()
	if !queue.isReady {
		queue.isReady = true
		f.readyQueues = append(f.readyQueues, queue)
	}
}

// flushQueues sends what is due, and returns the time of the next flush, or never if nothing waits for one.
// pendingCallCount and completionCount are the lengths of callTable.pending and callTable.completions.
func (f *flusher) flushQueues(pendingCallCount, completionCount int) (flushTime time.Duration) {
	hasIntervalEnded, isLoaded := f.now >= f.getNextFlushTime(), f.policy.Interval() >= platform.TimerSlack
	callCount := f.inbox.callCount.Load()
	f.inbox.closedLoop.RecordState(f.now, callCount, hasIntervalEnded && f.inbox.isFlushScheduled, isLoaded)
	// The callers of the calls that have ended in this iteration are about to return.
	areAllWaiting := f.inbox.closedLoop.IsComplete(callCount - int64(completionCount))
	// The only call has nothing to be batched with. Without load, the round trip of a query is a sufficient interval.
	isOnlyCall := pendingCallCount == 1 && !f.inbox.closedLoop.ExpectsOtherCallers()
	isComplete := f.inFlightQueryCount == 0 && (!isLoaded || areAllWaiting)
	if isComplete {
		f.phaseTimes[abd.PhaseStore] = 0
	}
	isDue := isOnlyCall || hasIntervalEnded || isComplete
	if isDue && len(f.readyQueues) > 0 {
		f.flushAllQueues(isOnlyCall)
	} else if f.hasUrgentQueue {
		for _, queue := range f.readyQueues {
			if queue.isUrgent() {
				queue.sendBatches(never)
			}
		}
	}
	f.hasUrgentQueue = false
	f.outbox.flushConnections()

	flushTime = never
	if isDue {
		f.readyQueues = slices.DeleteFunc(f.readyQueues, func(queue *groupQueue) bool {
			sendTime := queue.computeSendTime()
			flushTime, queue.isReady = min(flushTime, sendTime), sendTime != never
			return !queue.isReady
		})
		flushTime = max(flushTime, f.getNextFlushTime())
	} else if len(f.readyQueues) > 0 {
		flushTime = f.getNextFlushTime()
	}
	f.inbox.publishFlushSchedule(flushTime == f.getNextFlushTime() && isLoaded)
	return flushTime
}

func (f *flusher) getNextFlushTime() time.Duration {
	return f.policy.ComputeFlushTime(f.inFlightQueryCount > 0) + f.inbox.closedLoop.ComputeExtension(f.policy.Interval())
}

// flushAllQueues sends the batches of all groups, and measures what that costs.
func (f *flusher) flushAllQueues(isOnlyCall bool) {
	startTime, previousOperationCount := f.config.Runtime.Now(), f.stats.BatchedOperationCount
	for _, queue := range f.readyQueues {
		if isOnlyCall || queue.isUrgent() {
			queue.sendBatches(never)
		} else if f.now >= queue.computeSendTime() {
			queue.sendBatches(f.now)
		}
	}
	f.delayPhase(abd.PhaseQuery, f.config.BatchInterval)
	if !f.usesRelays() {
		f.delayPhase(abd.PhaseStore, f.policy.StoreInterval())
	}
	if len(f.outbox.unflushed) > 0 {
		flush := pacing.Flush{StartTime: startTime, ConnectionCount: len(f.outbox.unflushed)}
		flush.OperationCount = int(f.stats.BatchedOperationCount - previousOperationCount)
		if !isOnlyCall {
			f.requestReplyHolds()
		}
		f.outbox.flushConnections()
		flush.EndTime = f.config.Runtime.Now()
		f.policy.RecordFlush(flush)
	}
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
