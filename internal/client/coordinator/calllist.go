package coordinator

import (
	"cmp"
)

// callList holds the calls of a loop that are in progress, and collects those that end.
type callList struct {
	*loopContext
	// pending holds each call at its Call.index.
	pending []*Call
	// completions holds the results that have not been passed to their callers.
	completions []completion
}

func (c *callList) addCall(call *Call) {
	call.owner.Store(c)
	call.index, call.remainingCount = len(c.pending), int32(len(call.Operations))
	call.firstSendTime, call.queryEndTime, call.abandonmentCheckTime = 0, 0, never
	call.expiryTime = cmp.Or(call.Deadline, call.submitTime+c.config.Timeout)
	c.pending = append(c.pending, call)
}

// releaseTask returns the operation to its caller. The loop accesses only its IsPending afterwards.
func (c *callList) releaseTask(t *task) {
	t.operation.IsPending = false
	if t.call.shared != nil {
		c.completions = append(c.completions, completion{t.call, int(t.operationIndex)})
	}
	t.call.remainingCount--
	if t.call.remainingCount == 0 {
		c.finishCall(t.call)
	}
}

func (c *callList) finishCall(finished *Call) {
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
func (c *callList) takeCompletions(spare []completion) (completed []completion) {
	completed, c.completions = c.completions, spare[:0]
	return completed
}

// takeOnlyCompletion moves the list's completion to completed if the list has exactly one.
func (c *callList) takeOnlyCompletion(completed []completion) []completion {
	if len(c.completions) == 1 {
		completed = append(completed, c.completions[0])
		c.completions = c.completions[:0]
	}
	return completed
}
