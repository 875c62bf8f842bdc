package gateway

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestF104SkippedCommandRetainsNoMemoryOutsideBudget(t *testing.T) {
	const connectionCount, limitBytes = 32, 128 << 10
	for _, previous := range []string{
		resptest.EncodeCommand("SET", "a", largeValue, "NX"), "SET" + strings.Repeat(" a", 10_000) + "\n",
	} {
		server := startServer(t, Config{})
		baselineBytes := measureLiveBytes()
		for range connectionCount {
			client := connectClient(t, server)
			client.SendBytes(previous + "*2\r\n$4\r\nECHO\r\n$2000000\r\n")
			client.ExpectReplies("-ERR ", "-ERR request too large")
		}
		actual := (measureLiveBytes() - baselineBytes - server.budgets.input.usedBytes.Load()) / connectionCount
		if actual > limitBytes {
			t.Errorf("bytes per connection outside the budget = %d, expected at most %d", actual, limitBytes)
		}
	}
}

func TestF104LargeBlockingReplyNeedsMemory(t *testing.T) {
	server := startServer(t, Config{Timeout: 200 * time.Millisecond})
	var client *resptest.Client
	for range smallRequestBytes / maxClientAttributeBytes {
		client = connectClient(t, server)
		client.SendBytes("CLIENT SETNAME " + largeValue[:maxClientAttributeBytes] + "\n")
		client.ExpectReplies(resp.OK)
	}
	release := occupyBudget(t, &server.budgets.commands, priorityNormal)
	client.SendBytes("CLIENT LIST\nDBSIZE\n")
	client.ExpectReplies("-OVERLOADED ", ":0\r\n")
	release()
	client.SendBytes("CLIENT LIST\n")
	client.ExpectReplies("$")
	waitUntilMemoryIsReleased(t, server)
}

// blockedScanBackend keeps its first maxConcurrentScanCount scans in progress until resume is closed.
type blockedScanBackend struct {
	*memoryBackend
	scanCount atomic.Int64
	resume    chan struct{}
}

func (b *blockedScanBackend) ScanPage(
	_ context.Context, request coordinator.ScanRequest,
) (coordinator.ScanPage, error) {
	if !request.IsProbe && b.scanCount.Add(1) <= maxConcurrentScanCount {
		<-b.resume
	}
	return coordinator.ScanPage{}, nil
}

const maxConcurrentScanCount = 16

func TestF104ConcurrentScansAreBounded(t *testing.T) {
	backend := &blockedScanBackend{memoryBackend: newMemoryBackend(), resume: make(chan struct{})}
	server := startServer(t, Config{Backend: backend, Timeout: 500 * time.Millisecond})
	for range maxConcurrentScanCount {
		connectClient(t, server).SendBytes("SCAN 0\n")
	}
	waitUntil(t, "the scans have started", func() bool { return backend.scanCount.Load() == maxConcurrentScanCount })
	if actual := connectClient(t, server).RunCommand("SCAN", "0"); !strings.HasPrefix(actual, "-OVERLOADED ") {
		t.Errorf("SCAN during %d others = %q, expected OVERLOADED", maxConcurrentScanCount, actual)
	}
	operator := connectClient(t, server)
	operator.SendBytes("CLIENT LIST\nSLOWLOG LEN\n")
	operator.ExpectReplies("$", ":0\r\n")
	for _, connection := range server.listConnections() {
		connection.abort()
	}
	waitUntilDisconnected(t, server)
	close(backend.resume)
	waitUntilMemoryIsReleased(t, server)
}

func TestF104ExpensivePatternsAreRefused(t *testing.T) {
	backend := newMemoryBackend()
	for index := range 2000 {
		backend.values[fmt.Sprintf("%01000d", index)] = ""
	}
	client := connectClient(t, startServer(t, Config{Backend: backend, Timeout: 400 * time.Millisecond}))
	for expected, arguments := range map[string][]string{
		"-ERR CONFIG GET patterns have": {"CONFIG", "GET", "*[" + largeValue[:100_000]},
		"-OVERLOADED ":                  {"SCAN", "0", "MATCH", "*[" + largeValue[:2000]},
	} {
		if actual := client.RunCommand(arguments...); !strings.HasPrefix(actual, expected) {
			t.Errorf("%s = %q, expected prefix %q", arguments[0], actual, expected)
		}
	}
}
