package quoreg

import (
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// GetAsync starts a Get and returns at once. It calls done exactly once, at the latest after Config.Timeout. value is
// valid only until done returns.
//
// done runs on a goroutine of the Client, which serves no other call meanwhile. It may start further asynchronous
// calls, but must not block, and so must not call Get, Put or another method that waits. Callbacks may run
// concurrently. A full queue gives ErrOverloaded. With that error, ErrInvalidArgument or ErrClosed, done may run before
// GetAsync returns, so it must not retry without a delay.
func (c *Client) GetAsync(name string, done func(value []byte, err error)) {
	c.coordinator.SubmitAsync(coordinator.KindGet, name, nil, 0, getCallback(done))
}

// PutAsync starts a Put with a copy of value and returns at once. It calls done as GetAsync does. Calls that overlap
// may take effect in any order.
func (c *Client) PutAsync(name string, value []byte, done func(err error)) {
	c.coordinator.SubmitAsync(coordinator.KindPut, name, value, 0, putCallback(done))
}

// PutAtAsync starts a PutAt with a copy of value and returns at once. It calls done as GetAsync does. Of the calls for
// one name, the one with the latest timestamp determines the value, even if they overlap.
func (c *Client) PutAtAsync(name string, timestamp time.Time, value []byte, done func(err error)) {
	c.coordinator.SubmitAsync(coordinator.KindPutAt, name, value, convertTimestamp(timestamp), putCallback(done))
}

type (
	getCallback func(value []byte, err error)
	putCallback func(err error)
)

func (done getCallback) HandleResult(operation *coordinator.Operation) {
	result := getResult(operation)
	done(result.Value, result.Err)
}

func (done putCallback) HandleResult(operation *coordinator.Operation) { done(operation.Err) }
