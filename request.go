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

// request is a reusable call that a goroutine waits for.
type request struct {
	coordinator.BlockingCall
	pool *sync.Pool
}

// The requests for one name have a pool of their own, so that none of their thousands retains a long array.
var singleRequestPool, batchRequestPool sync.Pool

// acquireRequest returns an empty request with room for operationCount operations.
func acquireRequest(operationCount int) *request {
	pool := &singleRequestPool
	if operationCount > 1 {
		pool = &batchRequestPool
	}
	r, isReused := pool.Get().(*request)
	if !isReused {
		r = &request{pool: pool}
		r.Operations = r.Single[:0]
	}
	r.Operations = slices.Grow(r.Operations, operationCount)
	return r
}

func (r *request) release() {
	clear(r.Operations)
	r.Operations, r.Deadline = r.Operations[:0], 0
	r.pool.Put(r)
}

func (r *request) add(kind coordinator.Kind, name string, value []byte) *coordinator.Operation {
	r.Operations = r.Operations[:len(r.Operations)+1]
	operation := &r.Operations[len(r.Operations)-1]
	operation.Kind, operation.Name, operation.Value = kind, name, value
	return operation
}

// addEntry adds the write of entry.
func (r *request) addEntry(entry *Entry) {
	kind, timestamp := entry.getWrite()
	operation := r.add(kind, entry.Name, entry.Value)
	operation.Timestamp, operation.Expiry = timestamp, entry.getExpiry()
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
	canceled := ctx.Done()
	c.coordinator.Run(&r.BlockingCall, canceled)
	if canceled == nil {
		return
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
	r := acquireRequest(1)
	r.add(kind, name, value)
	c.run(ctx, r)
	return r
}

func (c *Client) write(ctx context.Context, kind coordinator.Kind, name string, value []byte) error {
	r := c.runOne(ctx, kind, name, value)
	defer r.release()
	return r.Operations[0].Err
}
