package gateway

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func waitForLogText(t *testing.T, server *localcluster.Server, text string) {
	t.Helper()
	testkit.WaitUntil(t, "the log has "+text, func() bool { return strings.Contains(server.ReadLogTail(), text) })
}

// waitUntilUnready waits until both /readyz and the log give reason.
func waitUntilUnready(t *testing.T, gateway *localcluster.Server, reason string) {
	t.Helper()
	testkit.WaitUntil(t, "/readyz fails with "+reason, func() bool {
		body, err := gateway.FetchHTTP(t.Context(), "/readyz")
		return err != nil && strings.Contains(body, reason)
	})
	waitForLogText(t, gateway, reason)
}

func TestF39GatewayIsUnreadyOnlyWithoutAnyQuorum(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GroupCount: 2, GatewayCount: 1})
	gateway := cluster.Gateways[0]
	groups, err := cluster.GetGroups(t.Context())
	testkit.RequireNoError(t, err)
	applyToNodes := func(nodes []*localcluster.Server, action func(*localcluster.Server) error) {
		for _, node := range nodes {
			testkit.RequireNoError(t, action(node))
		}
	}
	applyToNodes(cluster.Nodes, (*localcluster.Server).Pause)
	for _, members := range groups {
		waitUntilUnready(t, gateway, "no group has a reachable quorum")
		applyToNodes(members[:3], (*localcluster.Server).Resume)
		testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
		applyToNodes(members[:1], (*localcluster.Server).Pause)
	}
}

func TestF39GatewayIsUnreadyAfterItsClusterIsErased(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	for _, node := range cluster.Nodes {
		testkit.RequireNoError(t, node.Kill())
		testkit.RequireNoError(t, node.Wipe())
	}
	for _, node := range cluster.Nodes {
		testkit.RequireNoError(t, node.Restart(t.Context()))
	}
	_, err := cluster.RunCommand(t.Context(), append([]string{"init"}, cluster.Seeds()...)...)
	testkit.RequireNoError(t, err)
	waitUntilUnready(t, cluster.Gateways[0], "restart the gateway")
}

func TestF39GatewayServesWhileUnreadyAfterSIGTERM(t *testing.T) {
	options := localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--shutdown-delay", "5s"}}
	gateway := localcluster.StartForTest(t, options).Gateways[0]
	termination := make(chan error, 1)
	go func() { termination <- gateway.Terminate() }()
	waitUntilUnready(t, gateway, "shutting down")
	client := resptest.Dial(t, gateway.Address)
	client.SendBytes("SET a 1\n")
	client.ExpectReplies(resp.OK)
	client.ExpectEOF()
	testkit.RequireNoError(t, client.Close())
	testkit.RequireNoError(t, <-termination)
}

// A proxy that has not yet noticed a restart forwards connections as soon as the port is open.
func TestRestartedGatewayServesItsFirstConnection(t *testing.T) {
	gateway := startGateway(t)
	for range 10 {
		testkit.RequireNoError(t, gateway.Kill())
		testkit.RequireNoError(t, gateway.Start())
		var conn net.Conn
		testkit.PollUntil(t, 100*time.Microsecond, "the gateway listens", func() bool {
			conn, _ = net.Dial("tcp", gateway.Address)
			return conn != nil
		})
		client := resptest.NewClient(t, conn)
		client.SendBytes("GET a\n")
		client.ExpectReplies("$-1\r\n")
	}
}
