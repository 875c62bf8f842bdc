package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// flushState is the part of a loop that decides when to send.
type flushState struct {
	pacer platform.Pacer
	alignment
	// readyQueues holds the queues that may be able to send a batch.
	readyQueues []*groupQueue
	// hasUrgentQueue reports that one of them would gain nothing from waiting for the next flush.
	hasUrgentQueue bool
	// nextQueryTime is the earliest flush of new operations by Config.BatchInterval.
	nextQueryTime      time.Duration
	inFlightQueryCount int
	// sampledFlushTime identifies the last flush whose queueing delay the pacer has.
	sampledFlushTime time.Duration
	// hasManyGroups reports that the last flush was for at least Config.MinRelayedGroupCount groups.
	hasManyGroups bool
	// usesRelays reports that it also had that many members per relay.
	usesRelays bool
	// unflushed holds the connections with frames that have not been written.
	unflushed []*connection
}

// flushQueues sends what is due, and returns the time of the next flush, or never if nothing waits for one.
func (l *loop) flushQueues() (flushTime time.Duration) {
	l.updateAlignment()
	hasIntervalEnded := l.now >= l.getNextFlushTime()
	l.updateAwaitedCallCount(hasIntervalEnded)
	// The only call has nothing to be batched with. Without load, the round trip of a query is a sufficient interval.
	isOnlyCall := len(l.calls) == 1 && !l.isAligned && l.awaitedCallCount.Load() <= 1
	isDue := isOnlyCall || hasIntervalEnded ||
		(l.inFlightQueryCount == 0 && (!l.isLoaded() || l.areAllCallersWaiting()))
	if isDue && len(l.readyQueues) > 0 {
		l.flushAllQueues(isOnlyCall)
	} else if l.hasUrgentQueue {
		for _, queue := range l.readyQueues {
			if queue.isUrgent() {
				queue.sendBatches(abd.PhaseQuery)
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
	l.publishFlushSchedule(flushTime == l.getNextFlushTime() && l.isLoaded())
	return flushTime
}

func (l *loop) getNextFlushTime() time.Duration {
	if l.isAligned {
		return l.cycleTime
	}
	return l.pacer.NextFlushTime()
}

// isLoaded reports whether new operations wait for getNextFlushTime even if no query is in flight.
func (l *loop) isLoaded() bool { return l.isAligned || l.pacer.IsLoaded() }

// updateAwaitedCallCount counts the callers when the timer of a flush expires, and resets that count without load.
func (l *loop) updateAwaitedCallCount(hasIntervalEnded bool) {
	if hasIntervalEnded && l.inbox.isFlushScheduled {
		l.awaitedCallCount.Store(l.callCount.Load())
	} else if !l.isLoaded() || l.now-l.concurrencyTime > concurrencyLifetime {
		l.awaitedCallCount.Store(0)
	}
}

// areAllCallersWaiting does not count the calls that have ended in this turn, whose callers are about to return.
func (l *loop) areAllCallersWaiting() bool {
	return !l.isAligned && l.callCount.Load()-int64(len(l.completions)) == l.awaitedCallCount.Load()
}

// flushAllQueues sends the batches of all groups, and measures what that costs.
func (l *loop) flushAllQueues(isOnlyCall bool) {
	startTime, previousQueryCount := l.config.Runtime.Now(), l.inFlightQueryCount
	isQueryDue := l.now >= l.nextQueryTime
	l.hasManyGroups = len(l.readyQueues) >= l.config.MinRelayedGroupCount
	l.usesRelays = l.hasManyGroups &&
		len(l.readyQueues)*quorum.MemberCount >= l.config.MinRelayedGroupCount*len(l.relays)
	l.recordGroupCount(len(l.readyQueues))
	if l.isAligned {
		l.scheduleCycle()
	}
	for _, queue := range l.readyQueues {
		switch {
		case isOnlyCall || queue.isUrgent():
			queue.sendBatches(abd.PhaseQuery)
		case l.now < queue.computeSendTime():
		case isQueryDue:
			queue.sendBatches(abd.PhaseQuery)
		default:
			queue.sendBatches(abd.PhaseWideQuery) // An operation waits for Config.BatchInterval only once.
		}
	}
	if isQueryDue && l.inFlightQueryCount > previousQueryCount {
		l.nextQueryTime = l.now + l.config.BatchInterval
	}
	if len(l.unflushed) > 0 {
		l.markFlushEnd()
		l.flushConnections()
		l.pacer.RecordFlush(startTime, l.config.Runtime.Now())
	}
}

func (l *loop) flushConnections() {
	for _, flushed := range l.unflushed {
		flushed.isUnflushed = false
		flushed.peer.Flush()
	}
	l.unflushed = l.unflushed[:0]
}

// recordQueryDuration gives the pacer the fastest query of each flush. That is the delay which all groups share, so a
// slow group does not lengthen the interval of the others.
func (l *loop) recordQueryDuration(sendTime time.Duration) {
	if sendTime > l.sampledFlushTime {
		l.sampledFlushTime = sendTime
		l.pacer.RecordQueueingDelay(l.now - sendTime)
	}
}
