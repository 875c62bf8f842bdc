package cli_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// scrapeMetrics returns the value of each series, and under each metric name the sum of its series.
func scrapeMetrics(t *testing.T, server *localcluster.Server) map[string]float64 {
	t.Helper()
	body, err := server.FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	samples := map[string]float64{}
	for line := range strings.Lines(body) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		separatorIndex := strings.LastIndexByte(line, ' ')
		value, err := strconv.ParseFloat(strings.TrimSpace(line[separatorIndex:]), 64)
		testkit.RequireNoError(t, err)
		samples[line[:separatorIndex]] = value
		if name, _, hasLabels := strings.Cut(line, "{"); hasLabels {
			samples[name] += value
		}
	}
	return samples
}

func findMetricNames(t *testing.T, path string) []string {
	content, err := os.ReadFile("../../" + path)
	testkit.RequireNoError(t, err)
	return regexp.MustCompile(`\bquoreg_[a-z0-9_]+`).FindAllString(string(content), -1)
}

func TestMetricsFollowTheClusterAndMatchTheirUsers(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t,
		localcluster.Options{TLS: true, GatewayCount: 1, GatewayFlags: []string{"--pprof", "--timeout=1m"}})
	node, gateway := cluster.Nodes[0], cluster.Gateways[0]
	testkit.RequireNoError(t, cluster.Nodes[3].Kill())
	testkit.RequireNoError(t, cluster.Nodes[4].Kill())
	connection, err := tls.Dial("tcp", gateway.Address, cluster.GatewayTLS)
	testkit.RequireNoError(t, err)
	defer connection.Close()
	// The gateway would combine pipelined commands on one name, so each command waits for its reply.
	for _, exchange := range []struct{ command, expected string }{
		{"SET private/1 private", "+OK\r\n"},
		{"SET private/2 private", "+OK\r\n"},
		{"GET private/1", "$7\r\nprivate\r\n"},
		{"DEL private/2", ":1\r\n"},
	} {
		fmt.Fprint(connection, exchange.command, "\r\n")
		reply := make([]byte, len(exchange.expected))
		if _, err := io.ReadFull(connection, reply); string(reply) != exchange.expected {
			t.Fatalf("%s = %q, %v, expected %q", exchange.command, reply, err, exchange.expected)
		}
	}

	testkit.WaitUntil(t, "the group tolerates no failure", func() bool {
		return scrapeMetrics(t, node)["quoreg_group_tolerated_failures"] == 0
	})
	samples := scrapeMetrics(t, node)
	maps.Copy(samples, scrapeMetrics(t, gateway))
	for series, expected := range map[string]float64{
		`quoreg_node_state{state="serving"}`:              1,
		"quoreg_node_records":                             1,
		"quoreg_node_tombstones":                          1,
		"quoreg_gateway_commands_total":                   4,
		"quoreg_coordinator_reads_total":                  1,
		"quoreg_coordinator_write_duration_seconds_count": 3,
	} {
		if samples[series] != expected {
			t.Errorf("%s = %v, expected %v", series, samples[series], expected)
		}
	}
	expiry := time.Unix(int64(samples["quoreg_tls_certificate_expiry_timestamp_seconds"]), 0)
	if expected := connection.ConnectionState().PeerCertificates[0].NotAfter; !expiry.Equal(expected) {
		t.Errorf("certificate expiry = %v, expected %v", expiry, expected)
	}

	maps.Copy(samples, scrapeMetrics(t, startStorageHost(newShell(t), "host", "zone", 1).monitor))
	documented := findMetricNames(t, "docs/internals/metrics.md")
	for _, name := range slices.Concat(documented, findMetricNames(t, "docs/monitoring.md"),
		findMetricNames(t, "deploy/prometheus/alerts.yml"), findMetricNames(t, "deploy/grafana/dashboard.json")) {
		if _, exists := samples[name]; !exists && samples[name+"_count"] == 0 {
			t.Errorf("the manual, the alerts or the dashboard refer to %s, which no process exports", name)
		}
	}
	for series := range samples {
		isDocumented := slices.ContainsFunc(documented, func(name string) bool {
			return strings.HasPrefix(series, name)
		})
		if strings.Contains(series, "private") || strings.HasPrefix(series, "quoreg_") && !isDocumented {
			t.Errorf("series %s exposes data or is missing from docs/internals/metrics.md", series)
		}
	}

	_, err = gateway.FetchHTTP(t.Context(), "/debug/pprof/heap")
	testkit.RequireNoError(t, err)
	if _, err := node.FetchHTTP(t.Context(), "/debug/pprof/heap"); err == nil {
		t.Error("a node without --pprof served a profile")
	}
	spares, err := cluster.AddNodes(t.Context(), 1)
	testkit.RequireNoError(t, err)
	if body, err := spares[0].FetchHTTP(t.Context(), "/readyz"); err == nil || body != "node is uninitialized\n" {
		t.Errorf("/readyz of an empty node = %q, %v, expected an error that names the state", body, err)
	}
}
