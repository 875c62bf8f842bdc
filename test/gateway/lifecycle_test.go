package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestPausedGatewayDropsWriteOfClientThatFailedOver(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2, GatewayFlags: longTimeoutFlags})
	paused := cluster.Gateways[0]
	observer, abandoned := resptest.Dial(t, paused.Address), resptest.Dial(t, paused.Address)
	waitForInfoField(t, observer, "connected_clients", 2)
	testkit.RequireNoError(t, paused.Pause())
	client := resptest.Dial(t, cluster.Gateways[1].Address)
	client.SendBytes("SET a 1\n")
	client.ExpectReplies(resp.OK)
	abandoned.SendBytes("SET a 2\n")
	testkit.RequireNoError(t, abandoned.Close())
	client.SendBytes("SET a 3\n")
	client.ExpectReplies(resp.OK)

	testkit.RequireNoError(t, paused.Resume())
	waitForInfoField(t, observer, "connected_clients", 1)
	client.SendBytes("GET a\n")
	client.ExpectReplies("$1\r\n3\r\n")
}

func TestSIGTERMAnswersEveryCommandThatRan(t *testing.T) {
	const commandCount = 50_000
	gateway := startGateway(t)
	var writes, reads strings.Builder
	for index := range commandCount {
		fmt.Fprintln(&writes, "SET", index, "1")
		fmt.Fprintln(&reads, "EXISTS", index)
	}
	client := resptest.Dial(t, gateway.Address)
	client.SendBytes(writes.String())
	client.ExpectReplies(resp.OK)
	termination := make(chan error)
	go func() { termination <- gateway.Terminate() }()
	replyCount := 1
	for reply, err := client.TryReadReply(); err == nil; reply, err = client.TryReadReply() {
		if replyCount++; reply != resp.OK {
			t.Fatalf("reply %d = %q, expected OK", replyCount, reply)
		}
	}
	testkit.RequireNoError(t, <-termination)
	t.Logf("%d of %d commands were answered", replyCount, commandCount)

	testkit.RequireNoError(t, gateway.Start())
	testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
	client = resptest.Dial(t, gateway.Address)
	client.SendBytes(reads.String())
	for index := range commandCount {
		if index < replyCount {
			client.ExpectReplies(":1\r\n")
		} else {
			client.ExpectReplies(":0\r\n")
		}
	}
}

func TestGatewayStartsBeforeItsCluster(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	gateway := cluster.Gateways[0]
	testkit.RequireNoError(t, cluster.Terminate())
	testkit.RequireNoError(t, gateway.Restart(t.Context()))
	client := resptest.Dial(t, gateway.Address)
	client.SendBytes("SET a 1\nSCAN 0\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	if _, err := gateway.FetchHTTP(t.Context(), "/readyz"); err == nil {
		t.Error("/readyz succeeded without a cluster, expected an error")
	}
	for _, node := range cluster.Nodes {
		testkit.RequireNoError(t, node.Start())
	}
	testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
	client.SendBytes("GET a\nSET a 1\n")
	client.ExpectReplies("$-1\r\n", resp.OK)
}
