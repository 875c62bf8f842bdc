// Package namecount answers DBSIZE and INFO for all connections of a gateway with few requests to the nodes.
package namecount

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// MinCountInterval bounds the load on the nodes, because some clients send INFO on every new connection.
	MinCountInterval = 100 * time.Millisecond
	// maxCountAge is the age up to which an INFO that does not name the keyspace section reuses a count.
	maxCountAge = time.Second
	// maxCountDelay is the time after which such an INFO stops waiting for a new count and uses the previous one.
	maxCountDelay = 200 * time.Millisecond
)

// Source counts the names of a cluster.
type Source interface {
	CountNames(ctx context.Context) (coordinator.NameCounts, error)
}

// Counter shares the calls of Source.CountNames among its callers, and runs one at a time.
type Counter struct {
	source  Source
	timeout time.Duration

	mutex     sync.Mutex
	latest    *countRequest // latest is the result of the last scheduleCount, or nil.
	lastEnded *countRequest
}

// NewCounter takes the timeout of a command.
func NewCounter(source Source, timeout time.Duration) *Counter {
	return &Counter{source: source, timeout: timeout}
}

// countRequest is one call of Source.CountNames.
type countRequest struct {
	// startTime is zero while the request waits for its predecessor. Counter.mutex guards it.
	startTime time.Time
	started   chan struct{} // started is closed when startTime is set.
	done      chan struct{} // done is closed when counts and err are set.
	counts    coordinator.NameCounts
	err       error
}

// CountNames returns a count that starts after this call, and therefore includes the caller's own writes. A count
// limits each of its round trips itself. Only if the previous count fails during this call, the wait for that one and
// the new count together have one timeout, apart from MinCountInterval.
func (c *Counter) CountNames() (coordinator.NameCounts, error) {
	endedBeforeCall, timeout := c.getLastEnded(), time.After(MinCountInterval+c.timeout)
	request := c.scheduleCount()
	<-request.started
	if ended := c.getLastEnded(); ended == endedBeforeCall || ended.err == nil {
		timeout = nil
	}
	select {
	case <-request.done:
		return request.counts, request.err
	case <-timeout:
		return coordinator.NameCounts{}, fmt.Errorf(
			"%w: not every group has counted its names within the timeout of %v",
			register.ErrUnavailable, c.timeout)
	}
}

func (c *Counter) getLastEnded() *countRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastEnded
}

// GetRecentCount is CountNames for a caller that must stay fast while a group is unavailable.
func (c *Counter) GetRecentCount() (coordinator.NameCounts, error) {
	request := c.getLastEnded()
	if request == nil {
		return c.CountNames()
	}
	// A stale count of zero would be misleading and not only imprecise.
	if time.Since(request.startTime) > maxCountAge || (request.counts.Total == 0 && request.err == nil) {
		next := c.scheduleCount()
		select {
		case <-next.done:
			request = next
		case <-time.After(maxCountDelay):
		}
	}
	return request.counts, request.err
}

// scheduleCount returns a request that has not started.
func (c *Counter) scheduleCount() *countRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.latest; previous == nil || !previous.startTime.IsZero() {
		c.latest = &countRequest{started: make(chan struct{}), done: make(chan struct{})}
		go c.runCount(c.latest, previous)
	}
	return c.latest
}

func (c *Counter) runCount(request, previous *countRequest) {
	defer close(request.done)
	if previous != nil {
		<-previous.done
		time.Sleep(MinCountInterval - time.Since(previous.startTime))
	}
	c.mutex.Lock()
	request.startTime = time.Now()
	c.mutex.Unlock()
	close(request.started)
	request.counts, request.err = c.source.CountNames(context.Background())
	c.mutex.Lock()
	c.lastEnded = request
	c.mutex.Unlock()
}
