package admin_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// loseThreeDisks wipes the first three of members, of which the first two are stopped. The others thus have every record.
func (c *testCluster) loseThreeDisks(members []*localcluster.Server) {
	c.killNodes(members[2])
	for _, node := range members[:3] {
		c.requireSuccess(node.Wipe())
		c.requireSuccess(node.Start())
		c.requireSuccess(node.WaitUntilLive(c.t.Context()))
	}
}

func TestGatewayAndClientFollowARebuildOfTwoGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{GroupCount: 3, GatewayCount: 1, TLS: true})
	groups := c.getGroups()
	lost := slices.Sorted(maps.Keys(groups))[:2]
	for _, group := range lost {
		c.killNodes(groups[group][:2]...)
	}
	c.putRecords(1000)
	client := c.dialClient()
	gateway := redis.NewClient(&redis.Options{Addr: c.Gateways[0].Address, TLSConfig: c.GatewayTLS, MaxRetries: -1})
	defer gateway.Close()
	c.requireSuccess(gateway.Get(t.Context(), "record/0").Err())
	predecessor := c.getStatus().Cluster
	for _, group := range lost {
		c.loseThreeDisks(groups[group])
	}

	c.requireExit(0, "would pause", "group", "recover", lost[0], lost[1], "--dry-run")
	c.requireExit(0, "Unsealed 0 nodes", "group", "recover", "--abort")
	if actual := c.getStatus().Cluster; actual != predecessor {
		t.Fatalf("cluster after a dry run = %v, expected %v", actual, predecessor)
	}
	result := runForJSON[admin.RecoverResult](c, "group", "recover", lost[0], lost[1], "--accept-data-loss")
	if len(result.LostGroups) != 2 || result.Cluster == predecessor || result.Cluster != c.getStatus().Cluster {
		t.Fatalf("result = %+v, expected 2 lost groups in a successor of %v", result, predecessor)
	}
	for index := range c.recordCount {
		name := fmt.Sprint(recordPrefix, index)
		fromClient, err := client.Get(t.Context(), name)
		c.requireSuccess(err)
		fromGateway, err := gateway.Get(t.Context(), name).Result()
		if expected := c.formatValue(name); err != nil || fromGateway != expected || string(fromClient) != expected {
			t.Fatalf("%s = %q from the client and %q, %v from the gateway, expected %q", name, fromClient, fromGateway, err, expected)
		}
		c.requireSuccess(gateway.Set(t.Context(), name, fromClient, 0).Err())
	}
	c.killNodes(c.Nodes...)
	for _, node := range c.Nodes {
		c.requireSuccess(node.Start())
	}
	c.requireSuccess(localcluster.WaitUntilReady(t.Context(), c.Nodes...))
	c.checkRecords()
}

func TestSalvageWritesABackupWithoutAQuorum(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t, localcluster.Options{}), filepath.Join(t.TempDir(), "salvage.backup")
	source.killNodes(source.Nodes[:2]...)
	source.putRecords(3000)
	source.requireExit(0, "", "delete", "record/0")
	expected := source.scanRecords("")
	source.killNodes(source.Nodes[2:4]...)
	source.requireExit(0, "Wrote 2999 records", "salvage", path)
	source.requireExit(0, "has no quorum of trusted disks", "salvage", path)

	destination := startCluster(t, localcluster.Options{GroupCount: 2})
	destination.requireExit(0, "Restored 2999 of 2999 records", "restore", path)
	if actual := destination.scanRecords(""); !maps.Equal(actual, expected) {
		t.Fatalf("the %d restored records differ from the %d expected ones", len(actual), len(expected))
	}
}
