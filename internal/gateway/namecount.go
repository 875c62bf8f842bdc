package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// minCountInterval bounds the load on the nodes, because some clients send INFO on every new connection.
	minCountInterval = 100 * time.Millisecond
	// maxCountAge is the age up to which an INFO that does not name the keyspace section reuses a count.
	maxCountAge = time.Second
	// maxCountDelay is the time after which such an INFO stops waiting for a new count and uses the previous one.
	maxCountDelay = 200 * time.Millisecond
)

// nameCounter shares the calls of Backend.CountNames among connections, and runs one at a time.
type nameCounter struct {
	backend Backend
	timeout time.Duration // timeout is Config.Timeout.

	mutex     sync.Mutex
	latest    *countRequest // latest is the result of the last scheduleCount, or nil.
	lastEnded *countRequest
}

// countRequest is one call of Backend.CountNames.
type countRequest struct {
	// startTime is zero while the request waits for its predecessor. nameCounter.mutex guards it.
	startTime time.Time
	started   chan struct{} // started is closed when startTime is set.
	done      chan struct{} // done is closed when counts and err are set.
	counts    coordinator.NameCounts
	err       error
}

// countNames returns a count that starts after this call, and therefore includes the caller's own writes. A count
// limits each of its round trips itself. Only if the previous count fails during this call, the wait for that one and
// the new count together have one timeout, apart from minCountInterval.
func (n *nameCounter) countNames() (coordinator.NameCounts, error) {
	endedBeforeCall, timeout := n.getLastEnded(), time.After(minCountInterval+n.timeout)
	request := n.scheduleCount()
	<-request.started
	if ended := n.getLastEnded(); ended == endedBeforeCall || ended.err == nil {
		timeout = nil
	}
	select {
	case <-request.done:
		return request.counts, request.err
	case <-timeout:
		return coordinator.NameCounts{}, fmt.Errorf(
			"%w: not every group has counted its names within the timeout of %v",
			register.ErrUnavailable, n.timeout)
	}
}

func (n *nameCounter) getLastEnded() *countRequest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.lastEnded
}

// getRecentCount is countNames for a caller that must stay fast while a group is unavailable.
func (n *nameCounter) getRecentCount() (coordinator.NameCounts, error) {
	request := n.getLastEnded()
	if request == nil {
		return n.countNames()
	}
	// A stale count of zero would be misleading and not only imprecise.
	if time.Since(request.startTime) > maxCountAge || (request.counts.Total == 0 && request.err == nil) {
		next := n.scheduleCount()
		select {
		case <-next.done:
			request = next
		case <-time.After(maxCountDelay):
		}
	}
	return request.counts, request.err
}

// scheduleCount returns a request that has not started.
func (n *nameCounter) scheduleCount() *countRequest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.latest; previous == nil || !previous.startTime.IsZero() {
		n.latest = &countRequest{started: make(chan struct{}), done: make(chan struct{})}
		go n.runCount(n.latest, previous)
	}
	return n.latest
}

func (n *nameCounter) runCount(request, previous *countRequest) {
	defer close(request.done)
	if previous != nil {
		<-previous.done
		time.Sleep(minCountInterval - time.Since(previous.startTime))
	}
	n.mutex.Lock()
	request.startTime = time.Now()
	n.mutex.Unlock()
	close(request.started)
	request.counts, request.err = n.backend.CountNames(context.Background())
	n.mutex.Lock()
	n.lastEnded = request
	n.mutex.Unlock()
}

func handleDBSize(caller *session, _ []string) ([]byte, error) {
	counts, err := caller.server.nameCounter.countNames()
	return resp.AppendInteger(nil, int(counts.Total)), err
}
