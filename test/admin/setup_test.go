// Package admin_test runs the administrative commands against node processes.
package admin_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// operationTimeout only keeps a test from hanging. Latency is the subject of BenchmarkResize.
const operationTimeout = 20 * time.Second

type testCluster struct {
	*localcluster.Cluster
	t testing.TB
	// recordCount and valueVersion describe the last putRecords.
	recordCount, valueVersion int
}

func startCluster(t testing.TB, options localcluster.Options) *testCluster {
	return &testCluster{Cluster: localcluster.StartForTest(t, options), t: t}
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// requireExit runs a command, and checks its exit code and that its output contains expectedText.
func (c *testCluster) requireExit(expectedCode int, expectedText string, arguments ...string) {
	c.t.Helper()
	result, _ := c.RunCommand(c.t.Context(), arguments...)
	if result.ExitCode != expectedCode || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		c.t.Fatalf("quoreg %q = %+v, expected exit code %d and the text %q",
			arguments, result, expectedCode, expectedText)
	}
}

// runForJSON runs a command that must succeed, and decodes its result.
func runForJSON[Result any](c *testCluster, arguments ...string) (decoded Result) {
	c.t.Helper()
	result, err := c.RunCommand(c.t.Context(), append(arguments, "--json")...)
	c.requireSuccess(err)
	c.requireSuccess(json.Unmarshal([]byte(result.Stdout), &decoded))
	return decoded
}

func (c *testCluster) getStatus() admin.Status {
	c.t.Helper()
	return runForJSON[admin.Status](c, "status")
}

func (c *testCluster) addNodes(count int) []*localcluster.Server {
	nodes, err := c.AddNodes(c.t.Context(), count)
	c.requireSuccess(err)
	return nodes
}

func (c *testCluster) getGroups() map[string][]*localcluster.Server {
	groups, err := c.GetGroups(c.t.Context())
	c.requireSuccess(err)
	return groups
}

func (c *testCluster) killNodes(nodes ...*localcluster.Server) {
	for _, node := range nodes {
		c.requireSuccess(node.Kill())
	}
}

func joinAddresses(nodes ...*localcluster.Server) string {
	return strings.Join(localcluster.GetAddresses(nodes), ",")
}

func (c *testCluster) dialClient() *quoreg.Client {
	client, err := quoreg.Dial(c.t.Context(),
		quoreg.Config{Seeds: c.Seeds(), TLS: c.ClientTLS, Timeout: operationTimeout})
	c.requireSuccess(err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

const recordPrefix = "record/"

func (c *testCluster) formatValue(name string) string {
	return fmt.Sprintf("%s %085d", name, c.valueVersion)
}

// putRecords writes recordCount records of about 100 bytes, with values that differ from those of every earlier call.
func (c *testCluster) putRecords(recordCount int) {
	c.t.Helper()
	client, entries := c.dialClient(), make([]quoreg.Entry, recordCount)
	defer client.Close()
	c.recordCount, c.valueVersion = recordCount, c.valueVersion+1
	for index := range entries {
		name := fmt.Sprint(recordPrefix, index)
		entries[index] = quoreg.Entry{Name: name, Value: []byte(c.formatValue(name))}
	}
	for batch := range slices.Chunk(entries, register.MaxNamesPerRequest) {
		c.requireSuccess(errors.Join(client.PutMany(c.t.Context(), batch)...))
	}
}

func (c *testCluster) scanRecords(prefix string) map[string]string {
	c.t.Helper()
	client, records := c.dialClient(), make(map[string]string)
	defer client.Close()
	for entry, err := range client.Scan(c.t.Context(), prefix) {
		c.requireSuccess(err)
		records[entry.Name] = string(entry.Value)
	}
	return records
}

func (c *testCluster) checkRecords() {
	c.t.Helper()
	records := c.scanRecords(recordPrefix)
	if len(records) != c.recordCount {
		c.t.Fatalf("the cluster holds %d records, expected %d", len(records), c.recordCount)
	}
	for name, actual := range records {
		if expected := c.formatValue(name); actual != expected {
			c.t.Fatalf("value of %q = %q, expected %q", name, actual, expected)
		}
	}
}

// checkBalanced checks that groupCount active groups share the shards evenly and hold every record.
func (c *testCluster) checkBalanced(groupCount int) {
	c.t.Helper()
	status := c.getStatus()
	isUnbalanced := func(group admin.GroupReport) bool {
		surplus := group.ShardCount - status.ShardCount/groupCount
		return surplus < 0 || surplus > 1 || group.State != "active"
	}
	if len(status.Groups) != groupCount || len(status.UnfinishedMoves) > 0 ||
		slices.ContainsFunc(status.Groups, isUnbalanced) {
		c.t.Fatalf("groups = %+v and unfinished moves = %+v, expected %d balanced groups",
			status.Groups, status.UnfinishedMoves, groupCount)
	}
	c.checkRecords()
}
