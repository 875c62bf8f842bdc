// Package gateway tests gateway processes in front of a real cluster.
package gateway

import (
	"crypto/tls"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// longTimeoutFlags keeps a busy test machine from failing commands in the tests that expect every one to succeed.
var longTimeoutFlags = []string{"--timeout", "30s"}

func startGateway(t *testing.T) *localcluster.Server {
	t.Helper()
	return localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags}).Gateways[0]
}

// connectClient connects to the first gateway of cluster, with TLS if the cluster uses it.
func connectClient(t *testing.T, cluster *localcluster.Cluster) *resptest.Client {
	t.Helper()
	return connectToGateway(t, cluster, cluster.Gateways[0])
}

func connectToGateway(t *testing.T, cluster *localcluster.Cluster, gateway *localcluster.Server) *resptest.Client {
	t.Helper()
	if cluster.GatewayTLS == nil {
		return resptest.Dial(t, gateway.Address)
	}
	conn, err := tls.Dial("tcp", gateway.Address, cluster.GatewayTLS)
	testkit.RequireNoError(t, err)
	return resptest.NewClient(t, conn)
}

// findNumber returns the number after name in the output of INFO or /metrics.
func findNumber(t *testing.T, text, name string) int {
	t.Helper()
	match := regexp.MustCompile(`(?m)^` + name + `[: ](\S+)`).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("no field %q in %q", name, text)
	}
	number, err := strconv.ParseFloat(match[1], 64)
	testkit.RequireNoError(t, err)
	return int(number)
}

func waitForInfoField(t *testing.T, client *resptest.Client, field string, expected int) {
	t.Helper()
	var actual int
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if actual = findNumber(t, client.RunCommand("INFO"), field); actual == expected {
			return
		}
	}
	t.Fatalf("INFO %s = %d, expected %d", field, actual, expected)
}
