package admin_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func (c *testCluster) waitForLogRecord(node *localcluster.Server, pattern string) {
	c.t.Helper()
	testkit.WaitUntil(c.t, node.Name+" logs "+pattern, func() bool {
		log, err := os.ReadFile(node.LogPath)
		c.requireSuccess(err)
		return regexp.MustCompile(pattern).Match(log)
	})
}

func TestMembersLogEachAdministrativeChange(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{InitFlags: []string{"--shard-count=2"}})
	group, witness, spares := c.getStatus().Groups[0].Group.String(), c.Nodes[1], c.addNodes(6)
	c.waitForLogRecord(witness, `joined group.* group=`+group)

	c.killNodes(c.Nodes[0])
	c.requireExit(0, "", "replace", c.Nodes[0].Address, spares[0].Address)
	c.waitForLogRecord(spares[0], `joined group.* is_replacement=true`)
	c.waitForLogRecord(witness, `member address changed.* new_address=`+spares[0].Address)

	c.requireExit(0, "", "group", "add", joinAddresses(spares[1:]...))
	c.waitForLogRecord(witness, `shards moved.* first_shard=1 last_shard=1 source=`+group)
	c.requireExit(0, "", "group", "remove", group)
	c.waitForLogRecord(witness, `group state changed.* state=removed`)
}
