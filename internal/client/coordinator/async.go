package coordinator

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// Callback receives the result of an operation of SubmitAsync, under the rules of Call.Done.
type Callback interface {
	// HandleResult must not use operation or its Value after it returns.
	HandleResult(operation *Operation)
}

// sharedCall is a Call for operations of SubmitAsync that arrive together. They share its bookkeeping and its memory,
// but each one completes by itself (journal/speed-per-core.md). They belong to one group, so that a slow group does
// not retain the memory of the others' operations.
type sharedCall struct {
	Call
	callbacks []Callback
	// returnedCount is the number of callbacks that have returned.
	returnedCount atomic.Int32
}

var sharedCallPool = sync.Pool{New: func() any {
	call := new(sharedCall)
	call.shared = call
	return call
}}

// AsyncInput holds the fields of an Operation that SubmitAsync sets.
type AsyncInput struct {
	Kind      Kind
	Name      string
	Value     []byte
	Timestamp uint64
	Expiry    Expiry
}

// SubmitAsync starts one operation with a copy of input.Value, and with Config.Timeout. It never waits for the network.
func (c *Coordinator) SubmitAsync(input AsyncInput, callback Callback) {
	operations := [1]Operation{{
		Kind: input.Kind, Name: input.Name, Value: input.Value, Timestamp: input.Timestamp, Expiry: input.Expiry,
	}}
	operation := &operations[0]
	if c.startOperations(operations[:]) {
		err := c.selectLoop(operation).inbox.submitAsync(operation, callback)
		if err == nil {
			return
		}
		operation.Fail(err)
	}
	failed := *operation // The copy keeps operations on the stack.
	callback.HandleResult(&failed)
}

// submitAsync hands a copy of operation to the loop, or returns the reason for which it must fail.
func (in *inbox) submitAsync(operation *Operation, callback Callback) error {
	value, reusesBuffer := operation.Value, len(operation.Value) <= maxReusedBufferBytes
	if !reusesBuffer {
		value = bytes.Clone(value) // A long copy under the mutex would delay the loop.
	}
	now := in.coordinator.config.Runtime.Now()
	if err := in.beginSubmission(1); err != nil {
		return err
	}
	call := in.getOpenCall(operation, now)
	index := len(call.Operations)
	call.Operations = slices.Grow(call.Operations, 1)[:index+1]
	if reusesBuffer {
		value = append(call.Operations[index].Value[:0], value...)
	}
	call.Operations[index] = *operation
	call.Operations[index].Value = value
	call.callbacks = append(call.callbacks, callback)
	in.endSubmission(1)
	return nil
}

// getOpenCall returns a call in the inbox that operation can join at the time now. It requires inbox.mutex.
func (in *inbox) getOpenCall(operation *Operation, now time.Duration) *sharedCall {
	groupIndex := in.coordinator.routes.Load().getRoute(operation).ownerIndex
	for groupIndex >= len(in.openCalls) {
		in.openCalls = append(in.openCalls, nil)
	}
	call := in.openCalls[groupIndex]
	if call == nil || len(call.Operations) == maxSharedOperationCount || now-call.submitTime > sharingWindow {
		call, _ = sharedCallPool.Get().(*sharedCall)
		prefetch.Slice(call.Operations[:cap(call.Operations)])
		prefetch.Slice(call.callbacks[:cap(call.callbacks)])
		call.submitTime, call.Deadline = now, now+sharingWindow+in.coordinator.config.Timeout
		in.openCalls[groupIndex], in.calls = call, append(in.calls, &call.Call)
	}
	return call
}

// completeOperations runs the callbacks of completed. The last callback to return releases c.
func (c *sharedCall) completeOperations(completed []completion) {
	operationCount := len(c.Operations)
	prefetch.Slice(c.callbacks)
	for _, ended := range completed {
		prefetchResultBuffer(&c.Operations[ended.operationIndex])
	}
	for _, ended := range completed {
		operation := &c.Operations[ended.operationIndex]
		c.callbacks[ended.operationIndex].HandleResult(operation)
		operation.Name, operation.Err, c.callbacks[ended.operationIndex] = "", nil, nil
		if cap(operation.Value) > maxReusedBufferBytes {
			operation.Value = nil
		}
	}
	if int(c.returnedCount.Add(int32(len(completed)))) == operationCount {
		c.returnedCount.Store(0)
		c.Operations, c.callbacks = c.Operations[:0], c.callbacks[:0]
		sharedCallPool.Put(c)
	}
}
