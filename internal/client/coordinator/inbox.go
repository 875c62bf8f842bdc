package coordinator

import (
	"sync/atomic"
	"time"
)

// maxInboxListLength is the longest list of new operations that does not pay for locking its lane.
const maxInboxListLength = 64

// inbox is a lock-free stack of new operations. It keeps thousands of callers from queuing on a lane's mutex.
//
// Invariant: unless top is nil, a goroutine is about to lock the lane, or the lane's timer is set for a flush.
type inbox struct {
	top atomic.Pointer[Operation]
}

// flushPending is the bottom of an inbox whose lane has set its timer for a flush.
var flushPending Operation

// submit hands new operations to the lane.
func (l *lane) submit(operations operationList, now time.Duration) {
	for {
		previous := l.inbox.top.Load()
		if operations.tail.next = previous; !l.inbox.top.CompareAndSwap(previous, operations.head) {
			continue
		}
		if previous == nil || operations.length > maxInboxListLength {
			l.lockAt(now)
			l.unlock()
		}
		return
	}
}

// drainInbox admits the submitted operations. The caller holds the lane's mutex.
func (l *lane) drainInbox() {
	if l.inbox.top.Load() == nil {
		return
	}
	isFull := l.isFull()
	for next := l.inbox.top.Swap(nil); next != nil && next != &flushPending; {
		operation := next
		next = operation.next
		l.admit(operation, isFull)
	}
}

// deferSubmissions lets callers skip the mutex until the flush that the queued queries are waiting for.
func (l *lane) deferSubmissions() {
	if l.flushAt != never && l.queues[phaseQuery].length > 0 {
		l.inbox.top.CompareAndSwap(nil, &flushPending)
	}
}
