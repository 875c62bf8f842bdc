package gateway

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// scheduler is the part of a connection that runs its accesses concurrently across names and in order per name. The
// unfinished accesses to a name form a queue, of which only the first run is submitted.
type scheduler struct {
	names       *nameTable // It is nil unless accesses of several batches have overlapped.
	openCalls   []*call    // The calls that are not yet submitted.
	callCount   int        // The submitted calls whose results are not yet applied.
	newRunCount int        // The runs that scheduleBatch is starting.
	ownCounters counterSet
	endedCalls  atomic.Pointer[call] // A stack linked by nextEnded.

	resultBytes         atomic.Int64 // The usage of the result budget.
	smallResultBytes    int          // The size of the largest small result so far.
	lastResultBytes     int          // The size of the last large result, which predicts the next ones.
	resultWaitStartTime time.Duration
}

// scheduleBatch queues the accesses of added, and starts those whose names have no earlier unfinished access.
func (c *connection) scheduleBatch(added *batch) {
	// All accesses are linked before any starts, so that runs are as long as possible.
	c.linkAccesses(added)
	for index := range added.accesses {
		if current := &added.accesses[index]; current.isRunnable {
			c.startOrPostponeRun(current, added.deadline)
		}
	}
	c.newRunCount = 0
	c.submitCalls()
}

// linkAccesses appends each access of added, which is the last batch, to the queue of its name.
//
// Most connections have one batch at a time. Such a batch returns the table at once, so that the next connection finds
// it in the cache. The table is rebuilt only if another batch follows before this one is answered.
func (c *connection) linkAccesses(added *batch) {
	isOnlyBatch := added == c.firstBatch
	if isOnlyBatch && c.names == nil && len(added.accesses) == 1 {
		added.accesses[0].isRunnable = !added.accesses[0].isDone
		return
	}
	if c.names == nil {
		c.names = nameTablePool.get()
		for earlier := c.firstBatch; earlier != added; earlier = earlier.next {
			c.names.prepareInsertion(earlier.accesses)
			c.names.addLastAccesses(earlier.accesses)
		}
	}
	c.names.prepareInsertion(added.accesses)
	for index := range added.accesses {
		current := &added.accesses[index]
		if current.isDone {
			continue
		}
		if previous := c.names.swapLast(current); previous != nil {
			previous.next = current
		} else {
			current.isRunnable = true
			c.newRunCount++
		}
	}
	if isOnlyBatch {
		c.names.removeAll(added.accesses)
	}
	c.releaseEmptyNameTable()
}

func (c *connection) releaseEmptyNameTable() {
	if c.names != nil && c.names.entryCount == 0 {
		nameTablePool.put(c.names)
		c.names = nil
	}
}

// applyResults completes the accesses of the calls that have ended, and starts their successors.
func (c *connection) applyResults() {
	if c.endedCalls.Load() == nil {
		return
	}
	for ended := c.endedCalls.Swap(nil); ended != nil; ended = ended.release() {
		c.callCount--
		if c.phase != phaseClosed {
			c.finishCall(ended)
		}
		c.addResultBytes(-int(ended.reservedBytes.Swap(0)))
	}
	c.submitCalls()
	c.releaseEmptyNameTable()
}

func (c *connection) finishCall(ended *call) {
	c.prefetchCall(ended)
	ended.runs[0].first.batch.recordCall(&ended.Call)
	if c.now >= ended.fullDeadline && ended.hasTimedOutOperation() {
		c.throttle.recordTimeout()
	}
	for index, endedRun := range ended.runs {
		ended.prefetchLaterRun(index)
		operation := &ended.Operations[index]
		if operation.Err == nil && isWriteKind(operation.Kind) && operation.Kind != coordinator.KindCreate {
			c.ownCounters.addCounter(operation.Counter(), c.firstBatch.arrival.earliestTime)
		}
		switch {
		case operation.Kind.IsTimestamped():
			c.finishTimestampedRun(endedRun, operation)
		case operation.Err == nil:
			c.finishRun(endedRun, operation)
		case ended.Deadline < ended.fullDeadline && errors.Is(operation.Err, register.ErrUnavailable):
			c.startRun(endedRun.first, ended.fullDeadline).isRetry = true
		case errors.Is(operation.Err, coordinator.ErrResultLimit):
			endedRun.first.isRunnable = true
		case errors.Is(operation.Err, register.ErrUnknownOutcome):
			c.finishRun(endedRun, operation)
		case ended.wasAbandoned && errors.Is(operation.Err, register.ErrUnavailable) && c.now < ended.fullDeadline:
			c.finishAbandonedRun(endedRun, operation, ended.callOptions)
		case errors.Is(operation.Err, register.ErrNoSpace) && operation.Kind == coordinator.KindPut:
			c.finishRunWithoutSpace(endedRun, operation, ended.callOptions)
		default:
			c.finishRun(endedRun, operation)
		}
	}
}

