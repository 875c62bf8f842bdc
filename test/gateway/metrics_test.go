package gateway

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF203ErrorMetricCountsWritesThatAPauseDelayed(t *testing.T) {
	gateway := startGateway(t)
	client := resptest.Dial(t, gateway.Address)
	client.RunCommand("PING")
	pauseGateway(t, gateway, func() { client.SendBytes("SET a 1\nDEL b c\n") })
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	text, err := gateway.FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	if actual := findNumber(t, text, "quoreg_coordinator_errors_total"); actual != 3 {
		t.Errorf("quoreg_coordinator_errors_total = %d, expected 3", actual)
	}
}

func TestMetricsOfARemovedGroupEnd(t *testing.T) {
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GroupCount: 2, GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	groups, err := cluster.GetGroups(t.Context())
	testkit.RequireNoError(t, err)
	groupIDs, client := slices.Sorted(maps.Keys(groups)), connectClient(t, cluster)
	const nameCount = 50
	readAndFetchMetrics := func() string {
		for index := range nameCount {
			client.RunCommand("GET", strconv.Itoa(index))
		}
		text, err := cluster.Gateways[0].FetchHTTP(t.Context(), "/metrics")
		testkit.RequireNoError(t, err)
		return text
	}
	if !strings.Contains(readAndFetchMetrics(), groupIDs[0]) {
		t.Fatalf("no metric names group %s before its removal", groupIDs[0])
	}
	_, err = cluster.RunCommand(t.Context(), "group", "remove", groupIDs[0])
	testkit.RequireNoError(t, err)
	text := readAndFetchMetrics()
	if strings.Contains(text, groupIDs[0]) || !strings.Contains(text, groupIDs[1]) {
		t.Errorf("expected metrics of group %s, and none of the removed group %s", groupIDs[1], groupIDs[0])
	}
	if actual := findNumber(t, text, "quoreg_coordinator_read_duration_seconds_count"); actual != 2*nameCount {
		t.Errorf("the histogram of all groups has %d reads, expected %d", actual, 2*nameCount)
	}
}

func TestMetricsSeparateUsersAndTheQueryFromTheStore(t *testing.T) {
	cluster, _ := startWithFile(t, false, "--users-file", "user \"é\\ on >p ~a +@all\nuser other on >p ~* +@all\n")
	client := connectClient(t, cluster)
	client.RunCommand("AUTH", `"é\`, "p")
	client.RunCommand("GET", "b")
	client.RunCommand("AUTH", "other", "p")
	client.RunCommand("QUOREG.SETAT", "a", strconv.FormatInt(time.Now().UnixMicro(), 10), "1")
	client.RunCommand("MGET", "a", "b")
	text, err := cluster.Gateways[0].FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	for series, expected := range map[string]int{
		`user_operations_total{operation="read",user="other"}`:          2,
		`user_operations_total{operation="write",user="other"}`:         1,
		`user_bytes_total{direction="sent",user="other"}`:               len("+OK\r\n:1\r\n*2\r\n$1\r\n1\r\n$-1\r\n"),
		`user_refusals_total{reason="permission",user="other"}`:         0,
		`user_refusals_total{reason="permission",user="\"\\\"é\\\\\""}`: 1,
		`stage_duration_seconds_count{operation="write",stage="query"}`: 1,
		`stage_duration_seconds_count{operation="write",stage="store"}`: 1,
	} {
		if actual := findNumber(t, text, regexp.QuoteMeta("quoreg_gateway_"+series)); actual != expected {
			t.Errorf("%s = %d, expected %d", series, actual, expected)
		}
	}
}
