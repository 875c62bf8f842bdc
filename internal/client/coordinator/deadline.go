package coordinator

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// errExpiringStoreClosed explains a group of release 0.4.0 that was silent when the cluster enabled expiry (R33).
var errExpiringStoreClosed = errors.New("the members answered the query, but closed their connections at the value " +
	"with a TTL, as those of release 0.4.0 do; quoreg status shows the releases")

// timeoutErrors are shared by the operations of one group that time out at the same time.
type timeoutErrors struct {
	time                  time.Duration
	noQuorum, unavailable error
}

// getExpiryCheckTime returns the time at which expireCalls is next due.
func (a *admitter) getExpiryCheckTime() time.Duration { return max(a.expiryTime, a.minExpiryTime) }

// expireCalls ends the calls whose deadlines have passed.
func (a *admitter) expireCalls() {
	a.expiryTime = never
	// Ending a call moves the last one to its index, which a backward pass has already visited.
	for _, call := range slices.Backward(a.calls.pending) {
		if a.now >= call.expiryTime {
			a.abortCall(call, (*group).describeTimeout)
		} else {
			a.expiryTime = min(a.expiryTime, call.expiryTime)
		}
	}
	a.minExpiryTime = a.now + minExpirySpacing + time.Duration(len(a.calls.pending))*expirySpacingPerCall
}

// cancelCall ends call, unless it has ended since Coordinator.Cancel.
func (a *admitter) cancelCall(call *Call) {
	if call.owner.Load() == a.calls && call.isCanceled.Load() {
		a.abortCall(call, (*group).describeTimeout)
	}
}

// abortAllCalls fails every pending operation with cause.
func (a *admitter) abortAllCalls(cause error) {
	for len(a.calls.pending) > 0 {
		a.abortCall(a.calls.pending[0], func(*group, *Operation) error { return cause })
	}
}

// abortCall fails the remaining operations of a call, in a time that does not depend on the number of other calls.
func (a *admitter) abortCall(aborted *Call, getCause func(*group, *Operation) error) {
	aborted.abortCount.Add(1)
	for index := range aborted.Operations {
		if operation := &aborted.Operations[index]; operation.IsPending {
			g := a.groups.getGroupOf(operation)
			g.queue.hasEndedTasks = true
			cause := errGroupOverloaded
			if a.now >= aborted.expiryTime && g.overload.recordTimeout(aborted, operation) {
				a.stats.OverloadCount++
			} else {
				cause = getCause(g, operation)
			}
			if operation.Phase() == abd.PhaseQuery { // The queries of other operations may have ended long before.
				aborted.queryEndTime, aborted.queryEndAddress = a.now, ""
			}
			ended := task{operation: operation, call: aborted, operationIndex: int32(index)}
			a.groups.executeAction(g, &ended, operation.Fail(cause))
		}
	}
}

func (g *group) describeTimeout(operation *Operation) error {
	if operation.IsSent() && operation.IsExpiringWrite() && g.countClosingMembers() >= quorum.Size {
		return errExpiringStoreClosed
	}
	if members := &g.members; g.timeouts.time != members.now {
		parts := []string{fmt.Sprintf("no quorum of group %v before the deadline", members.description.ID)}
		for memberIndex := range members.byIndex {
			if err := members.byIndex[memberIndex].getFailure(); err != nil {
				parts = append(parts, fmt.Sprintf("%s: %v", members.byIndex[memberIndex].address, err))
			}
		}
		noQuorum := errors.New(strings.Join(parts, "; "))
		g.timeouts = timeoutErrors{members.now, noQuorum, fmt.Errorf("%w: %w", register.ErrUnavailable, noQuorum)}
	}
	if operation.IsSent() {
		return g.timeouts.noQuorum
	}
	return g.timeouts.unavailable
}

// countClosingMembers returns the number of members that have closed their last connection.
func (g *group) countClosingMembers() (count int) {
	for memberIndex := range g.members.byIndex {
		err := g.members.byIndex[memberIndex].getFailure()
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
			count++
		}
	}
	return count
}
