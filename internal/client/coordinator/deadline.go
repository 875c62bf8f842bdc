package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// timeoutErrors are shared by the operations of one group that time out at the same time.
type timeoutErrors struct {
	time                  time.Duration
	noQuorum, unavailable error
}

// getExpiryCheckTime returns the time at which expireCalls is next due.
func (c *callTable) getExpiryCheckTime() time.Duration { return max(c.expiryTime, c.minExpiryTime) }

// expireCalls ends the calls whose deadlines have passed.
func (c *callTable) expireCalls() {
	c.expiryTime = never
	// Ending a call moves the last one to its index, which a backward pass has already visited.
	for _, call := range slices.Backward(c.pending) {
		if c.now >= call.expiryTime {
			c.abortCall(call, (*groupQueue).describeTimeout)
		} else {
			c.expiryTime = min(c.expiryTime, call.expiryTime)
		}
	}
	c.minExpiryTime = c.now + minExpirySpacing + time.Duration(len(c.pending))*expirySpacingPerCall
}

// cancelCall ends call, unless it has ended since Coordinator.Cancel.
func (c *callTable) cancelCall(call *Call) {
	if call.owner.Load() == c && call.isCanceled.Load() {
		c.abortCall(call, (*groupQueue).describeTimeout)
	}
}

// abortAllCalls fails every pending operation with cause.
func (c *callTable) abortAllCalls(cause error) {
	for len(c.pending) > 0 {
		c.abortCall(c.pending[0], func(*groupQueue, *Operation) error { return cause })
	}
}

// abortCall fails the remaining operations of a call, in a time that does not depend on the number of other calls.
func (c *callTable) abortCall(aborted *Call, getCause func(*groupQueue, *Operation) error) {
	aborted.abortCount.Add(1)
	for index := range aborted.Operations {
		if operation := &aborted.Operations[index]; operation.IsPending {
			queue := c.queues.getQueue(operation)
			queue.hasEndedTasks = true
			if c.now >= aborted.expiryTime {
				queue.recordTimeout(aborted, operation.Phase())
			}
			ended := task{operation: operation, call: aborted, operationIndex: int32(index)}
			queue.executeAction(&ended, operation.Fail(getCause(queue, operation)))
		}
	}
}

func (q *groupQueue) describeTimeout(operation *Operation) error {
	if q.timeout.time != q.now {
		parts := []string{fmt.Sprintf("no quorum of group %v before the deadline", q.group.ID)}
		for memberIndex, member := range q.group.Members {
			if err := q.links[memberIndex].getFailure(); err != nil {
				parts = append(parts, fmt.Sprintf("%s: %v", member.Address, err))
			}
		}
		noQuorum := errors.New(strings.Join(parts, "; "))
		q.timeout = timeoutErrors{q.now, noQuorum, fmt.Errorf("%w: %w", register.ErrUnavailable, noQuorum)}
	}
	if operation.IsSent() {
		return q.timeout.noQuorum
	}
	return q.timeout.unavailable
}
