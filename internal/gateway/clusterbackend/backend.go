// Package clusterbackend connects a gateway to its cluster, and tells whether the gateway can serve.
package clusterbackend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	connectRetryInterval = time.Second
	// maxStartDelay bounds the wait of Start for seeds that do not answer.
	maxStartDelay = 2 * time.Second
)

var errNotConnected = fmt.Errorf("%w: the gateway has not reached any of its seeds yet", register.ErrUnavailable)

// Backend implements gateway.Backend. A gateway may start before its cluster, so operations fail with
// register.ErrUnavailable until a seed has answered.
type Backend struct {
	logger    *slog.Logger
	stopTask  context.CancelFunc
	task      sync.WaitGroup
	connected atomic.Pointer[coordinator.Coordinator]
	watches   atomic.Pointer[watch.Engine]
	// connectErr is errNotConnected with the cause of the last failed attempt.
	connectErr atomic.Pointer[error]

	probeMutex      sync.Mutex // probeMutex guards the remaining fields.
	probeEndTime    time.Time
	probeErr        error
	responsiveGroup directory.GroupID
}

// Start connects in the background, and then monitors the cluster until Close. It waits for the first
// attempt, so that a restarted gateway does not fail the commands that arrive at once. config.Logger is required.
func Start(config coordinator.Config) *Backend {
	ctx, stopTask := context.WithCancel(context.Background())
	backend := &Backend{logger: config.Logger, stopTask: stopTask}
	startCtx, endStart := context.WithTimeout(ctx, maxStartDelay)
	backend.task.Go(func() {
		backend.connectToCluster(ctx, config, endStart)
		backend.monitorReadiness(ctx)
	})
	<-startCtx.Done()
	return backend
}

// connectToCluster tries the seeds until one answers or ctx ends. config.Timeout limits each attempt. It may be too
// short for a handshake, so the next attempt continues the pending ones.
func (b *Backend) connectToCluster(ctx context.Context, config coordinator.Config, afterAttempt func()) {
	defer afterAttempt()
	newConnector := func() *cluster.Connector {
		return cluster.NewConnector(rpc.NewPool(config.Runtime, config.Network), config.Seeds)
	}
	connector := newConnector()
	for attempts := rate.NewLimiter(rate.Every(connectRetryInterval), 1); attempts.Wait(ctx) == nil; {
		attemptCtx, cancel := context.WithTimeout(ctx, config.Timeout)
		client, err := connector.Connect(attemptCtx)
		cancel()
		if err == nil {
			connected := coordinator.New(client, config)
			connected.FollowDirectory()
			b.watches.Store(watch.NewEngine(connected, watch.Config{}))
			b.connected.Store(connected)
			b.logger.Info("connected to the cluster")
			return
		} else if !errors.Is(err, context.DeadlineExceeded) {
			connector.Pool.Close()
			connector = newConnector()
		}
		b.connectErr.Store(new(fmt.Errorf("%w: %.256v", errNotConnected, err)))
		b.logger.Warn("waiting for the cluster", "error", err)
		afterAttempt()
	}
	connector.Pool.Close()
}

func (b *Backend) getConnectError() error {
	return *cmp.Or(b.connectErr.Load(), &errNotConnected)
}

// Submit implements gateway.Backend.
func (b *Backend) Submit(call *coordinator.Call) {
	if connected := b.connected.Load(); connected != nil {
		connected.Submit(call)
		return
	}
	for index := range call.Operations {
		call.Operations[index].Err = b.getConnectError()
	}
	call.Done()
}

// ScanPage implements gateway.Backend.
func (b *Backend) ScanPage(ctx context.Context, request coordinator.ScanRequest) (coordinator.ScanPage, error) {
	if connected := b.connected.Load(); connected != nil {
		return connected.ScanPage(ctx, request)
	}
	return coordinator.ScanPage{}, b.getConnectError()
}

// CountNames implements gateway.Backend.
func (b *Backend) CountNames(ctx context.Context) (coordinator.NameCounts, error) {
	if connected := b.connected.Load(); connected != nil {
		return connected.CountNames(ctx)
	}
	return coordinator.NameCounts{}, b.getConnectError()
}

// SelectNamePerGroup implements gateway.Backend.
func (b *Backend) SelectNamePerGroup(names [][]byte) (selected []string) {
	connected := b.connected.Load()
	if connected == nil {
		return nil
	}
	current, isCovered := connected.Cluster().Directory(), make(map[directory.GroupID]bool)
	for _, name := range names {
		if register.ValidateNameLength(len(name)) != nil {
			return nil
		}
		groups := current.GetPlacement(current.GetShardOfName(string(name))).Groups
		if slices.ContainsFunc(groups, func(group directory.GroupID) bool { return !isCovered[group] }) {
			selected = append(selected, string(name))
		}
		for _, group := range groups {
			isCovered[group] = true
		}
	}
	return selected
}

// NewWatcher implements gateway.Backend.
func (b *Backend) NewWatcher(notify func()) (pubsub.Watcher, error) {
	if watches := b.watches.Load(); watches != nil {
		return watches.NewWatcher(notify), nil
	}
	return nil, b.getConnectError()
}

// WatchStats returns the counters of the watch engine.
func (b *Backend) WatchStats() watch.Stats {
	if watches := b.watches.Load(); watches != nil {
		return watches.Stats()
	}
	return watch.Stats{}
}

// Stats returns the counters of the coordinator.
func (b *Backend) Stats() coordinator.Stats {
	if connected := b.connected.Load(); connected != nil {
		return connected.Stats()
	}
	return coordinator.Stats{}
}

// Close closes the connections to the nodes.
func (b *Backend) Close() {
	b.stopTask()
	b.task.Wait()
	if connected := b.connected.Load(); connected != nil {
		b.watches.Load().Close()
		connected.Close()
	}
}
