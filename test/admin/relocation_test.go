package admin_test

import (
	"os"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func setFlag(node *localcluster.Server, flag, value string) {
	node.Arguments[slices.Index(node.Arguments, flag)+1] = value
}

func (c *testCluster) assignNewAddresses() {
	for _, node := range c.Nodes {
		reservation, err := localcluster.ReserveAddress()
		c.requireSuccess(err)
		c.t.Cleanup(reservation.Release)
		node.Address = reservation.Address
		setFlag(node, "--listen", node.Address)
		node.Arguments = append(node.Arguments, "--seeds", c.Nodes[0].Address)
	}
}

func (c *testCluster) copyDataDirectories() {
	for _, node := range c.Nodes {
		copyPath := node.DataDirectory + "-copy"
		c.requireSuccess(os.CopyFS(copyPath, os.DirFS(node.DataDirectory)))
		setFlag(node, "--data-dir", copyPath)
	}
}

// These are the procedures of "Move a stopped cluster" in docs/operations.md.
func TestStoppedClusterMoves(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]struct{ changesAddresses, changesVolumes bool }{
		"to new addresses": {changesAddresses: true},
		"to new volumes":   {changesVolumes: true},
		"to new machines":  {changesAddresses: true, changesVolumes: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Options{GroupCount: 2})
			c.putRecords(2000)
			groups := c.getGroups()
			c.requireSuccess(c.Terminate())
			if move.changesAddresses {
				c.assignNewAddresses()
			}
			if move.changesVolumes {
				c.copyDataDirectories()
			}
			for _, node := range c.Nodes {
				c.requireSuccess(node.Restart(t.Context()))
			}
			for group, members := range groups {
				if move.changesVolumes {
					c.requireExit(0, "serves the records",
						"group", "recover", group, "--accept-data-loss", "--moved-nodes", joinAddresses(members...))
				}
			}
			c.requireSuccess(localcluster.WaitUntilReady(t.Context(), c.Nodes...))
			c.checkBalanced(2)
			c.putRecords(2000)
		})
	}
}
