package coordinator

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// accumulationDelay is the longest that operations wait for an earlier batch of their phase to finish, unless half
	// a round trip is longer. Congestion thus leads to larger batches and not to more of them.
	accumulationDelay = time.Millisecond
	// loadedLaneBytes is the amount of unfinished work, about 64 operations, above which a lane flushes at intervals and
	// not whenever a phase has no batch in flight. That saves up to a third of the CPU time (journal/trade-offs.md).
	loadedLaneBytes = 64 * operationOverheadBytes
	// fullQueueLength is the queue length at which a frame's fixed cost is negligible, so that waiting gains nothing.
	fullQueueLength = 1024
	// sweepSpacing is the shortest time between two passes over all operations of a lane.
	sweepSpacing = 2 * time.Millisecond
	// parkTimeout repeats a parked operation even if no directory sync has finished.
	parkTimeout = 5 * time.Millisecond
	// timerIdleTimeout ends the timer task of a lane without operations.
	timerIdleTimeout = time.Second

	never = platform.NoTimeout
)

// schedule holds the times at which a lane must act without a reply or a new operation.
type schedule struct {
	flushedAt time.Duration
	flushAt   time.Duration // When the queues are next due, or never.
	slotAt    time.Duration // The slot reserved for the queued queries, or 0.
	sweptAt   time.Duration
	sweepAt   time.Duration // At most the earliest deadline of the lane's operations.
	unparkAt  time.Duration
	wakeAt    time.Duration // When the timer task wakes, or 0 if it is not running.
}

// flushIfDue sends all queues together, so that each member gets one write, as soon as one queue is due. Only
// phaseQuery also waits for a slot, so an operation with several phases waits once.
func (l *lane) flushIfDue() {
	l.drainInbox()
	// The only active call has nothing to be batched with.
	isOnlyCall := l.coordinator.activeCallCount.Load() == 1
	if l.flushAt = l.computeFlushTime(isOnlyCall); l.flushAt > l.now {
		return
	}
	needsSlot := l.canSend(phaseQuery) && !l.isUrgent(phaseQuery) && !isOnlyCall
	if needsSlot && l.slotAt == 0 {
		l.slotAt = l.reserveSlot()
	}
	firstPhase := phaseQuery
	if needsSlot && l.slotAt > l.now {
		firstPhase, l.flushAt = phaseWideQuery, l.slotAt
	} else {
		l.flushedAt, l.flushAt, l.slotAt = l.now, never, 0
	}
	for current := firstPhase; current < phaseCount; current++ {
		for l.canSend(current) {
			l.sendBatch(current)
		}
	}
}

// isUrgent reports whether the queue of a phase would gain nothing from further operations.
func (l *lane) isUrgent(current phase) bool {
	return l.isBulk || l.queues[current].length >= fullQueueLength
}

func (l *lane) computeFlushTime(isOnlyCall bool) time.Duration {
	dueAt := never
	for current := range phaseCount {
		switch {
		case !l.canSend(current):
		case l.isUrgent(current), len(l.batches[current]) == 0 && (isOnlyCall || l.queuedBytes < loadedLaneBytes):
			return l.now
		case l.coordinator.config.BatchInterval > 0:
			return l.now // The slots bound the batches of queries, and so those that follow from them.
		default:
			dueAt = l.flushedAt + max(accumulationDelay, l.roundTrip/2)
		}
	}
	return dueAt
}

func (l *lane) computeWakeTime() time.Duration {
	if l.queuedBytes == 0 {
		return never
	}
	wakeAt := min(l.flushAt, max(l.sweepAt, l.sweptAt+sweepSpacing))
	if l.parked.length > 0 {
		wakeAt = min(wakeAt, l.unparkAt)
	}
	for _, batches := range l.batches {
		for _, sent := range batches {
			wakeAt = min(wakeAt, sent.retryAt)
		}
	}
	return wakeAt
}

// armTimer makes the timer task wake no later than the lane's next event.
func (l *lane) armTimer() {
	switch wakeAt := l.computeWakeTime(); {
	case wakeAt == never:
	case l.wakeAt == 0:
		l.wakeAt = wakeAt
		l.coordinator.config.Runtime.Go(l.runTimer)
	case wakeAt < l.wakeAt:
		l.wakeAt = wakeAt
		l.timerSignal.Notify()
	}
}

func (l *lane) runTimer() {
	for {
		l.lock()
		if l.queuedBytes == 0 && (l.now-l.flushedAt >= timerIdleTimeout || l.coordinator.isClosed.Load()) {
			l.wakeAt = 0
			l.unlock()
			return
		}
		if l.now >= max(l.sweepAt, l.sweptAt+sweepSpacing) {
			l.sweep()
		}
		if l.now >= l.unparkAt {
			l.unpark()
		}
		l.retryOverdueBatches()
		l.flushIfDue()
		wakeAt := min(l.computeWakeTime(), l.now+timerIdleTimeout)
		l.wakeAt = wakeAt
		l.unlock()
		l.timerSignal.Wait(max(wakeAt-l.coordinator.config.Runtime.Now(), 0))
	}
}

// requestSweep makes the lane check the deadline and the placement of each of its operations.
func (l *lane) requestSweep() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sweepAt = 0
	l.armTimer()
}

func (l *lane) sweep() {
	l.sweptAt, l.sweepAt = l.now, never
	var noQuorum, unavailable error
	l.filterOperations(func(operation *Operation) bool {
		if deadline := operation.call.getDeadline(); l.now < deadline {
			l.sweepAt = min(l.sweepAt, deadline)
			return l.restartIfRerouted(operation)
		}
		if noQuorum == nil {
			noQuorum = l.describeTimeout()
			unavailable = fmt.Errorf("%w: %w", register.ErrUnavailable, noQuorum)
		}
		if operation.isSent {
			l.fail(operation, noQuorum)
		} else {
			l.fail(operation, unavailable)
		}
		return true
	})
}

func (l *lane) describeTimeout() error {
	parts := []string{fmt.Sprintf("no quorum of group %v before the deadline", l.groupID)}
	for memberIndex, member := range l.group.Members {
		if err := l.links[memberIndex].getFailure(); err != nil {
			parts = append(parts, fmt.Sprintf("%s: %v", member.Address, err))
		}
	}
	return errors.New(strings.Join(parts, "; "))
}

// park holds an operation whose replies did not agree with the cached directory.
func (l *lane) park(operation *Operation) {
	if l.restartIfRerouted(operation) {
		return
	}
	if l.parked.length == 0 {
		l.unparkAt = l.now + parkTimeout
	}
	l.parked.push(operation)
}

func (l *lane) unpark() {
	for operation := range l.parked.drain {
		if !l.restartIfRerouted(operation) {
			l.forward(operation)
		}
	}
}
