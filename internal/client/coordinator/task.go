package coordinator

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var (
	errQueueFull       = fmt.Errorf("%w: the client's queue for the group is full", register.ErrOverloaded)
	errGroupOverloaded = fmt.Errorf("%w: calls arrive faster than the group serves them", register.ErrOverloaded)
)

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

func (p *callProgress) getTimeout() time.Duration { return p.expiryTime - p.submitTime }

// task is a loop's state of an Operation. Lists hold tasks by value, so that a pass over one reads adjacent memory.
//
// Invariant: a pending operation has exactly one valid task, in the queue or a section of groupTable.getGroupOf.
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

// measureQueuedBytes returns the share of a pending operation in taskQueue.queuedBytes, which does not change.
func measureQueuedBytes(operation *Operation) int {
	if operation.Kind.HasInputValue() {
		return operationOverheadBytes + len(operation.Name) + len(operation.Value)
	}
	return operationOverheadBytes + len(operation.Name)
}

// reserveResult reports whether a value of valueLength bytes may become the result of t.
func (t *task) reserveResult(valueLength int) bool {
	if valueLength <= unmeteredValueBytes || t.isMetered || t.operation.Kind != KindGet {
		return true
	}
	t.isMetered = true
	return t.call.ReserveResult == nil || t.call.ReserveResult(valueLength)
}
