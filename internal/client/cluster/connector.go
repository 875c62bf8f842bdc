package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// seedStepInterval is the time after which Connect contacts further seeds.
	seedStepInterval = 4 * pollInterval
	// minStepCount is the number of steps for which even a short timeout leaves time. They reach 15 seeds.
	minStepCount = 4
	// maxReportedSeeds bounds the length of the error of Connect.
	maxReportedSeeds = 5
	// maxAttemptTimeout keeps the arithmetic on a distant deadline from overflowing.
	maxAttemptTimeout = 365 * 24 * time.Hour
)

// Connector finds a cluster from its seeds. It is not safe for concurrent use.
type Connector struct {
	Pool *rpc.Pool

	seeds   []string
	results *platform.Inbox[seedResult]
	// The first startedCount seeds from firstIndex on have been contacted. Each has a pending attempt, unless it is in
	// failedSeeds.
	firstIndex, startedCount int
	failedSeeds              []string
	// callCount counts the calls of Connect.
	callCount int
}

// seedResult is the result of an attempt that began when Connector.callCount was callCount.
type seedResult struct {
	connectResult
	address   string
	callCount int
}

// NewConnector returns a Connector that has contacted no seed.
func NewConnector(pool *rpc.Pool, seeds []string) *Connector {
	return &Connector{Pool: pool, seeds: seeds, results: platform.NewInbox[seedResult](pool.Runtime)}
}

// Connect is Connector.Connect for a caller that does not repeat it.
func Connect(ctx context.Context, pool *rpc.Pool, seeds []string) (*Client, error) {
	return NewConnector(pool, seeds).Connect(ctx)
}

// Connect reads the directory from the first seed that has one. It contacts twice as many seeds at each step, and
// fails with register.ErrUnavailable when all have failed or ctx ends. Seeds that answer for different clusters are a
// register.ErrInvalidArgument. A call after the end of ctx continues the attempts that are still pending.
func (c *Connector) Connect(ctx context.Context) (*Client, error) {
	runtime, seedCount := c.Pool.Runtime, len(c.seeds)
	if seedCount == 0 {
		return nil, fmt.Errorf("%w: the seed list is empty", register.ErrInvalidArgument)
	}
	if c.callCount == 0 {
		c.firstIndex = int(runtime.Random() % uint64(seedCount))
	}
	c.callCount++
	// A seed that many clients dial at once is slow, so it gets all the time that the caller allows. Its timeout
	// ends after the deadline, so that the error matches ctx.Err().
	timeout, stepInterval := rpc.DefaultTimeout, computeStepInterval(ctx, rpc.DefaultTimeout, seedStepInterval)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout += min(max(time.Until(deadline), 0), maxAttemptTimeout)
	}
	if c.callCount > 1 {
		for _, outdated := range c.results.Take(0) { // A seed may have stopped since, even if it succeeded.
			c.startAttempt(outdated.address, timeout)
		}
	}
	for _, address := range c.failedSeeds {
		c.startAttempt(address, timeout)
	}
	c.failedSeeds = nil
	var failures []error
	for startTime := runtime.Now(); len(failures) < seedCount && ctx.Err() == nil; {
		for limit := min(2*c.startedCount+1, seedCount); c.startedCount < limit; c.startedCount++ {
			c.startAttempt(c.seeds[(c.firstIndex+c.startedCount)%seedCount], timeout)
		}
		for _, result := range c.results.Take(stepInterval) {
			switch {
			case result.err == nil:
				readDuration := runtime.Now() - startTime
				successorAddress, err := result.client.checkSeeds(ctx, c.firstIndex, readDuration, result.isSealed)
				switch {
				case err != nil:
					return nil, err
				case successorAddress != "":
					return connectToSeed(c.Pool, c.seeds, successorAddress, timeout).unpack()
				}
				return result.client, nil
			case result.callCount != c.callCount: // The failure may precede this call.
				c.startAttempt(result.address, timeout)
			default:
				failures, c.failedSeeds = append(failures, result.err), append(c.failedSeeds, result.address)
			}
		}
	}
	failures = append(failures[:min(len(failures), maxReportedSeeds)], ctx.Err())
	return nil, fmt.Errorf("%w: none of %d seeds returned a directory: %w",
		register.ErrUnavailable, seedCount, errors.Join(failures...))
}

// computeStepInterval returns the time after which further nodes are asked. It is maxInterval, unless timeout or the
// deadline of ctx is so near that a silent node would use it up.
func computeStepInterval(ctx context.Context, timeout, maxInterval time.Duration) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	return min(max(timeout/minStepCount, time.Millisecond), maxInterval)
}

func (c *Connector) startAttempt(address string, timeout time.Duration) {
	callCount := c.callCount
	c.Pool.Runtime.Go(func() {
		c.results.Put(seedResult{connectToSeed(c.Pool, c.seeds, address, timeout), address, callCount})
	})
}
