package simulation

import (
	"context"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

func TestLargeClusterFormsBalancesAndConverges(t *testing.T) {
	nodeCount, config := 200, newTestConfig()
	if config.shardCount = directory.DefaultShardCount; *isExhaustive {
		nodeCount = 10_000
		defer debug.SetGCPercent(debug.SetGCPercent(25)) // Each node holds the manifest in memory and on its disk.
	}
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(nodeCount / quorum.MemberCount)
		s.t.Logf("init of %d nodes took %v of virtual time", nodeCount, s.Elapsed())
		s.checkBalance()
		var names []string
		for index := range nodeCount {
			names = append(names, fmt.Sprint("driver/", index))
		}
		s.requireSuccess(s.connectClient(), newOperations(coordinator.KindPut, names))

		options := admin.AddOptions{Addresses: listAddresses(s.addMachines(quorum.MemberCount))}
		s.runCommand(procedure{"group add", func(client *admin.Client) error { return discardResult(client.AddGroup(context.Background(), options)) }})
		s.checkBalance()

		// The command is killed before it announces the new member, so only gossip spreads the change.
		s.machines[0].decommission()
		replacement, replace := s.newReplace(s.machines[0])
		killed := s.startCommand(replace)
		s.waitUntil("the join", hasState(wire.StateRecovering, replacement))
		killed.Crash()
		s.waitUntilServing(replacement)
		s.checkConvergence()
		s.readAllNames()
	})
}

func (s *schedule) checkBalance() {
	s.t.Helper()
	current := s.versions.merged
	shardCounts := slices.Collect(maps.Values(current.CountShards()))
	if groupCount := len(current.ListLiveGroups()); len(shardCounts) != groupCount || slices.Max(shardCounts)-slices.Min(shardCounts) > 1 {
		s.t.Errorf("%d of %d groups own %d to %d shards, expected all and a difference of at most 1",
			len(shardCounts), groupCount, slices.Min(shardCounts), slices.Max(shardCounts))
	}
}

// checkConvergence waits until every node has the whole directory, and bounds the traffic in the meantime.
func (s *schedule) checkConvergence() {
	const (
		convergenceTimeout = 5 * time.Minute
		// A node sends or answers one heartbeat per peer and second, and rarely gossips.
		maxFramesPerNodeAndSecond = 2 * quorum.MemberCount
	)
	frameCount, startTime, expected := 0, s.Now(), s.versions.merged.Digest()
	s.network.OnArrival = func(packet *network.Packet) {
		if hasFrame(packet) {
			frameCount++
		}
	}
	isStale := func(m *machine) bool { return !m.isDecommissioned && m.snapshot.Directory.Digest() != expected }
	for s.Err() == nil && slices.ContainsFunc(s.machines, isStale) {
		if s.RunFor(time.Second); s.Now()-startTime > convergenceTimeout {
			s.t.Fatalf("directories differ after %v", convergenceTimeout)
		}
	}
	frameRate := float64(frameCount) / float64(len(s.machines)) / (s.Now() - startTime).Seconds()
	s.t.Logf("directories converged in %v of virtual time, at %.1f frames per node and second", s.Now()-startTime, frameRate)
	if frameRate > maxFramesPerNodeAndSecond {
		s.t.Errorf("frame rate = %.1f, expected at most %d", frameRate, maxFramesPerNodeAndSecond)
	}
}
