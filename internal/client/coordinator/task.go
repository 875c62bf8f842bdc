package coordinator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var errQueueFull = fmt.Errorf("%w: the client's queue for the group is full", register.ErrOverloaded)

// pendingCall is a loop's state of a Call.
type pendingCall struct {
	// Each task uses these fields, so they share a cache line.
	remainingCount                                    int
	submitTime, deadline, firstSendTime, queryEndTime time.Duration
	queryEndAddress                                   string // This is the member whose reply ended the last query.

	loop  *loop
	call  *Call
	tasks []task
	// index is the position in loop.calls.
	index int
	// isAborted prevents reuse, because queues and batches still point to the tasks.
	isAborted bool
	// isShared reports that the call is a sharedCall.
	isShared bool
}

// task is a loop's state of an Operation. It is in one list of one groupQueue.
type task struct {
	// operation is nil once it has ended. Lists drop such a task when they next reach it.
	operation *Operation
	call      *pendingCall
	queue     *groupQueue
	// operationIndex is the index of operation in Call.Operations.
	operationIndex int32
	// queuedBytes is the task's share of groupQueue.queuedBytes.
	queuedBytes int32
	// valueLength is the length of the value that the last query selected.
	valueLength int32
	// entryIndex is the entry that answers the task in its batch.
	entryIndex uint16
	isMetered  bool // The result has been passed to Call.ReserveResult.
}

func (t *task) hasEnded() bool { return t.operation == nil }

// admitCall queues the operations of call, or refuses them.
func (l *loop) admitCall(call *Call) {
	pending := l.allocateCall()
	count := len(call.Operations)
	pending.call, pending.tasks = call, slices.Grow(pending.tasks[:0], count)[:count]
	pending.index, pending.remainingCount, pending.isShared = len(l.calls), count, call.shared != nil
	pending.submitTime, pending.firstSendTime, pending.queryEndTime = call.submitTime, 0, 0
	pending.deadline = cmp.Or(call.Deadline, call.submitTime+l.config.Timeout)
	call.pending.Store(pending)
	l.calls = append(l.calls, pending)
	l.expiryTime = min(l.expiryTime, pending.deadline)
	for index := range call.Operations {
		operation, admitted := &call.Operations[index], &pending.tasks[index]
		*admitted = task{operation: operation, call: pending, operationIndex: int32(index)}
		if operation.Err != nil {
			l.releaseTask(admitted)
			continue
		}
		operation.SetPlacement(l.routes.getRoute(operation).placement)
		queue := l.getQueue(operation)
		if queue.queuedBytes >= l.routes.groupLimitBytes {
			l.stats.OverloadCount++
			l.executeAction(admitted, operation.Fail(errQueueFull))
			continue
		}
		admitted.queuedBytes = int32(operationOverheadBytes + len(operation.Name) + len(operation.Value))
		l.queuedBytes += int(admitted.queuedBytes)
		queue.addTask(admitted)
	}
}

func (l *loop) allocateCall() *pendingCall {
	last := len(l.freeCalls) - 1
	if last < 0 {
		return &pendingCall{loop: l}
	}
	reused := l.freeCalls[last]
	l.freeCalls = l.freeCalls[:last]
	l.freeTaskCount -= cap(reused.tasks)
	return reused
}

// executeAction moves a task that is in no list to where the action of its operation needs it.
func (l *loop) executeAction(t *task, action abd.Action) {
	switch action {
	case abd.ActionSend:
		l.getQueue(t.operation).addTask(t)
	case abd.ActionSyncDirectory:
		t.queue.deferTask(t)
	case abd.ActionReturn:
		l.countResult(t)
		l.releaseTask(t)
	default:
		panic(fmt.Sprintf("action %d would lose the operation on name %q", action, t.operation.Name))
	}
}

// releaseTask returns the operation to its caller. The loop must not access it afterwards.
func (l *loop) releaseTask(t *task) {
	if t.queue != nil {
		t.queue.queuedBytes -= int(t.queuedBytes)
		l.queuedBytes -= int(t.queuedBytes)
	}
	t.operation = nil
	if t.call.isShared {
		l.completions = append(l.completions, completion{t.call.call, int(t.operationIndex)})
	}
	t.call.remainingCount--
	if t.call.remainingCount == 0 {
		l.finishCall(t.call)
	}
}

func (l *loop) finishCall(finished *pendingCall) {
	firstSendTime, queryEndTime := cmp.Or(finished.firstSendTime, l.now), cmp.Or(finished.queryEndTime, l.now)
	finished.call.Trace = Trace{
		Queue: firstSendTime - finished.submitTime, Query: queryEndTime - firstSendTime, Store: l.now - queryEndTime,
		SlowestMember: l.replyAddress,
	}
	if trace := &finished.call.Trace; finished.queryEndTime != 0 && trace.Query > trace.Store {
		trace.SlowestMember = finished.queryEndAddress
	}
	if !finished.isShared {
		l.completions = append(l.completions, completion{call: finished.call})
	}
	finished.call = nil

	last := l.calls[len(l.calls)-1]
	l.calls[finished.index], last.index = last, finished.index
	l.calls[len(l.calls)-1] = nil
	l.calls = l.calls[:len(l.calls)-1]
	if !finished.isAborted && l.freeTaskCount < maxFreeTaskCount {
		l.freeCalls = append(l.freeCalls, finished)
		l.freeTaskCount += cap(finished.tasks)
	}
}

// reserveResult reports whether a value of valueLength bytes may become the result of t.
func (t *task) reserveResult(valueLength int) bool {
	if valueLength <= unmeteredValueBytes || t.isMetered || t.operation.Kind != KindGet {
		return true
	}
	t.isMetered = true
	reserve := t.call.call.ReserveResult
	return reserve == nil || reserve(valueLength)
}

// prefetchTasks loads the first prefetchLength tasks into the cache, with their operations and the memory that
// prefetchBuffers selects. The tasks of one batch come from many calls, so each would otherwise stall several times.
func prefetchTasks(tasks []*task, prefetchBuffers func(*Operation)) {
	tasks = tasks[:min(len(tasks), prefetchLength)]
	for _, t := range tasks {
		prefetch.Value(t)
	}
	for _, t := range tasks {
		prefetch.Value(t.operation)
		prefetch.Value(&t.call.remainingCount)
	}
	for _, t := range tasks {
		if !t.hasEnded() {
			prefetchBuffers(t.operation)
		}
	}
}

func prefetchArguments(operation *Operation) {
	prefetch.String(operation.Name)
	if operation.Phase() == abd.PhaseStore {
		prefetch.Bytes(operation.Value)
	}
}

func prefetchResultBuffer(operation *Operation) {
	if operation.Kind == KindGet {
		prefetch.Bytes(operation.Value[:cap(operation.Value)])
	}
}
