package quoreg

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// maxTimeout keeps a deadline on the monotonic clock from overflowing.
const maxTimeout = platform.NoTimeout / 2

// request is a reusable coordinator.Call that a goroutine can wait for.
type request struct {
	coordinator.Call
	done chan struct{}
}

var requestPool = sync.Pool{New: func() any {
	r := &request{done: make(chan struct{}, 1)}
	r.Done = func() { r.done <- struct{}{} }
	return r
}}

func acquireRequest() *request {
	r, _ := requestPool.Get().(*request)
	return r
}

func (r *request) release() {
	clear(r.Operations)
	r.Operations, r.Deadline = r.Operations[:0], 0
	requestPool.Put(r)
}

func (r *request) add(kind coordinator.Kind, name string, value []byte) *coordinator.Operation {
	r.Operations = slices.Grow(r.Operations, 1)[:len(r.Operations)+1]
	operation := &r.Operations[len(r.Operations)-1]
	operation.Kind, operation.Name, operation.Value = kind, name, value
	return operation
}

// checkNameCount refuses a request for nameCount names that exceeds the limit or finds every queue full.
func (c *Client) checkNameCount(nameCount int) error {
	if err := register.ValidateNameCount(nameCount); err != nil {
		return err
	}
	return c.coordinator.CheckCapacity(nameCount)
}

// run submits r and waits until all its operations have ended.
func (c *Client) run(ctx context.Context, r *request) {
	if err := ctx.Err(); err != nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
		for index := range r.Operations {
			r.Operations[index].Err = err
		}
		return
	}
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		r.Deadline = min(time.Until(deadline), maxTimeout) + platform.System{}.Now()
	}
	c.coordinator.Submit(&r.Call)
	if ctx.Done() == nil {
		<-r.done
		return
	}
	select {
	case <-r.done:
	case <-ctx.Done():
		c.coordinator.Cancel(&r.Call)
		<-r.done
	}
	for index := range r.Operations {
		if operation := &r.Operations[index]; operation.Err != nil {
			operation.Err = attachContextError(ctx, operation.Err)
		}
	}
}

// attachContextError makes a timeout that ctx caused match ctx.Err().
func attachContextError(ctx context.Context, err error) error {
	if !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrUnknownOutcome) {
		return err
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Until(deadline) <= 0 {
		<-ctx.Done() // The coordinator can notice the deadline before the context's timer fires.
	}
	if ctx.Err() == nil {
		return err
	}
	return fmt.Errorf("%w: %w", err, ctx.Err())
}

func (c *Client) runOne(ctx context.Context, kind coordinator.Kind, name string, value []byte) *request {
	r := acquireRequest()
	r.add(kind, name, value)
	c.run(ctx, r)
	return r
}

func (c *Client) write(ctx context.Context, kind coordinator.Kind, name string, value []byte) error {
	r := c.runOne(ctx, kind, name, value)
	defer r.release()
	return r.Operations[0].Err
}

func getResult(operation *coordinator.Operation) Result {
	switch {
	case operation.Err != nil:
		return Result{Err: operation.Err}
	case !operation.Found:
		return Result{Err: ErrNotFound}
	case operation.Value == nil:
		return Result{Value: []byte{}}
	}
	return Result{Value: operation.Value}
}
