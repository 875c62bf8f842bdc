//go:build clients

package clients

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startHAProxy runs the shipped configuration with other "bind" and "server" lines, and returns its address.
func startHAProxy(t *testing.T, gateways ...*localcluster.Server) string {
	shipped, err := os.ReadFile("../../deploy/haproxy/haproxy.cfg")
	testkit.RequireNoError(t, err)
	address := reserveAddress(t)
	config := fmt.Appendln(regexp.MustCompile(`(?m)^\s*(bind|server) .*`).ReplaceAll(shipped, nil), "bind", address)
	for _, gateway := range gateways {
		_, httpPort, err := net.SplitHostPort(gateway.HTTPAddress)
		testkit.RequireNoError(t, err)
		config = fmt.Appendln(config, "server", gateway.Address, gateway.Address, "port", httpPort)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	testkit.RequireNoError(t, os.WriteFile(path, config, 0o600))
	startListener(t, address, "/usr/sbin/haproxy", "-db", "-f", path)
	return address
}

// connectThroughProxy returns a connection that the proxy has forwarded to gateway.
func connectThroughProxy(t *testing.T, proxyAddress string, gateway *localcluster.Server) (client *resptest.Client) {
	t.Helper()
	testkit.WaitUntil(t, "HAProxy uses "+gateway.Address, func() bool {
		client = resptest.Dial(t, proxyAddress)
		return isConnectedTo(client, gateway)
	})
	return client
}

func isConnectedTo(client *resptest.Client, gateway *localcluster.Server) bool {
	return strings.Contains(client.RunCommand("INFO", "server"), fmt.Sprintf("process_id:%d\r", gateway.PID()))
}

// writeAndReadBack stores ascending positions in name until isDone, and fails on the first error or wrong answer.
func writeAndReadBack(client *redis.Client, name string, isDone *atomic.Bool, commandCount *atomic.Int64) error {
	ctx := context.Background()
	for position := 1; !isDone.Load(); position++ {
		if err := client.Do(ctx, setAtCommand, name, time.Now().UnixMicro(), position).Err(); err != nil {
			return fmt.Errorf("write position %d to %s: %w", position, name, err)
		}
		if actual, err := client.Get(ctx, name).Int(); actual != position {
			return fmt.Errorf("GET %s = %d, %v, expected %d", name, actual, err, position)
		}
		commandCount.Add(2)
	}
	return nil
}

func TestHAProxyRollingRestartFailsNoCommand(t *testing.T) {
	const workerCount = 48
	gateways := localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 3, GatewayFlags: []string{"--shutdown-delay", "1s"},
	}).Gateways
	address := startHAProxy(t, gateways...)
	var workers errgroup.Group
	var isDone atomic.Bool
	var commandCount atomic.Int64
	for index := range workerCount {
		client := redis.NewClient(&redis.Options{Addr: address})
		defer client.Close()
		workers.Go(func() error {
			return writeAndReadBack(client, fmt.Sprint("driver/", index), &isDone, &commandCount)
		})
	}
	stopFunctions := make(map[string]func() reportCounts)
	for _, library := range []string{"redis-py", "ioredis"} {
		stopFunctions[library] = startDriver(t, library, setAtCommand, address)
		observer := resptest.Dial(t, address)
		testkit.WaitUntil(t, library+" reports", func() bool {
			return observer.RunCommand("EXISTS", library) == ":1\r\n"
		})
	}
	for _, gateway := range gateways {
		testkit.RequireNoError(t, gateway.Terminate())
		testkit.RequireNoError(t, gateway.Start())
		connectThroughProxy(t, address, gateway)
	}
	isDone.Store(true)
	testkit.RequireNoError(t, workers.Wait())
	for library, stop := range stopFunctions {
		if counts := stop(); counts.Failed != 0 {
			t.Errorf("%s: %d reports failed, expected 0", library, counts.Failed)
		}
	}
	t.Logf("%d commands of go-redis succeeded", commandCount.Load())
}

func TestHAProxyStopsUsingAFailedGateway(t *testing.T) {
	// The second gateway has its own cluster, so that pausing those nodes isolates no other gateway.
	healthy := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0]
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	address := startHAProxy(t, healthy, cluster.Gateways[0])
	pausedServers := map[string][]*localcluster.Server{"paused": cluster.Gateways, "isolated": cluster.Nodes}
	for state, servers := range pausedServers {
		client := connectThroughProxy(t, address, cluster.Gateways[0])
		for _, server := range servers {
			testkit.RequireNoError(t, server.Pause())
		}
		faultTime := time.Now()
		client.SendBytes("GET a\n")
		// An isolated gateway that stayed in use would reply with an error after its timeout of 2 s.
		if reply, err := client.TryReadReply(); err == nil || os.IsTimeout(err) {
			t.Errorf("%s gateway: reply=%q error=%v, expected a closed connection", state, reply, err)
		}
		t.Logf("the %s gateway was out of use after %v", state, time.Since(faultTime).Round(time.Millisecond))
		for range 10 {
			if !isConnectedTo(resptest.Dial(t, address), healthy) {
				t.Fatalf("a new connection reached the %s gateway, expected the healthy one", state)
			}
		}
		for _, server := range servers {
			testkit.RequireNoError(t, server.Resume())
		}
	}
}
