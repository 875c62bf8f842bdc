package admin_test

import (
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func TestReplacePausedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.putRecords(1000)
	old, replacement := c.Nodes[0], c.addNodes(1)[0]
	c.requireExit(1, "still answers", "replace", old.Address, replacement.Address)
	c.requireExit(4, "no member has the address", "replace", replacement.Address, old.Address)
	c.requireSuccess(old.Pause())
	c.requireExit(0, replacement.Address+" serves", "replace", old.Address, replacement.Address)
	c.requireSuccess(old.Resume())
	c.requireExit(0, "retired", "status")
	c.requireExit(0, replacement.Address+" serves", "replace", old.Address, replacement.Address)
	c.requireExit(3, "would keep 2 of its 5", "check-stop", joinAddresses(c.Nodes[1:4]...))
	c.requireExit(0, "would keep 3 of its 5", "check-stop", joinAddresses(c.Nodes[:3]...))
	c.killNodes(c.Nodes[:3]...)
	c.checkRecords()
}

func TestRecoverGroupAfterTheLossOfThreeDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	group := strings.ToUpper(c.getStatus().Groups[0].Group.String())
	c.killNodes(c.Nodes[:2]...) // The surviving disks then hold every record.
	c.putRecords(1000)
	c.killNodes(c.Nodes[2])
	for _, node := range c.Nodes[:2] {
		c.requireSuccess(node.Wipe())
		c.requireSuccess(node.Restart(t.Context()))
	}
	spare := c.addNodes(1)[0]
	c.requireExit(3, "unavailable", "get", "record/1", "--timeout=200ms")
	c.requireExit(2, "needs --accept-data-loss", "group", "recover", group)
	c.requireExit(4, "no group", "group", "recover", "123", "--accept-data-loss")
	c.requireExit(3, "--empty-nodes", "group", "recover", group, "--accept-data-loss")
	c.requireExit(0, "serves the records", "group", "recover", group, "--accept-data-loss", "--empty-nodes",
		spare.Address)
	c.requireExit(0, "no recovery was forced", "group", "recover", group, "--accept-data-loss", "--empty-nodes",
		spare.Address)
	c.killNodes(c.Nodes[3:5]...)
	c.checkRecords()
}

func TestLookupsAreLinearizableThroughReplaceAndRebalance(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=16"}})
	l, spares := startLoad(c, 2), c.addNodes(10)
	for index, old := range c.Nodes[:5] {
		c.killNodes(old)
		l.changeLocations(func() { c.requireExit(0, "serves", "replace", old.Address, spares[index].Address) })
		c.requireSuccess(old.Start()) // It still holds the old member registers.
	}
	c.requireExit(0, "Moved 0 shards", "group", "add", joinAddresses(spares[5:]...), "--no-rebalance")
	l.changeLocations(func() { c.requireExit(0, "Moved 8 shards", "rebalance") })
	l.finishAndCheck()
}

func TestRollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2})
	l := startLoad(c, 4)
	for _, node := range c.Nodes {
		c.requireExit(0, "Every quorum stays available", "check-stop", node.Address)
		c.requireSuccess(node.Terminate())
		l.waitForCalls()
		c.requireSuccess(node.Start())
		c.requireSuccess(node.WaitUntilReady(t.Context()))
	}
	l.finishAndCheck()
}

func TestF209RecoverGroupFromARetiredNodeAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	group, retired := c.getStatus().Groups[0].Group.String(), c.Nodes[0]
	c.killNodes(c.Nodes[3:]...) // The retired node then holds every record.
	c.putRecords(100)
	for _, node := range c.Nodes[3:] {
		c.requireSuccess(node.Restart(t.Context()))
		c.requireSuccess(node.WaitUntilReady(t.Context()))
	}
	replacement := c.addNodes(1)[0]
	c.requireSuccess(retired.Pause())
	c.requireExit(0, "serves", "replace", retired.Address, replacement.Address)
	c.requireSuccess(retired.Resume())
	c.waitForLogRecord(retired, "node is retired")
	members := c.Nodes[1:]
	c.killNodes(members...)
	for _, node := range members {
		c.requireSuccess(node.Wipe())
		c.requireSuccess(node.Restart(t.Context()))
	}
	c.requireExit(0, "serves the records", "group", "recover", group, "--accept-data-loss",
		"--seeds", joinAddresses(members...), "--retired-nodes", retired.Address)
	c.checkRecords()
}
