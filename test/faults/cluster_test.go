// Package faults checks the guarantees P1 to P7 on real node processes, under load and with injected faults.
//
// No test asserts a latency. A fault lasts until every caller has completed operations during it, so an operation that
// needs a faulty member fails the test after progressTimeout.
package faults

import (
	"context"
	"encoding/json"
	"flag"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	// progressTimeout ends a test that would otherwise never end.
	progressTimeout = time.Minute
	// shortTimeout is the deadline of an operation that is expected to fail.
	shortTimeout = 200 * time.Millisecond
)

// Indexes of the nodes of a cluster with one group.
const (
	memberA = iota
	memberB
	memberC
	memberD
	memberE
)

var allMembers = []int{memberA, memberB, memberC, memberD, memberE}

// TestMain raises the default of -parallel, because the tests mostly wait for the timers of the nodes.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

// testCluster is a cluster whose methods take node indexes and fail the test on any error.
type testCluster struct {
	*localcluster.Cluster
	t *testing.T
	// network is nil unless the nodes advertise proxies.
	network *proxyNetwork
	// separatedIndexes lists the nodes behind the current partition.
	separatedIndexes []int
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	return &testCluster{Cluster: localcluster.StartForTest(t, options), t: t}
}

// startProxiedCluster starts one group in which all traffic to a node passes through its proxy.
func startProxiedCluster(t *testing.T) *testCluster {
	network := newProxyNetwork(t)
	c := startCluster(t, localcluster.Options{SkipInit: true, ConfigureNode: func(_ int, node *localcluster.Server) {
		node.Arguments = append(node.Arguments, "--advertise", network.addProxy(node))
	}})
	c.network = network
	c.runCommand(append([]string{"init"}, c.getAddresses()...)...)
	c.waitUntilServing(allMembers...)
	for memberIndex, report := range runJSONCommand[admin.Status](c, "status").Nodes[:len(allMembers)] {
		network.nodeIndexes[memberIndex].Store(int64(slices.Index(c.getAddresses(), report.Address)))
	}
	return c
}

// getAddresses returns the advertised address of each node.
func (c *testCluster) getAddresses() []string {
	if c.network != nil {
		return c.network.getAddresses()
	}
	return c.Seeds()
}

func (c *testCluster) dialClient() *quoreg.Client {
	c.t.Helper()
	client, err := c.dialSeeds(c.getAddresses()...)
	testkit.RequireNoError(c.t, err)
	return client
}

// dialSeeds returns a client whose operations wait for a quorum instead of failing.
func (c *testCluster) dialSeeds(seeds ...string) (*quoreg.Client, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), progressTimeout)
	defer cancel()
	client, err := quoreg.Dial(ctx, quoreg.Config{Seeds: seeds, TLS: c.ClientTLS, Timeout: progressTimeout})
	if err == nil {
		c.t.Cleanup(func() { client.Close() })
	}
	return client, err
}

func (c *testCluster) applyToNodes(indexes []int, apply func(*localcluster.Server) error) {
	c.t.Helper()
	for _, index := range indexes {
		testkit.RequireNoError(c.t, apply(c.Nodes[index]))
	}
}

func (c *testCluster) pauseNodes(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, (*localcluster.Server).Pause)
}

func (c *testCluster) resumeNodes(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, (*localcluster.Server).Resume)
}

func (c *testCluster) killNodes(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, (*localcluster.Server).Kill)
}

func (c *testCluster) terminateNodes(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, (*localcluster.Server).Terminate)
}

// startNodes returns when each node accepts connections. It may still be recovering.
func (c *testCluster) startNodes(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, (*localcluster.Server).Start)
	c.applyToNodes(indexes, func(node *localcluster.Server) error { return node.WaitUntilLive(c.t.Context()) })
}

func (c *testCluster) waitUntilServing(indexes ...int) {
	c.t.Helper()
	c.applyToNodes(indexes, func(node *localcluster.Server) error { return node.WaitUntilReady(c.t.Context()) })
}

// recoverNodes starts stopped nodes and waits until they serve.
func (c *testCluster) recoverNodes(indexes ...int) {
	c.t.Helper()
	c.startNodes(indexes...)
	c.waitUntilServing(indexes...)
}

func (c *testCluster) runCommand(arguments ...string) (stdout string) {
	c.t.Helper()
	result, err := c.RunCommand(c.t.Context(), arguments...)
	testkit.RequireNoError(c.t, err)
	return result.Stdout
}

func runJSONCommand[Result any](c *testCluster, arguments ...string) (result Result) {
	c.t.Helper()
	stdout := c.runCommand(append(arguments, "--json", "--timeout", progressTimeout.String())...)
	testkit.RequireNoError(c.t, json.Unmarshal([]byte(stdout), &result))
	return result
}

// getReport returns the entry of a node in "quoreg status". No node may be paused or partitioned.
func (c *testCluster) getReport(index int) admin.NodeReport {
	c.t.Helper()
	reports, address := runJSONCommand[admin.Status](c, "status").Nodes, c.getAddresses()[index]
	reportIndex := slices.IndexFunc(reports, func(report admin.NodeReport) bool { return report.Address == address })
	if reportIndex < 0 {
		c.t.Fatalf("status = %+v, expected an entry for %s", reports, address)
	}
	return reports[reportIndex]
}

// getMetric returns the value of a Prometheus series, which includes its labels.
func (c *testCluster) getMetric(index int, series string) float64 {
	c.t.Helper()
	text, err := c.Nodes[index].FetchHTTP(c.t.Context(), "/metrics")
	testkit.RequireNoError(c.t, err)
	_, remainder, _ := strings.Cut(text, "\n"+series+" ")
	number, _, _ := strings.Cut(remainder, "\n")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		c.t.Fatalf("series %s of node %d: %v", series, index, err)
	}
	return value
}

func (c *testCluster) hasState(index int, state wire.State) bool {
	c.t.Helper()
	return c.getMetric(index, `quoreg_node_state{state="`+string(state)+`"}`) == 1
}
