package admin_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// repeatInBackground calls action until the test ends.
func repeatInBackground(t *testing.T, action func() error) {
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		for t.Context().Err() == nil {
			if err := action(); err != nil && t.Context().Err() == nil {
				t.Error(err)
				return
			}
		}
	})
}

// The move takes 2 s, and the first step of a reclamation cycle changes the placement every 300 ms.
func TestF67MoveProgressesWhileThresholdsRise(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=2"}})
	c.putRecords(6000)
	c.requireExit(0, "", "group", "add", joinAddresses(c.addNodes(5)...), "--no-rebalance")
	pool := rpc.NewPool(platform.System{}, transport.Dialer{})
	t.Cleanup(pool.Close)
	client, err := cluster.Connect(t.Context(), pool, c.Seeds())
	c.requireSuccess(err)
	source := client.Directory().GetPlacement(0).Owner.Group
	repeatInBackground(t, func() error {
		time.Sleep(300 * time.Millisecond)
		floor := uint64(time.Now().Add(-time.Minute).UnixMicro())
		if err := client.MergeDirectory(directory.NewThresholdRegisters(directory.KindFloor, 0, 1, floor)); err != nil {
			return err
		}
		return client.SyncQuorum(t.Context(), source, operationTimeout)
	})
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Timeout)
	defer cancel()
	_, err = c.RunCommand(ctx, "rebalance", "--rate-limit=200KiB")
	c.requireSuccess(err)
	c.checkBalanced(2)
}

func TestF69StatusNamesAPeriodicallyStoppedNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	throttled := c.Nodes[3]
	repeatInBackground(t, func() error {
		if err := throttled.Pause(); err != nil {
			return err
		}
		time.Sleep(80 * time.Millisecond)
		defer time.Sleep(20 * time.Millisecond)
		return throttled.Resume()
	})
	for range 3 {
		isSlow := make(map[string]bool)
		for _, node := range c.getStatus().Nodes {
			isSlow[node.Address] = node.IsSlow
		}
		if !isSlow[throttled.Address] {
			t.Errorf("is_slow by address = %v, expected true for %s", isSlow, throttled.Address)
		}
	}
}
