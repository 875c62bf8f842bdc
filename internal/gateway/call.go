package gateway

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// call is a coordinator.Call with one run for each operation.
type call struct {
	coordinator.Call
	callOptions
	runs          []run
	submitTime    time.Duration
	reservedBytes atomic.Int64 // reservedBytes is the usage of the result budget.
	creditBytes   atomic.Int64 // creditBytes is the part of reservedBytes that no result has taken yet.
	nextEnded     *call
	sizeClass     pool.SizeClass
}

// callOptions holds the fields of a call that are set anew for each use.
type callOptions struct {
	owner          *callSet
	isWrite        bool
	wasAbandoned   bool          // wasAbandoned is true if checkAbandoned has refused one of the writes.
	wasDeferred    bool          // wasDeferred is true if checkAbandoned needs one of the writes to start again.
	isRetry        bool          // isRetry is true if the call repeats a timed-out read or a deferred write.
	isExpectedSoon bool          // isExpectedSoon is true if the call counts in dispatcher.readCallCount.
	hasSuccessor   bool          // hasSuccessor is true if a later access waited for one of the runs at submission.
	fullDeadline   time.Duration // fullDeadline may be later than Call.Deadline. See callSet.submitCalls.
	// check has the age of the first accesses of all runs of a write call.
	check delayed.Check
}

var callPool pool.Sized[call]

func newCall(options callOptions, expectedRunCount int) *call {
	class := pool.ComputeSizeClass(expectedRunCount)
	c := callPool[class].Get()
	c.sizeClass = class
	c.runs = pool.ReserveCapacity(c.runs, expectedRunCount)
	c.Operations = pool.ReserveCapacity(c.Operations, expectedRunCount)
	c.prefetchForOperations(expectedRunCount)
	if c.Done == nil { // The callbacks are bound once, because a method value allocates.
		c.Done, c.IsAbandoned, c.ReserveResult = c.notifyOwner, c.checkAbandoned, c.reserveResult
		c.IsEarlierVersion, c.MayBeLaterCreate = c.check.IsEarlierVersion, c.check.MayBeLaterCreate
	}
	c.callOptions, c.Deadline, c.Writer = options, options.fullDeadline, options.owner.writer
	return c
}

// addOperation adds the operation that answers planned, with the value and the expiry of source. It sets only the
// inputs, since Submit resets the other fields.
func (c *call) addOperation(planned run, kind coordinator.Kind, source *access, timestamp uint64) {
	index, value := len(c.runs), source.value
	if kind == coordinator.KindGet {
		// The last batch of the run is released last, so all accesses can share its buffer.
		value = planned.last.batch.allocateResult(c.owner.results.smallResultBytes)
	} else if kind.IsOverwrite() {
		timestamp = c.check.SelectClock(timestamp, &planned.last.batch.stamp)
	}
	c.runs = append(c.runs, planned)
	c.hasSuccessor = c.hasSuccessor || planned.last.next != nil
	c.Operations = slices.Grow(c.Operations, 1)[:index+1]
	operation := &c.Operations[index]
	operation.Kind, operation.Name, operation.Value, operation.Timestamp = kind, planned.first.name, value, timestamp
	operation.EarliestTimestamp, operation.MinCounter, operation.Expiry = c.check.Sent.EarliestTime, 0, source.expiry
}

func (c *call) hasTimedOutOperation() bool {
	for index := range c.Operations {
		err := c.Operations[index].Err
		if errors.Is(err, register.ErrUnavailable) || errors.Is(err, register.ErrUnknownOutcome) {
			return true
		}
	}
	return false
}

// notifyOwner is the coordinator.Call.Done of c.
func (c *call) notifyOwner() { c.owner.addEndedCall(c) }

// checkAbandoned is the coordinator.Call.IsAbandoned of c. It runs on a goroutine of the coordinator.
func (c *call) checkAbandoned(hasLaterWrite bool) bool {
	switch c.check.Decide(hasLaterWrite, c.isRetry) {
	case delayed.Refuse:
		c.wasAbandoned = true
	case delayed.Wait:
		c.wasDeferred = true
	default:
		return false
	}
	return true
}

// setCredit passes the connection's reservation of byteCount to c, before c is submitted.
func (c *call) setCredit(byteCount int) {
	c.reservedBytes.Store(int64(byteCount))
	c.creditBytes.Store(int64(byteCount))
}

// reserveResult is the coordinator.Call.ReserveResult of c. It runs on a goroutine of the coordinator.
func (c *call) reserveResult(valueBytes int) bool {
	if c.creditBytes.Add(-int64(valueBytes)) >= 0 {
		return true
	}
	c.creditBytes.Add(int64(valueBytes))
	if !c.owner.results.tryReserveEarly(valueBytes, len(c.runs)) {
		return false
	}
	c.reservedBytes.Add(int64(valueBytes))
	return true
}

// release returns c to the pool, and returns the next ended call.
func (c *call) release() *call {
	for index := range c.Operations {
		operation := &c.Operations[index]
		operation.Name, operation.Value, operation.Err = "", nil, nil
	}
	next := c.nextEnded
	clear(c.runs)
	c.Operations, c.runs, c.owner, c.nextEnded = c.Operations[:0], c.runs[:0], nil, nil
	c.check = delayed.Check{}
	callPool[c.sizeClass].Put(c)
	return next
}
