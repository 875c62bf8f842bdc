package quoreg

import (
	"sync"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// maxReusedBufferBytes bounds the buffer that an asyncRequest keeps for its next use.
const maxReusedBufferBytes = 4 << 10

// asyncRequest is a reusable coordinator.Call with one operation and a callback.
type asyncRequest struct {
	coordinator.Call
	operation [1]coordinator.Operation
	buffer    []byte
	onGet     func(value []byte, err error)
	onPut     func(err error)
}

var asyncRequestPool sync.Pool

// GetAsync starts a Get and returns at once. It calls done exactly once, at the latest after Config.Timeout. value is
// valid only until done returns.
//
// done runs on a goroutine of the Client, which serves no other call meanwhile. It may start further asynchronous
// calls, but must not block, and so must not call Get, Put or another method that waits. Callbacks may run
// concurrently. A full queue gives ErrOverloaded. With that error, ErrInvalidArgument or ErrClosed, done may run before
// GetAsync returns, so it must not retry without a delay.
func (c *Client) GetAsync(name string, done func(value []byte, err error)) {
	request := acquireAsyncRequest(coordinator.KindGet, name, nil)
	request.onGet = done
	c.coordinator.Submit(&request.Call)
}

// PutAsync starts a Put with a copy of value and returns at once. It calls done as GetAsync does. Calls that overlap
// may take effect in any order.
func (c *Client) PutAsync(name string, value []byte, done func(err error)) {
	request := acquireAsyncRequest(coordinator.KindPut, name, value)
	request.onPut = done
	c.coordinator.Submit(&request.Call)
}

func acquireAsyncRequest(kind coordinator.Kind, name string, value []byte) *asyncRequest {
	r, isReused := asyncRequestPool.Get().(*asyncRequest)
	if !isReused {
		r = new(asyncRequest)
		r.Operations, r.Done = r.operation[:], r.finish
	}
	operation := &r.operation[0]
	operation.Kind, operation.Name, operation.Value = kind, name, append(r.buffer[:0], value...)
	return r
}

func (r *asyncRequest) finish() {
	operation := &r.operation[0]
	if operation.Kind == coordinator.KindGet {
		result := getResult(operation)
		r.onGet(result.Value, result.Err)
	} else {
		r.onPut(operation.Err)
	}
	if cap(operation.Value) <= maxReusedBufferBytes {
		r.buffer = operation.Value
	}
	*operation, r.onGet, r.onPut = coordinator.Operation{}, nil, nil
	asyncRequestPool.Put(r)
}
