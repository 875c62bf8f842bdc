package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startFilledCluster returns a cluster with one gateway, and its 1,000 names in ascending order.
func startFilledCluster(t *testing.T) (cluster *localcluster.Cluster, names []string) {
	cluster = localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	client := connectClient(t, cluster)
	for index := range 1000 {
		names = append(names, fmt.Sprintf("driver/%03d", index))
		client.SendBytes("SET " + names[index] + " 1\n")
	}
	client.ExpectReplies(slices.Repeat([]string{resp.OK}, len(names))...)
	return cluster, names
}

// checkScan checks that the pages from cursor 0 on hold each of expected once.
func checkScan(t *testing.T, expected []string, readPage func(cursor uint64) (names []string, nextCursor uint64)) {
	t.Helper()
	var actual []string
	for cursor := uint64(0); ; {
		names, nextCursor := readPage(cursor)
		actual = append(actual, names...)
		if nextCursor == 0 {
			break
		}
		if nextCursor <= cursor {
			t.Fatalf("cursor %d follows %d, expected a higher one", nextCursor, cursor)
		}
		cursor = nextCursor
	}
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		t.Errorf("the scan returned %d names, expected each of %d once", len(actual), len(expected))
	}
}

func TestF31ScanCursorFitsInAFloat64(t *testing.T) {
	cluster, expected := startFilledCluster(t)
	client := redis.NewClient(&redis.Options{Addr: cluster.Gateways[0].Address})
	defer client.Close()
	for _, count := range []int64{1, 10, 10_000} {
		checkScan(t, expected, func(cursor uint64) ([]string, uint64) {
			names, nextCursor, err := client.Scan(t.Context(), cursor, "*", count).Result()
			if err != nil || nextCursor >= 1<<53 {
				t.Fatalf("SCAN %d returned cursor %d and error %v, expected a cursor below 2^53",
					cursor, nextCursor, err)
			}
			return names, nextCursor
		})
	}
}

// Two names rarely share 53 bits of their hashes. With a cursor of 4 bits, about 60 names share each value.
func TestF31NamesThatShareACursorAreInOnePage(t *testing.T) {
	const zeroBits = 60
	cluster, expected := startFilledCluster(t)
	scanner, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: cluster.Seeds(), Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(t, err)
	defer scanner.Close()
	checkScan(t, expected, func(cursor uint64) (names []string, nextCursor uint64) {
		request := coordinator.ScanRequest{Cursor: cursor << zeroBits, CursorZeroBits: zeroBits}
		page, err := scanner.ScanPage(t.Context(), request)
		testkit.RequireNoError(t, err)
		for _, entry := range page.Entries {
			names = append(names, string(entry.Record.Name()))
		}
		return names, page.NextCursor >> zeroBits
	})
}

func TestF32NameCountIsExactOrAnError(t *testing.T) {
	cluster, _ := startFilledCluster(t)
	client := connectClient(t, cluster)
	expectCount := func(expected int) {
		t.Helper()
		testkit.WaitUntil(t, fmt.Sprint("DBSIZE is ", expected), func() bool {
			return client.RunCommand("DBSIZE") == fmt.Sprintf(":%d\r\n", expected)
		})
		for _, section := range []string{"keyspace", "default", "all"} {
			info := client.RunCommand("INFO", section)
			if !strings.Contains(info, fmt.Sprintf("db0:keys=%d,", expected)) {
				t.Errorf("INFO %s = %q, expected %d keys", section, info, expected)
			}
		}
	}
	expectCount(1000)
	client.RunCommand("DEL", "driver/000", "driver/001", "absent")
	expectCount(998)

	added, err := cluster.AddNodes(t.Context(), localcluster.NodesPerGroup)
	testkit.RequireNoError(t, err)
	_, err = cluster.RunCommand(t.Context(), append([]string{"group", "add"}, localcluster.GetAddresses(added)...)...)
	testkit.RequireNoError(t, err)
	expectCount(998)

	gateway, err := cluster.AddGateway(t.Context(), "--timeout", "1s")
	testkit.RequireNoError(t, err)
	for _, node := range added[:3] {
		testkit.RequireNoError(t, node.Kill())
	}
	client = resptest.Dial(t, gateway.Address)
	client.SendBytes("DBSIZE\nINFO keyspace\n")
	client.ExpectReplies("-UNAVAILABLE ", "-UNAVAILABLE ")
	if info := client.RunCommand("INFO"); !strings.Contains(info, "loading:0") || strings.Contains(info, "Keyspace") {
		t.Errorf("INFO without a quorum of one group = %q, expected all sections but Keyspace", info)
	}
}
