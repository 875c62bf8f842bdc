package gateway

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF112ClientsLeaveDescriptorsForNodes(t *testing.T) {
	const descriptorLimit = 128
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
	testkit.RequireNoError(t, unix.Prlimit(cluster.Gateways[0].PID(), unix.RLIMIT_NOFILE, &limit, nil))
	client := connectClient(t, cluster)
	for range 2 * descriptorLimit {
		connectClient(t, cluster)
	}
	refused := connectClient(t, cluster)
	testkit.RequireNoError(t, refused.SetDeadline(time.Now().Add(20*time.Second)))
	refused.ExpectReplies("-OVERLOADED the gateway is at its limit of 64 connections, which follows from")
	for _, node := range cluster.Nodes[:3] {
		testkit.RequireNoError(t, node.Restart(t.Context()))
	}
	client.SendBytes("GET a\n")
	client.ExpectReplies("$-1\r\n")
}
