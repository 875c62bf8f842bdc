package gateway

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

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
