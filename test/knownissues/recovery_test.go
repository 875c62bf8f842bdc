//go:build knownissues

package knownissues_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// recoveryCluster starts with one group, whose nodes are founders.
type recoveryCluster struct {
	*localcluster.Cluster
	t        *testing.T
	group    string
	founders []*localcluster.Server
}

func startRecoveryCluster(t *testing.T) *recoveryCluster {
	t.Parallel()
	c := &recoveryCluster{Cluster: localcluster.StartForTest(t, localcluster.Options{}), t: t}
	groups, err := c.GetGroups(t.Context())
	testkit.RequireNoError(t, err)
	for group, members := range groups {
		c.group, c.founders = group, members
	}
	return c
}

func (c *recoveryCluster) requireCommand(arguments ...string) {
	c.t.Helper()
	_, err := c.RunCommand(c.t.Context(), slices.Concat(arguments, []string{"--timeout=30s"})...)
	testkit.RequireNoError(c.t, err)
}

func (c *recoveryCluster) applyToAll(action func(*localcluster.Server) error, nodes []*localcluster.Server) {
	c.t.Helper()
	for _, node := range nodes {
		testkit.RequireNoError(c.t, action(node))
	}
}

func (c *recoveryCluster) restartNode(node *localcluster.Server) error {
	return node.Restart(c.t.Context())
}

// expectValueOrUnavailable reads name through the founders.
func (c *recoveryCluster) expectValueOrUnavailable(name, expected string) {
	c.t.Helper()
	const unavailableExitCode = 3
	result, _ := c.RunCommand(c.t.Context(), "get", name, "--timeout=10s", "--seeds", joinNodeAddresses(c.founders))
	if result.ExitCode != unavailableExitCode && strings.TrimSpace(result.Stdout) != expected {
		c.t.Fatalf("stale read: get %s = %+v, expected %q or exit code %d", name, result, expected, unavailableExitCode)
	}
}

func joinNodeAddresses(nodes []*localcluster.Server) string {
	return strings.Join(localcluster.GetAddresses(nodes), ",")
}

func TestF132OldDisksFormNoSecondQuorum(t *testing.T) {
	c := startRecoveryCluster(t)
	c.requireCommand("put", "driver/1", "old")
	c.applyToAll((*localcluster.Server).Kill, c.founders[:3])
	substitutes, err := c.AddNodes(t.Context(), 3)
	testkit.RequireNoError(t, err)
	c.requireCommand("group", "recover", c.group, "--accept-data-loss", "--empty-nodes", joinNodeAddresses(substitutes))
	c.requireCommand("put", "driver/1", "new")
	c.applyToAll((*localcluster.Server).Kill, slices.Concat(c.founders[3:], substitutes))
	c.applyToAll(c.restartNode, c.founders[:3])
	c.expectValueOrUnavailable("driver/1", "new")
}

func TestF80RecoveredGroupServesNoShardOfSilentUnknownGroup(t *testing.T) {
	c := startRecoveryCluster(t)
	c.applyToAll((*localcluster.Server).Kill, c.founders[3:])
	added, err := c.AddNodes(t.Context(), localcluster.NodesPerGroup)
	testkit.RequireNoError(t, err)
	c.requireCommand(slices.Concat([]string{"group", "add"}, localcluster.GetAddresses(added))...)
	const nameCount = 8
	for index := range nameCount {
		c.requireCommand("put", fmt.Sprint("driver/", index), "available")
	}
	c.applyToAll((*localcluster.Server).Kill, slices.Concat(c.founders[:3], added))
	c.applyToAll((*localcluster.Server).Wipe, c.founders[:3])
	c.applyToAll(c.restartNode, c.founders)
	c.requireCommand("group", "recover", c.group, "--accept-data-loss")
	for index := range nameCount {
		c.expectValueOrUnavailable(fmt.Sprint("driver/", index), "available")
	}
}
