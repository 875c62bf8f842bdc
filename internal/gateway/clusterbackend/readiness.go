package clusterbackend

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// probeTimeout is below the 1 s for which Kubernetes waits, and lets a proxy see two failures within 2 s.
	probeTimeout = 500 * time.Millisecond
	// probeHedgeDelay is the time for which a probe waits for one group before it contacts all the others.
	probeHedgeDelay = 100 * time.Millisecond
	// backgroundProbeInterval is below the idle timeout of rpc.Pool, so that a probe needs no new connection.
	backgroundProbeInterval = 4 * time.Second
)

// CheckReady returns nil if the gateway reaches a quorum of any group, and logs each change of that condition.
// Requiring every group would take all gateways out of service when one group fails.
func (b *Backend) CheckReady() error {
	connected := b.connected.Load()
	if connected == nil {
		return b.getConnectError()
	}
	requestTime := time.Now()
	b.probeMutex.Lock()
	defer b.probeMutex.Unlock()
	if b.probeEndTime.After(requestTime) {
		return b.probeErr // Concurrent callers share one probe.
	}
	err := b.probeCluster(connected)
	if err != nil && b.probeErr == nil {
		b.logger.Error("the gateway cannot serve", "error", err)
	} else if err == nil && b.probeErr != nil {
		b.logger.Info("the gateway can serve again")
	} else if errors.Is(err, wire.StatusWrongTarget) && !errors.Is(b.probeErr, wire.StatusWrongTarget) {
		b.logger.Error("the gateway still cannot serve", "error", err)
	}
	b.probeEndTime, b.probeErr = time.Now(), err
	return err
}

func (b *Backend) probeCluster(connected *coordinator.Coordinator) error {
	before := connected.Stats()
	err := b.findResponsiveGroup(connected)
	if err == nil {
		return nil
	}
	if after := connected.Stats(); after.ReadCount+after.WriteCount > before.ReadCount+before.WriteCount {
		return nil // The cluster is slow, but operations succeed.
	}
	if errors.Is(err, wire.StatusWrongTarget) {
		return fmt.Errorf("the nodes have another identity; if the cluster is new, restart the gateway: %w", err)
	}
	return fmt.Errorf("no group has a reachable quorum: %w", err)
}

// findResponsiveGroup sets b.responsiveGroup, or returns the error of one of the groups.
func (b *Backend) findResponsiveGroup(connected *coordinator.Coordinator) error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	groups := connected.ListShardOwners()
	if !slices.Contains(groups, b.responsiveGroup) {
		b.responsiveGroup = groups[rand.N(len(groups))]
	}
	type probeResult struct {
		group directory.GroupID
		err   error
	}
	results := make(chan probeResult, len(groups))
	for _, group := range groups {
		delay := probeHedgeDelay
		if group == b.responsiveGroup {
			delay = 0
		}
		timer := time.AfterFunc(delay, func() {
			_, err := connected.ReadQuorumStatus(ctx, group)
			results <- probeResult{group, err}
		})
		defer timer.Stop()
	}
	var result probeResult
	for range groups {
		result = <-results
		if result.err == nil {
			b.responsiveGroup = result.group
			break
		}
	}
	return result.err
}

// monitorReadiness calls CheckReady until ctx ends, so that the log reports a failure even if nothing polls /readyz.
func (b *Backend) monitorReadiness(ctx context.Context) {
	for ticks := time.Tick(backgroundProbeInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_ = b.CheckReady() // CheckReady logs the error.
		}
	}
}
