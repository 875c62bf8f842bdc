package gateway

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func measureLiveBytes() int {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestF104ScanPageRetainsNoMemoryForTombstones(t *testing.T) {
	const tombstoneCount, valueCount, maxRetainedBytes = 3000, 200, 512 << 10
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	client := connectClient(t, cluster)
	runPipeline(client, tombstoneCount, "DEL %01000d", ":0\r\n")
	runPipeline(client, valueCount, "SET driver/%d 1", resp.OK)
	scanner, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: cluster.Seeds(), Timeout: testkit.Timeout,
	})
	testkit.RequireNoError(t, err)
	page, err := scanner.ScanPage(t.Context(), coordinator.ScanRequest{OmitValues: true, MinEntryCount: 10_000})
	scanner.Close()
	testkit.RequireNoError(t, err)
	if len(page.Entries) != valueCount {
		t.Fatalf("entry count = %d, expected %d", len(page.Entries), valueCount)
	}
	totalBytes := measureLiveBytes()
	runtime.KeepAlive(page.Entries)
	if retainedBytes := totalBytes - measureLiveBytes(); retainedBytes > maxRetainedBytes {
		t.Errorf("the page retained %d bytes, expected at most %d", retainedBytes, maxRetainedBytes)
	}
}

func TestF175ScansOfFailedGroupDoNotDelayOtherScans(t *testing.T) {
	const waitingCount = 40 // This is above the 16 scans that run at once.
	cluster := localcluster.StartForTest(t, localcluster.Options{
		GroupCount: 2, GatewayCount: 1, InitFlags: []string{"--hash-tags"},
		GatewayFlags: []string{"--timeout", "10m"},
	})
	client := connectClient(t, cluster)
	client.RunCommand("SET", "{healthy}", "1")
	failedNodes := findOtherGroup(t, cluster, client.RunCommand("QUOREG.LOOKUP", "{healthy}"))
	var failedName string
	for index := 0; ; index++ {
		failedName = fmt.Sprintf("{%d}", index)
		client.RunCommand("SET", failedName, "1")
		if strings.Contains(client.RunCommand("QUOREG.LOOKUP", failedName), failedNodes[0].Address) {
			break
		}
	}
	for _, node := range failedNodes[:3] {
		testkit.RequireNoError(t, node.Pause())
	}
	for range waitingCount {
		waiting := connectClient(t, cluster)
		waiting.SendBytes("PING\nSCAN 0 MATCH " + failedName + "*\n")
		waiting.ReadReply()
	}
	client.SendBytes("SCAN 0 MATCH {healthy}*\n")
	client.ExpectReplies("*2\r\n$1\r\n0\r\n*1\r\n$9\r\n{healthy}\r\n")
	for _, node := range failedNodes[:3] {
		testkit.RequireNoError(t, node.Resume())
	}
}
