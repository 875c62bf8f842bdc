package admin_test

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// runWithKills kills a command after 5 ms and repeats it with a longer delay, until it finishes. After each kill,
// every shard must hold its records and accept new values.
func (c *testCluster) runWithKills(arguments ...string) {
	c.t.Helper()
	for delay := 5 * time.Millisecond; ; delay += delay / 3 {
		ctx, cancel := context.WithTimeout(c.t.Context(), delay)
		result, err := c.RunCommand(ctx, arguments...)
		if cancel(); result.ExitCode == 0 {
			return
		} else if result.ExitCode > 0 {
			c.t.Fatal(err)
		}
		c.checkRecords()
		c.putRecords(c.recordCount)
	}
}

// F23. The tests of internal/admin interrupt the same procedures at chosen frames.
func TestKilledCommandsFinishWhenRepeated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=16"}})
	c.putRecords(500)
	group := c.getStatus().Groups[0].Group.String()
	c.runWithKills("group", "add", joinAddresses(c.addNodes(5)...), "--no-rebalance")
	c.runWithKills("rebalance")
	c.checkBalanced(2)
	c.killNodes(c.Nodes[9])
	c.runWithKills("replace", c.Nodes[9].Address, c.addNodes(1)[0].Address)
	c.runWithKills("group", "remove", group)
	c.killNodes(c.Nodes[:5]...)
	c.requireExit(0, "is removed", "group", "remove", group)
	c.checkBalanced(1)
}

// F23.
func TestConcurrentCommandsLeaveEveryShardAvailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 3, InitFlags: []string{"--shard-count=24"}})
	c.putRecords(500)
	groups, added := c.getGroups(), joinAddresses(c.addNodes(5)...)
	ids := slices.Sorted(maps.Keys(groups))
	var commands errgroup.Group
	for _, arguments := range [][]string{
		{"group", "remove", ids[0]}, {"group", "remove", ids[1]}, {"group", "add", added}, {"rebalance"},
	} {
		commands.Go(func() error {
			_, err := c.RunCommand(t.Context(), arguments...)
			return err
		})
	}
	c.requireSuccess(commands.Wait())
	c.killNodes(slices.Concat(groups[ids[0]], groups[ids[1]])...)
	c.checkRecords()
	c.requireExit(0, "is removed", "group", "remove", ids[2])
	c.killNodes(groups[ids[2]]...)
	c.requireExit(1, "no other group is active", "group", "remove", c.getStatus().Groups[0].Group.String())
	c.checkBalanced(1)
}
