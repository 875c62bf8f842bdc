package coordinator

import "time"

// admitter passes new calls to their groups, and takes back those that are canceled or reach their deadline.
type admitter struct {
	*loopContext
	calls  *callList
	groups *groupTable
	// expiryTime is at most the earliest deadline of calls. No deadline is checked before minExpiryTime.
	expiryTime, minExpiryTime time.Duration
	// refusedCount is the last value of Coordinator.refusedCount.
	refusedCount uint64
}

// admitCalls queues the operations of calls, or refuses them.
func (a *admitter) admitCalls(calls []*Call) {
	if count := a.inbox.coordinator.refusedCount.Load(); count != a.refusedCount {
		a.refusedCount, a.groups.summary.refusalEndTime = count, a.now+growthSampleDuration
	}
	a.groups.prefetchQueues(calls)
	for index, call := range calls {
		prefetchCalls(calls, index)
		a.admitCall(call)
	}
}

func (a *admitter) admitCall(call *Call) {
	operations, abortCount := call.Operations, call.abortCount.Load()
	a.calls.addCall(call)
	a.expiryTime = min(a.expiryTime, call.expiryTime)
	for index := range operations {
		prefetchLaterOperation(operations, index)
		operation := &operations[index]
		admitted := task{operation: operation, call: call, abortCount: abortCount, operationIndex: int32(index)}
		if operation.Err != nil {
			a.calls.releaseTask(&admitted)
			continue
		}
		current := a.routes.getRoute(operation)
		operation.SetPlacement(current.placement)
		g := a.groups.getGroup(current.ownerIndex, operation.IsBulk())
		if g.queue.queuedBytes >= a.routes.groupLimitBytes && !a.mayExceedLimit(g, operation) {
			g.queue.refusalEndTime = a.now + growthSampleDuration
			g.queue.refuseTask(&admitted, errQueueFull)
			continue
		}
		operation.IsPending = true
		g.queue.addQueuedBytes(operation, measureQueuedBytes(operation))
		g.overload.admitTask(&admitted)
	}
}

// mayExceedLimit reports whether operation is admitted although the queue of g is full, because the caller bounds its
// calls itself. That ends when the group stops answering, or its calls would take all that the caller allows.
func (a *admitter) mayExceedLimit(g *group, operation *Operation) bool {
	replyTime := g.overload.windows.store.sampleTime
	if operation.Kind.IsRead() {
		replyTime = g.overload.windows.query.sampleTime
	}
	return a.config.HasAdmissionControl && replyTime != 0 && a.now-replyTime < maxServingSilence
}
