package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const connectRetryInterval = time.Second

var errNotConnected = fmt.Errorf("%w: the gateway has not reached any of its seeds yet", register.ErrUnavailable)

// Backend runs operations, with deadlines on the clock of platform.System.
type Backend interface {
	Submit(call *coordinator.Call)
	ScanPage(ctx context.Context, request coordinator.ScanRequest) (coordinator.ScanPage, error)
}

// ClusterBackend is the Backend of a gateway that may start before its cluster. Operations fail with
// register.ErrUnavailable until Connect succeeds.
type ClusterBackend struct {
	connected atomic.Pointer[coordinator.Coordinator]
}

// Connect tries the seeds until one answers or ctx ends. config.Timeout limits each attempt.
func (b *ClusterBackend) Connect(ctx context.Context, config coordinator.Config, logger *slog.Logger) {
	config.Logger = logger
	for attempts := rate.NewLimiter(rate.Every(connectRetryInterval), 1); attempts.Wait(ctx) == nil; {
		attemptCtx, cancel := context.WithTimeout(ctx, config.Timeout)
		connected, err := coordinator.Connect(attemptCtx, config)
		cancel()
		if err == nil {
			b.connected.Store(connected)
			logger.Info("connected to the cluster")
			return
		}
		logger.Warn("waiting for the cluster", "error", err)
	}
}

// CheckReady returns an error until Connect has succeeded.
func (b *ClusterBackend) CheckReady() error {
	if b.connected.Load() == nil {
		return errNotConnected
	}
	return nil
}

// Submit implements Backend.
func (b *ClusterBackend) Submit(call *coordinator.Call) {
	if connected := b.connected.Load(); connected != nil {
		connected.Submit(call)
		return
	}
	for index := range call.Operations {
		call.Operations[index].Err = errNotConnected
	}
	call.Done()
}

// ScanPage implements Backend.
func (b *ClusterBackend) ScanPage(ctx context.Context, request coordinator.ScanRequest) (coordinator.ScanPage, error) {
	if connected := b.connected.Load(); connected != nil {
		return connected.ScanPage(ctx, request)
	}
	return coordinator.ScanPage{}, errNotConnected
}

// Stats returns the counters of the coordinator.
func (b *ClusterBackend) Stats() coordinator.Stats {
	if connected := b.connected.Load(); connected != nil {
		return connected.Stats()
	}
	return coordinator.Stats{}
}

// Close closes the connections to the nodes. Connect must have returned.
func (b *ClusterBackend) Close() {
	if connected := b.connected.Load(); connected != nil {
		connected.Close()
	}
}
