package admin_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func TestInitAndStatus(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{SkipInit: true, NodeFlags: []string{"--zone", "east\n1"}})
	members := joinAddresses(c.Nodes...)
	c.addNodes(1)
	c.requireExit(2, "a multiple of 5", "init", joinAddresses(c.Nodes...))
	c.requireExit(2, "--shard-count is 0", "init", members, "--shard-count=0")
	c.requireExit(0, "would serve 16 shards in 1 group", "init", members, "--shard-count=16", "--dry-run")
	c.requireExit(3, "uninitialized", "rebalance")
	c.requireExit(0, "uninitialized", "status")
	c.requireExit(0, "serves 4096 shards in 1 group", "init", members)
	c.requireExit(0, `"east\n1"`, "status")

	c.killNodes(c.Nodes[0])
	c.requireSuccess(c.Nodes[1].Pause())
	status := runForJSON[struct { // The field names are a public interface, so they are spelled out here.
		Nodes  []struct{ Address, Group, State, Zone string }
		Groups []struct {
			ToleratedFailureCount *int `json:"tolerated_failure_count"`
		}
	}](c, "status")
	states := make(map[string]int)
	for _, node := range status.Nodes {
		states[node.State]++
		if c.FindNode(node.Address) == nil || node.Zone != "east\n1" ||
			(node.Group == "") != (node.State == "uninitialized") {
			t.Errorf("node = %+v, expected its address, zone and group", node)
		}
	}
	expected := map[string]int{"serving": 3, "unreachable": 2, "uninitialized": 1}
	if actual := *status.Groups[0].ToleratedFailureCount; !maps.Equal(states, expected) || actual != 0 {
		t.Errorf("states = %v and tolerated failures = %d, expected %v and 0", states, actual, expected)
	}
	c.requireExit(3, "none of 1 seeds answered", "status", "--seeds", c.Nodes[0].Address)
	c.requireExit(3, c.Nodes[0].Address, "init", members, "--timeout=200ms")
}

func TestStatusCheckNeedsFiveServingMembersInEveryGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 2, SkipInit: true})
	check := []string{"status", "--check", "--timeout=20s"}
	c.requireExit(3, "no seed belongs to a cluster", check...)
	c.requireExit(0, "", "init", joinAddresses(c.Nodes...))
	c.requireSuccess(localcluster.WaitUntilReady(t.Context(), c.Nodes...))
	c.requireExit(0, "5 of 5", check...)

	groups := c.getStatus().Groups
	lastGroup := groups[len(groups)-1].Group.String()
	member := c.getGroups()[lastGroup][0]
	c.killNodes(member)
	c.requireExit(0, "4 of 5", "status")
	c.requireExit(3, "1 of 2, such as "+lastGroup, check...)
	c.requireExit(3, `"serving_member_count":4`, append(check, "--json")...)

	c.requireSuccess(member.Start())
	c.requireSuccess(member.WaitUntilReady(t.Context()))
	c.requireExit(0, "5 of 5", check...)
}

func TestInspectShowsALaggingReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	c.requireExit(0, "absent", "inspect", "driver/1")
	c.requireExit(2, "either a name or --directory", "inspect")
	c.requireExit(0, "owner/0-4095", "inspect", "--directory")
	c.killNodes(c.Nodes[:2]...)
	earliestCounter := uint64(time.Now().UnixMicro())
	c.requireExit(0, "", "put", "driver/1", "north")
	latestCounter := uint64(time.Now().UnixMicro())
	c.killNodes(c.Nodes[2:4]...)
	c.requireSuccess(c.Nodes[0].Restart(t.Context())) // It cannot recover from one peer.
	for _, replica := range runForJSON[admin.NameInspection](c, "inspect", "driver/1").Replicas {
		isExpected := replica.Tag == nil && replica.Error != ""
		switch replica.Address {
		case c.Nodes[0].Address:
			isExpected = replica.Tag != nil && replica.Tag.IsZero()
		case c.Nodes[4].Address:
			isExpected = replica.Tag != nil && earliestCounter <= replica.Tag.Counter &&
				replica.Tag.Counter <= latestCounter && replica.ValueBytes == len("north")
		}
		if !isExpected {
			t.Errorf("replica %s = %+v", c.FindNode(replica.Address).Name, replica)
		}
	}
	c.requireExit(0, "5 bytes", "inspect", "driver/1")
}

func TestHotkeysRanksNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	client, names := c.dialClient(),
		slices.Concat(slices.Repeat([]string{"stadium\xff"}, 9000), slices.Repeat([]string{"airport"}, 1000))
	for range 10 {
		client.GetMany(t.Context(), names)
	}
	type entry struct {
		Name       string
		NameBase64 []byte `json:"name_base64"`
	}
	actual := runForJSON[struct{ Names []entry }](c, "hotkeys").Names
	if len(actual) != 2 || string(actual[0].NameBase64) != "stadium\xff" || actual[1].Name != "airport" {
		t.Errorf("hotkeys = %q, expected the stadium and then the airport", actual)
	}
	c.requireExit(0, `"stadium\xff"`, "hotkeys", "--limit=1")
}

func TestOnlyTheAdminRoleChangesTheCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{TLS: true, InitFlags: []string{"--shard-count=4"}})
	group, added := c.getStatus().Groups[0].Group.String(), joinAddresses(c.addNodes(5)...)
	requireExitForOtherRoles := func(expectedCode int, expectedText string, arguments ...string) {
		t.Helper()
		for _, role := range []string{"client", "node"} {
			files := c.GetTLSFiles(role)
			c.requireExit(expectedCode, expectedText,
				append(arguments, "--tls-cert", files.Certificate, "--tls-key", files.Key)...)
		}
	}
	requireExitForOtherRoles(1, "role admin", "init", added)
	requireExitForOtherRoles(1, "role admin", "group", "add", added)
	c.requireExit(0, "Moved 0 shards", "group", "add", added, "--no-rebalance")
	requireExitForOtherRoles(1, "role admin", "rebalance")
	requireExitForOtherRoles(1, "role admin", "group", "remove", group)
	requireExitForOtherRoles(0, "serving", "status")
	c.requireExit(0, "Would move 2 shards", "rebalance", "--dry-run")
	c.requireExit(0, "Moved 2 shards", "rebalance")
}
