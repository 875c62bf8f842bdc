package supervisor

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// statusTimeout is below 1 s, the default timeout of a Kubernetes probe.
const statusTimeout = 750 * time.Millisecond

// fetchStatuses asks every node that is not removed for its status.
func (s *Supervisor) fetchStatuses() (statuses []*wire.NodeStatus) {
	var calls sync.WaitGroup
	for _, child := range s.children {
		if !child.isNode() || child.isRemoved.Load() {
			continue
		}
		status := &wire.NodeStatus{State: wire.StateUnreachable}
		status.Address = child.Address
		statuses = append(statuses, status)
		calls.Go(func() {
			endpoint := rpc.Endpoint{Peer: s.pool.GetPeer(getDialAddress(child.ListenAddress)), Timeout: statusTimeout}
			if reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil); err == nil {
				*status = reply.Message
			} else {
				status.Failure = err.Error()
			}
		})
	}
	calls.Wait()
	return statuses
}

// getDialAddress returns the address at which this machine reaches a listener, whose host may be omitted.
func getDialAddress(listenAddress string) string {
	if strings.HasPrefix(listenAddress, ":") {
		return "127.0.0.1" + listenAddress
	}
	return listenAddress
}

// CountNodes returns the number of nodes in each state. It omits those that stay stopped.
func (s *Supervisor) CountNodes() map[wire.State]int {
	counts := make(map[wire.State]int)
	for _, status := range s.fetchStatuses() {
		counts[status.State]++
	}
	return counts
}

// CountRestarts returns the number of starts that followed an exit or a failed start.
func (s *Supervisor) CountRestarts() (count uint64) {
	for _, child := range s.children {
		count += child.restartCount.Load()
	}
	return count
}

// ListStartFailures returns an error for each process whose start keeps failing.
func (s *Supervisor) ListStartFailures() (failures []error) {
	for _, child := range s.children {
		if count := child.failedStartCount.Load(); count >= failedStartLimit && !child.isRemoved.Load() {
			failures = append(failures, fmt.Errorf("%s %s has failed %d consecutive starts: %w",
				child.Command, child.Address, count, *child.lastExitErr.Load()))
		}
	}
	return failures
}

// CheckLive fails if the start of a process keeps failing, or if the storage of a node has failed.
func (s *Supervisor) CheckLive() error {
	failures := s.ListStartFailures()
	for _, status := range s.fetchStatuses() {
		if status.State == wire.StateFailed {
			failures = append(failures, newStateError(status))
		}
	}
	return errors.Join(failures...)
}

// CheckReady fails unless the relay runs, and the host has members and all of them count in quorums. Uninitialized and
// retired nodes are not members. An unused spare is ready without any, so that a rollout can pass it.
func (s *Supervisor) CheckReady() error {
	var failures []error
	for _, child := range s.children {
		if !child.isNode() && !child.isRunning.Load() {
			failures = append(failures, fmt.Errorf("%s %s is not running", child.Command, child.Address))
		}
	}
	hasMember, hasSpare := false, false
	for _, status := range s.fetchStatuses() {
		hasSpare = hasSpare || status.IsSpare
		if status.State == wire.StateUninitialized || status.State == wire.StateRetired {
			continue
		}
		hasMember = true
		if !wire.CanCommit(status.State, status.Failure) {
			failures = append(failures, newStateError(status))
		}
	}
	if !hasMember && !hasSpare {
		failures = append(failures, errors.New("every node is uninitialized or retired"))
	}
	return errors.Join(failures...)
}

func newStateError(status *wire.NodeStatus) error {
	if status.Failure == "" {
		return fmt.Errorf("node %s is %s", status.Address, status.State)
	}
	return fmt.Errorf("node %s is %s: %s", status.Address, status.State, status.Failure)
}
