package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// flushState is the part of a loop that decides when to send.
type flushState struct {
	policy pacing.FlushPolicy
	// readyQueues holds the queues that may be able to send a batch.
	readyQueues []*groupQueue
	// hasUrgentQueue reports that one of them would gain nothing from waiting for the next flush.
	hasUrgentQueue bool
	// phaseTimes holds the earliest flush of each phase, by Config.BatchInterval and FlushPolicy.StoreInterval.
	phaseTimes [abd.PhaseCount]time.Duration
	// lastSendTimes holds the time of the last batch of each phase.
	lastSendTimes      [abd.PhaseCount]time.Duration
	inFlightQueryCount int
	// sampledFlushTime identifies the last flush whose round trip policy has.
	sampledFlushTime time.Duration
	// unflushed holds the connections with frames that have not been written.
	unflushed []*connection
	// flushEnd is reusable memory.
	flushEnd []byte
}

// flushQueues sends what is due, and returns the time of the next flush, or never if nothing waits for one.
func (l *loop) flushQueues() (flushTime time.Duration) {
	hasIntervalEnded, isLoaded := l.now >= l.getNextFlushTime(), l.policy.Interval() >= minTimerInterval
	callCount := l.callCount.Load()
	l.closedLoop.RecordState(l.now, callCount, hasIntervalEnded && l.inbox.isFlushScheduled, isLoaded)
	// The callers of the calls that have ended in this turn are about to return.
	areAllWaiting := l.closedLoop.IsComplete(callCount - int64(len(l.completions)))
	// The only call has nothing to be batched with. Without load, the round trip of a query is a sufficient interval.
	isOnlyCall := len(l.calls) == 1 && !l.closedLoop.ExpectsOtherCallers()
	isComplete := l.inFlightQueryCount == 0 && (!isLoaded || areAllWaiting)
	if isComplete {
		l.phaseTimes[abd.PhaseStore] = 0
	}
	isDue := isOnlyCall || hasIntervalEnded || isComplete
	if isDue && len(l.readyQueues) > 0 {
		l.flushAllQueues(isOnlyCall)
	} else if l.hasUrgentQueue {
		for _, queue := range l.readyQueues {
			if queue.isUrgent() {
				queue.sendBatches(never)
			}
		}
	}
	l.hasUrgentQueue = false
	l.flushConnections()

	flushTime = never
	if isDue {
		l.readyQueues = slices.DeleteFunc(l.readyQueues, func(queue *groupQueue) bool {
			sendTime := queue.computeSendTime()
			flushTime, queue.isReady = min(flushTime, sendTime), sendTime != never
			return !queue.isReady
		})
		flushTime = max(flushTime, l.getNextFlushTime())
	} else if len(l.readyQueues) > 0 {
		flushTime = l.getNextFlushTime()
	}
	l.publishFlushSchedule(flushTime == l.getNextFlushTime() && isLoaded)
	return flushTime
}

func (l *loop) getNextFlushTime() time.Duration {
	progress := pacing.SomeAnswered
	if l.inFlightQueryCount == 0 {
		progress = pacing.AllAnswered
	} else if l.sampledFlushTime < l.lastSendTimes[abd.PhaseQuery] {
		progress = pacing.NoneAnswered
	}
	return l.policy.ComputeFlushTime(progress) + l.closedLoop.ComputeExtension(l.policy.Interval())
}

// flushAllQueues sends the batches of all groups, and measures what that costs.
func (l *loop) flushAllQueues(isOnlyCall bool) {
	startTime, previousOperationCount := l.config.Runtime.Now(), l.stats.BatchedOperationCount
	for _, queue := range l.readyQueues {
		if isOnlyCall || queue.isUrgent() {
			queue.sendBatches(never)
		} else if l.now >= queue.computeSendTime() {
			queue.sendBatches(l.now)
		}
	}
	l.delayPhase(abd.PhaseQuery, l.config.BatchInterval)
	if !l.usesRelays() {
		l.delayPhase(abd.PhaseStore, l.policy.StoreInterval())
	}
	if len(l.unflushed) > 0 {
		flush := pacing.Flush{StartTime: startTime, ConnectionCount: len(l.unflushed)}
		flush.OperationCount = int(l.stats.BatchedOperationCount - previousOperationCount)
		if !isOnlyCall {
			l.requestReplyHolds()
		}
		l.flushConnections()
		flush.EndTime = l.config.Runtime.Now()
		l.policy.RecordFlush(flush)
	}
}

// delayPhase starts an interval of phase if this turn has sent a batch of it, and none is in progress.
func (l *loop) delayPhase(phase abd.Phase, interval time.Duration) {
	if l.lastSendTimes[phase] == l.now && l.now >= l.phaseTimes[phase] {
		l.phaseTimes[phase] = l.now + interval
	}
}

// requestReplyHolds lets the relays of this flush combine the replies of nodes with their answers to the next one.
func (l *loop) requestReplyHolds() {
	holdDuration := l.policy.ReplyHold()
	if holdDuration == 0 {
		return
	}
	l.flushEnd = wire.AppendFlushEnd(l.flushEnd[:0], holdDuration)
	for _, relay := range l.relays.connections {
		if relay.isUnflushed {
			relay.peer.Send(wire.RequestHeader{Flags: wire.FlagFlushEnd}, l.flushEnd, l.now)
		}
	}
}

func (l *loop) flushConnections() {
	for _, flushed := range l.unflushed {
		flushed.isUnflushed = false
		flushed.peer.Flush()
	}
	l.unflushed = l.unflushed[:0]
}

// recordQueryDuration gives the policy the fastest query of each flush. That is the delay which all groups share, so a
// slow group does not lengthen the interval of the others.
func (l *loop) recordQueryDuration(sendTime time.Duration) {
	if sendTime > l.sampledFlushTime {
		l.sampledFlushTime = sendTime
		l.policy.RecordRoundTrip(l.now, l.now-sendTime)
	}
}
