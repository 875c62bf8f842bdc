package gateway

import (
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestClusterStateFollowsTheQuorum(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	client := connectClient(t, cluster)
	hasState := func(state, slots string) bool {
		reply := client.RunCommand("CLUSTER", "INFO")
		return strings.Contains(reply, state+"\r\n") && strings.Contains(reply, slots+"\r\n")
	}
	isServing := func() bool { return hasState("cluster_state:ok", "cluster_slots_ok:16384") }
	testkit.RequireNoError(t, cluster.Nodes[0].Kill())
	testkit.RequireNoError(t, cluster.Nodes[1].Kill())
	testkit.WaitUntil(t, "the state is ok with three members", isServing)
	testkit.RequireNoError(t, cluster.Nodes[2].Pause())
	if !hasState("cluster_state:fail", "cluster_slots_fail:16384") {
		t.Errorf("CLUSTER INFO = %q with two members, expected a failure", client.RunCommand("CLUSTER", "INFO"))
	}
	testkit.RequireNoError(t, cluster.Nodes[2].Resume())
	testkit.WaitUntil(t, "the state is ok again", isServing)
}
