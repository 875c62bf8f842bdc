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

// expireCalls ends the calls whose deadlines have passed.
func (l *loop) expireCalls() {
	l.expiryTime = never
	// Ending a call moves the last one to its index, which a backward pass has already visited.
	for _, pending := range slices.Backward(l.calls) {
		if l.now >= pending.expiryTime {
			l.abortCall(pending, (*groupQueue).describeTimeout)
		} else {
			l.expiryTime = min(l.expiryTime, pending.expiryTime)
		}
	}
	l.minExpiryTime = l.now + minExpirySpacing + time.Duration(len(l.calls))*expirySpacingPerCall
}

// cancelCall ends call, unless it has ended since Coordinator.Cancel.
func (l *loop) cancelCall(call *Call) {
	if call.owner.Load() == l && call.isCanceled.Load() {
		l.abortCall(call, (*groupQueue).describeTimeout)
	}
}

// abortCall fails the remaining operations of a call, in a time that does not depend on the number of other calls.
func (l *loop) abortCall(aborted *Call, getCause func(*groupQueue, *Operation) error) {
	aborted.abortCount.Add(1)
	for index := range aborted.Operations {
		if operation := &aborted.Operations[index]; operation.IsPending {
			queue := l.getQueue(operation)
			queue.hasEndedTasks = true
			ended := task{operation: operation, call: aborted, operationIndex: int32(index)}
			queue.executeAction(&ended, operation.Fail(getCause(queue, operation)))
		}
	}
}

func (q *groupQueue) describeTimeout(operation *Operation) error {
	if q.timeout.time != q.loop.now {
		parts := []string{fmt.Sprintf("no quorum of group %v before the deadline", q.group.ID)}
		for memberIndex, member := range q.group.Members {
			if err := q.links[memberIndex].getFailure(); err != nil {
				parts = append(parts, fmt.Sprintf("%s: %v", member.Address, err))
			}
		}
		noQuorum := errors.New(strings.Join(parts, "; "))
		q.timeout = timeoutErrors{q.loop.now, noQuorum, fmt.Errorf("%w: %w", register.ErrUnavailable, noQuorum)}
	}
	if operation.IsSent() {
		return q.timeout.noQuorum
	}
	return q.timeout.unavailable
}
