package coordinator

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errQueueFull = fmt.Errorf("%w: the client's queue for the group is full", register.ErrOverloaded)

// callProgress is the part of a Call that each of its tasks uses. It has the size of a cache line.
type callProgress struct {
	// abortCount invalidates the tasks of the aborted submissions, which may still be in the lists of any loop.
	abortCount     atomic.Uint32
	remainingCount int32

	submitTime, expiryTime, firstSendTime, queryEndTime time.Duration
	// queryEndAddress is the member whose reply ended the last query.
	queryEndAddress string
	// shared is set if the operations have callbacks, which replace Done.
	shared *sharedCall
}

// task is a loop's state of an Operation. Lists hold tasks by value, so that a pass over one reads adjacent memory.
//
// Invariant: a pending operation has exactly one valid task, which is in a list of loop.getQueue(operation).
type task struct {
	operation *Operation
	call      *Call
	// abortCount is that of the call when it was admitted.
	abortCount uint32
	// operationIndex is the index of operation in Call.Operations.
	operationIndex int32
	// valueLength is the length of the value that the last query selected.
	valueLength int32
	// entryIndex is the entry that answers the task in its batch.
	entryIndex uint16
	isMetered  bool // The result has been passed to Call.ReserveResult.
}

// hasEnded reports whether the call was aborted, so that the loop must not access the operation any more. Lists drop
// such a task when they next reach it.
func (t *task) hasEnded() bool { return t.abortCount != t.call.abortCount.Load() }

// measureQueuedBytes returns the share of a pending operation in groupQueue.queuedBytes, which does not change.
func measureQueuedBytes(operation *Operation) int {
	if operation.Kind.HasInputValue() {
		return operationOverheadBytes + len(operation.Name) + len(operation.Value)
	}
	return operationOverheadBytes + len(operation.Name)
}

// admitCalls queues the operations of calls, or refuses them.
func (l *loop) admitCalls(calls []*Call) {
	l.prefetchQueues(calls)
	for index, call := range calls {
		prefetchCalls(calls, index)
		l.admitCall(call)
	}
}

func (l *loop) admitCall(call *Call) {
	operations, abortCount := call.Operations, call.abortCount.Load()
	call.owner.Store(l)
	call.index, call.remainingCount = len(l.calls), int32(len(operations))
	call.firstSendTime, call.queryEndTime, call.abandonmentCheckTime = 0, 0, never
	call.expiryTime = cmp.Or(call.Deadline, call.submitTime+l.config.Timeout)
	l.calls = append(l.calls, call)
	l.expiryTime = min(l.expiryTime, call.expiryTime)
	for index := range operations {
		prefetchLaterOperation(operations, index)
		operation := &operations[index]
		admitted := task{operation: operation, call: call, abortCount: abortCount, operationIndex: int32(index)}
		if operation.Err != nil {
			l.releaseTask(&admitted)
			continue
		}
		current := l.routes.getRoute(operation)
		operation.SetPlacement(current.placement)
		queue := l.getQueueOfGroup(current.ownerIndex, operation.IsBulk())
		if queue.queuedBytes >= l.routes.groupLimitBytes {
			l.stats.OverloadCount++
			operation.Fail(errQueueFull)
			queue.countResult(&admitted)
			l.releaseTask(&admitted)
			continue
		}
		operation.IsPending = true
		queue.addQueuedBytes(measureQueuedBytes(operation))
		queue.addTask(&admitted)
	}
}

// executeAction moves a task, which has left its list in q, to where the action of its operation needs it.
func (q *groupQueue) executeAction(t *task, action abd.Action) {
	switch queuedBytes := measureQueuedBytes(t.operation); action {
	case abd.ActionSend:
		next := q.loop.getQueue(t.operation)
		q.queuedBytes -= queuedBytes
		next.queuedBytes += queuedBytes // A task that comes from another queue is never refused.
		next.addTask(t)
	case abd.ActionSyncDirectory:
		q.deferTask(t)
	case abd.ActionReturn:
		q.addQueuedBytes(-queuedBytes)
		q.countResult(t)
		q.loop.releaseTask(t)
	default:
		panic(fmt.Sprintf("action %d would lose the operation on name %q", action, t.operation.Name))
	}
}

// releaseTask returns the operation to its caller. The loop accesses only its IsPending afterwards.
func (l *loop) releaseTask(t *task) {
	t.operation.IsPending = false
	if t.call.shared != nil {
		l.completions = append(l.completions, completion{t.call, int(t.operationIndex)})
	}
	t.call.remainingCount--
	if t.call.remainingCount == 0 {
		l.finishCall(t.call)
	}
}

func (l *loop) finishCall(finished *Call) {
	finished.owner.Store(nil)
	firstSendTime, queryEndTime := cmp.Or(finished.firstSendTime, l.now), cmp.Or(finished.queryEndTime, l.now)
	finished.Trace = Trace{
		Queue: firstSendTime - finished.submitTime, Query: queryEndTime - firstSendTime, Store: l.now - queryEndTime,
		SlowestMember: l.replyAddress,
	}
	if trace := &finished.Trace; finished.queryEndTime != 0 && trace.Query > trace.Store {
		trace.SlowestMember = finished.queryEndAddress
	}
	if finished.shared == nil {
		l.completions = append(l.completions, completion{call: finished})
	}

	last := l.calls[len(l.calls)-1]
	l.calls[finished.index], last.index = last, finished.index
	l.calls[len(l.calls)-1] = nil
	l.calls = l.calls[:len(l.calls)-1]
}

// reserveResult reports whether a value of valueLength bytes may become the result of t.
func (t *task) reserveResult(valueLength int) bool {
	if valueLength <= unmeteredValueBytes || t.isMetered || t.operation.Kind != KindGet {
		return true
	}
	t.isMetered = true
	return t.call.ReserveResult == nil || t.call.ReserveResult(valueLength)
}
