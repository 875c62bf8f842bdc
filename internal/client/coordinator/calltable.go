package coordinator

import (
	"cmp"
	"time"
)

// callTable holds the calls of a loop from their admission until their completion or their deadline.
type callTable struct {
	*loopContext
	queues *queueTable
	// pending holds the calls in progress, each at its Call.index.
	pending []*Call
	// completions holds the results that have not been passed to their callers.
	completions []completion
	// expiryTime is at most the earliest deadline in pending. No deadline is checked before minExpiryTime.
	expiryTime, minExpiryTime time.Duration
}

// admitCalls queues the operations of calls, or refuses them.
func (c *callTable) admitCalls(calls []*Call) {
	c.queues.prefetchQueues(calls)
	for index, call := range calls {
		prefetchCalls(calls, index)
		c.admitCall(call)
	}
}

func (c *callTable) admitCall(call *Call) {
	operations, abortCount := call.Operations, call.abortCount.Load()
	call.owner.Store(c)
	call.index, call.remainingCount = len(c.pending), int32(len(operations))
	call.firstSendTime, call.queryEndTime, call.abandonmentCheckTime = 0, 0, never
	call.expiryTime = cmp.Or(call.Deadline, call.submitTime+c.config.Timeout)
	c.pending = append(c.pending, call)
	c.expiryTime = min(c.expiryTime, call.expiryTime)
	for index := range operations {
		prefetchLaterOperation(operations, index)
		operation := &operations[index]
		admitted := task{operation: operation, call: call, abortCount: abortCount, operationIndex: int32(index)}
		if operation.Err != nil {
			c.releaseTask(&admitted)
			continue
		}
		current := c.routes.getRoute(operation)
		operation.SetPlacement(current.placement)
		queue := c.queues.getQueueOfGroup(current.ownerIndex, operation.IsBulk())
		if queue.queuedBytes >= c.routes.groupLimitBytes || !queue.admitsCall(call, operation) {
			queue.refuseTask(&admitted)
			continue
		}
		operation.IsPending = true
		queue.addQueuedBytes(operation, measureQueuedBytes(operation))
		queue.admitTask(&admitted)
	}
}

// releaseTask returns the operation to its caller. The loop accesses only its IsPending afterwards.
func (c *callTable) releaseTask(t *task) {
	t.operation.IsPending = false
	if t.call.shared != nil {
		c.completions = append(c.completions, completion{t.call, int(t.operationIndex)})
	}
	t.call.remainingCount--
	if t.call.remainingCount == 0 {
		c.finishCall(t.call)
	}
}

func (c *callTable) finishCall(finished *Call) {
	finished.owner.Store(nil)
	firstSendTime, queryEndTime := cmp.Or(finished.firstSendTime, c.now), cmp.Or(finished.queryEndTime, c.now)
	finished.Trace = Trace{
		Queue: firstSendTime - finished.submitTime, Query: queryEndTime - firstSendTime, Store: c.now - queryEndTime,
		SlowestMember: c.replyAddress,
	}
	if trace := &finished.Trace; finished.queryEndTime != 0 && trace.Query > trace.Store {
		trace.SlowestMember = finished.queryEndAddress
	}
	if finished.shared == nil {
		c.completions = append(c.completions, completion{call: finished})
	}

	last := c.pending[len(c.pending)-1]
	c.pending[finished.index], last.index = last, finished.index
	c.pending[len(c.pending)-1] = nil
	c.pending = c.pending[:len(c.pending)-1]
}

// takeCompletions returns the completions so far, and collects later ones in the memory of spare.
func (c *callTable) takeCompletions(spare []completion) (completed []completion) {
	completed, c.completions = c.completions, spare[:0]
	return completed
}

// takeOnlyCompletion moves the table's completion to completed if the table has exactly one.
func (c *callTable) takeOnlyCompletion(completed []completion) []completion {
	if len(c.completions) == 1 {
		completed = append(completed, c.completions[0])
		c.completions = c.completions[:0]
	}
	return completed
}
