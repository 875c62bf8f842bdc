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
	c.coordinator.SubmitAsync(coordinator.AsyncInput{Kind: coordinator.KindGet, Name: name}, getCallback(done))
}

// GetEntryAsync is GetAsync for GetEntry. Only the Value of entry is invalid after done returns.
func (c *Client) GetEntryAsync(name string, done func(entry Entry, err error)) {
	c.coordinator.SubmitAsync(coordinator.AsyncInput{Kind: coordinator.KindGet, Name: name}, entryCallback(done))
}

// PutAsync starts a Put with a copy of value and returns at once. It calls done as GetAsync does. Calls that overlap
// may take effect in any order.
func (c *Client) PutAsync(name string, value []byte, done func(err error)) {
	input := coordinator.AsyncInput{Kind: coordinator.KindPut, Name: name, Value: value}
	c.coordinator.SubmitAsync(input, putCallback(done))
}

// PutAtAsync starts a PutAt with a copy of value and returns at once. It calls done as GetAsync does. Of the calls for
// one name, the one with the latest timestamp determines the value, even if they overlap.
func (c *Client) PutAtAsync(name string, timestamp time.Time, value []byte, done func(err error)) {
	c.coordinator.SubmitAsync(coordinator.AsyncInput{
		Kind: coordinator.KindPutAt, Name: name, Value: value, Timestamp: convertTimestamp(timestamp),
	}, putCallback(done))
}

// PutEntryAsync is PutAsync, or PutAtAsync, for PutEntry.
func (c *Client) PutEntryAsync(entry Entry, done func(err error)) {
	if err := entry.validate(); err != nil {
		done(err)
		return
	}
	input := coordinator.AsyncInput{Name: entry.Name, Value: entry.Value, Expiry: entry.getExpiry()}
	input.Kind, input.Timestamp = entry.getWrite()
	c.coordinator.SubmitAsync(input, putCallback(done))
}

type (
	getCallback   func(value []byte, err error)
	entryCallback func(entry Entry, err error)
	putCallback   func(err error)
)

func (done getCallback) HandleResult(operation *coordinator.Operation) { done(getValue(operation)) }

func (done entryCallback) HandleResult(operation *coordinator.Operation) { done(getEntry(operation)) }

func (done putCallback) HandleResult(operation *coordinator.Operation) { done(operation.Err) }
