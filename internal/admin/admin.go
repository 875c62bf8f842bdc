// Package admin forms, inspects, repairs and resizes a cluster (R11, R12, R19, R20).
//
// A procedure keeps no state outside the nodes and takes no lock. After an interruption the same call finishes the
// work, and concurrent calls each finish or fail with a reason. The package follows the rules of package platform.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// DefaultTimeout is the value of Config.Timeout if that is zero.
	DefaultTimeout = 10 * time.Second

	// maxConcurrentTasks bounds the copies of the directory that are queued at once.
	maxConcurrentTasks = 256
	maxReportedErrors  = 5
	minRetryDelay      = 10 * time.Millisecond
	maxRetryDelay      = 250 * time.Millisecond
)

// Config configures a Client.
type Config struct {
	Runtime platform.Runtime
	Network platform.Network
	// Seeds locate the cluster for every procedure but Init.
	Seeds []string
	// Timeout bounds each wait for a node or a quorum that makes no progress. It does not bound a procedure.
	Timeout time.Duration
	// OnRetry, if set, receives the error of each call to one node that will be repeated. Its calls are concurrent.
	OnRetry func(error)
}

// Client runs administrative procedures. It is safe for concurrent use.
type Client struct {
	config Config
	pool   *rpc.Pool
}

// NewClient returns a Client without contacting any node.
func NewClient(config Config) *Client {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	return &Client{config: config, pool: rpc.NewPool(config.Runtime, config.Network)}
}

// Close closes the connections, which fails the running procedures.
func (c *Client) Close() { c.pool.Close() }

// getCallTimeout returns the timeout of a call that is repeated or that the procedure can do without.
func (c *Client) getCallTimeout() time.Duration { return min(c.config.Timeout, rpc.DefaultTimeout) }

// runConcurrently calls task with each index below count, starts no more after a failure, and joins the first errors.
func (c *Client) runConcurrently(count int, task func(index int) error) error {
	var startedCount atomic.Int64
	results := platform.NewInbox[error](c.config.Runtime)
	workerCount := min(count, maxConcurrentTasks)
	for range workerCount {
		c.config.Runtime.Go(func() {
			var err error
			for index := startedCount.Add(1) - 1; index < int64(count); index = startedCount.Add(1) - 1 {
				if err = task(int(index)); err != nil {
					startedCount.Store(int64(count))
				}
			}
			results.Put(err)
		})
	}
	var failures []error
	for workerCount > 0 {
		for _, err := range results.Take(platform.NoTimeout) {
			workerCount--
			if err != nil {
				failures = append(failures, err)
			}
		}
	}
	return joinFirstErrors(failures)
}

// spacing spreads the starts of tasks whose sum would delay clients.
type spacing struct {
	// interval separates two starts, unless the last would then be later than maxDelay.
	interval, maxDelay time.Duration
}

// runSpaced is runConcurrently with the starts spread by limits.
func (c *Client) runSpaced(count int, limits spacing, task func(index int) error) error {
	runtime := c.config.Runtime
	startTime, interval := runtime.Now(), min(limits.interval, limits.maxDelay/time.Duration(max(count, 1)))
	return c.runConcurrently(count, func(index int) error {
		if delay := startTime + time.Duration(index)*interval - runtime.Now(); delay > 0 {
			platform.Sleep(runtime, delay)
		}
		return task(index)
	})
}

func joinFirstErrors(failures []error) error {
	if omittedCount := len(failures) - maxReportedErrors; omittedCount > 0 {
		failures = append(failures[:maxReportedErrors], fmt.Errorf("%d more errors omitted", omittedCount))
	}
	return errors.Join(failures...)
}

// retryCall repeats call until the node answers. It returns register.ErrUnavailable after Config.Timeout.
func (c *Client) retryCall(ctx context.Context, call func() error) error {
	runtime := c.config.Runtime
	for startTime := runtime.Now(); ctx.Err() == nil; c.sleepBeforeRetry(startTime) {
		err := call()
		_, isRefused := errors.AsType[*wire.RefusalError](err)
		if err == nil || errors.Is(err, register.ErrClosed) || (isRefused && !errors.Is(err, wire.StatusOverloaded)) {
			return err
		}
		if runtime.Now()-startTime >= c.config.Timeout {
			return fmt.Errorf("%w for %v: %w", register.ErrUnavailable, c.config.Timeout, err)
		}
		if c.config.OnRetry != nil {
			c.config.OnRetry(err)
		}
	}
	return ctx.Err()
}

// sleepBeforeRetry implements exponential backoff for attempts that began at startTime.
func (c *Client) sleepBeforeRetry(startTime time.Duration) {
	runtime := c.config.Runtime
	platform.Sleep(runtime,
		platform.AddJitter(runtime, min(max((runtime.Now()-startTime)/2, minRetryDelay), maxRetryDelay)))
}