// finishAbandonedRun handles a refusal by R24. If the later write was the connection's own, it repeats the operation.
// Otherwise it fails the leading writes, to which the same refusal applies, and lets the other accesses run.
func (c *connection) finishAbandonedRun(ended run, operation *coordinator.Operation, options callOptions) {
	counter := operation.HighestCounter()
	if counter > options.arrival.earliestTime && c.ownCounters.containsCounter(counter) {
		options.arrival.earliestTime = counter
		c.getCallWithArrival(ended.first, options.fullDeadline, options.arrival).addOperation(planRun(ended.first))
		return
	}
	isRefused := func(next *access) bool { return next.kind.IsOverwrite() && next.batch == ended.first.batch }
	c.finishRun(ended.takeWhile(isRefused), operation)
}

// finishRunWithoutSpace gives the accesses of a run the results that they would have had one by one (R7). Only the
// leading Puts that are at least as large as the refused value are known to fail.
func (c *connection) finishRunWithoutSpace(ended run, operation *coordinator.Operation, options callOptions) {
	isRefused := func(next *access) bool {
		return next.kind == coordinator.KindPut && len(next.value) >= len(operation.Value)
	}
	if first := ended.first; !isRefused(first) {
		alone := run{first: first, last: first}
		c.getOpenCall(first, options.fullDeadline).addOperation(alone, first.kind, first.value, first.batch.invocationTime)
		return
	}
	c.finishRun(ended.takeWhile(isRefused), operation)
}

func (c *connection) finishRun(ended run, operation *coordinator.Operation) {
	ended.setResults(operation)
	switch valueBytes := len(ended.last.value); {
	case operation.Kind != coordinator.KindGet:
	case valueBytes > maxSmallValueBytes:
		c.retainResult(ended.last)
	case valueBytes > c.smallResultBytes:
		c.smallResultBytes = valueBytes
	}
	c.startSuccessor(ended.last)
}

// startSuccessor starts the access that waited for done, if there is one.
func (c *connection) startSuccessor(done *access) {
	successor := done.next
	if successor == nil {
		if c.names != nil {
			c.names.removeEntry(done)
		}
		return
	}
	deadline := successor.batch.deadline
	// A call ends with its slowest operation. If the name is available, an access that is harmless when it is late gets
	// a new timeout, so that it does not fail because its predecessor shared a call with an unavailable name.
	if done.err == nil && (!isWriteKind(successor.kind) || successor.kind.IsTimestamped()) {
		deadline = c.computeDeadline()
	}
	c.startOrPostponeRun(successor, deadline)
}

func (c *connection) computeDeadline() time.Duration { return c.now + c.server.config.Timeout }

func (c *connection) startOrPostponeRun(first *access, deadline time.Duration) {
	if first.kind == coordinator.KindGet && c.resultBytes.Load() >= maxResultBytes {
		first.isRunnable = true
		return
	}
	c.startRun(first, deadline)
}

// startRun adds the run that starts at first to an open call, which it returns.
func (c *connection) startRun(first *access, deadline time.Duration) *call {
	first.isRunnable = false
	open := c.getOpenCall(first, deadline)
	open.addOperation(planRun(first))
	return open
}

// getOpenCall keeps reads and writes in separate calls, so that the successor of a read does not wait for a sync.
func (c *connection) getOpenCall(first *access, deadline time.Duration) *call {
	return c.getCallWithArrival(first, deadline, first.batch.arrival)
}

func (c *connection) getCallWithArrival(first *access, deadline time.Duration, arrival arrivalBound) *call {
	isWrite := isWriteKind(first.kind)
	for _, open := range c.openCalls {
		hasMatchingAge := !isWrite || (open.readTime == first.batch.readTime && open.arrival == arrival)
		if open.isWrite == isWrite && open.fullDeadline == deadline && hasMatchingAge {
			return open
		}
	}
	open := newCall(callOptions{
		connection: c, isWrite: isWrite, fullDeadline: deadline,
		readTime: first.batch.readTime, arrival: arrival,
	}, c.newRunCount)
	c.openCalls = append(c.openCalls, open)
	return open
}

// submitCalls first gives reads with successors only a part of the timeout, and finishCall retries those that fail.
// Otherwise one unavailable name would hold the call until the writes that wait for its other names had timed out.
func (c *connection) submitCalls() {
	for index, open := range c.openCalls {
		if open.hasSuccessor && !open.isWrite && !open.isRetry && len(open.runs) > 1 {
			open.Deadline -= c.server.config.Timeout / 4 * 3
		}
		c.openCalls[index] = nil
		c.callCount++
		open.isExpectedSoon = !open.isWrite && !c.throttle.isActive
		if open.isExpectedSoon {
			c.server.dispatcher.readCallCount.Add(1)
		}
		c.server.config.Backend.Submit(&open.Call)
	}
	c.openCalls = c.openCalls[:0]
}
