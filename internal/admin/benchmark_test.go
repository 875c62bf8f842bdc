package admin

import (
	"flag"
	"net"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

var nodeCountFlag = flag.Int("node-count", 1000, "nodes of BenchmarkLargeCluster")

// BenchmarkLargeCluster measures Init and GetStatus with nodes that run in this process, on memory disks.
func BenchmarkLargeCluster(b *testing.B) {
	nodeCount, pausedCount := *nodeCountFlag, *nodeCountFlag*2/5
	measure := func(unit string, procedure func()) {
		startTime := time.Now()
		procedure()
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	for b.Loop() {
		c := &testCluster{t: b, nodes: make(map[string]*testNode)}
		addresses := c.addNodes(nodeCount)
		c.seeds = addresses[pausedCount-2 : pausedCount+3]
		checkServingCount := func(expected int) {
			status, err := c.newClientWithTimeout(time.Second).GetStatus(b.Context())
			c.requireSuccess(err)
			states := make(map[wire.State]int)
			for _, report := range status.Nodes {
				states[report.State]++
			}
			if states[wire.StateServing] != expected {
				b.Fatalf("states = %v, expected %d serving nodes", states, expected)
			}
		}
		measure("init-s", func() {
			c.requireSuccess(getError(c.newClient().Init(b.Context(), InitOptions{Addresses: addresses})))
		})
		measure("status-s", func() { checkServingCount(nodeCount) })
		silent, err := net.Listen("tcp", "127.0.0.1:0") // Like a paused node, it never accepts its connections.
		c.requireSuccess(err)
		for _, address := range addresses[:pausedCount] {
			c.network.SetListenAddress(address, silent.Addr().String())
		}
		measure("paused-status-s", func() { checkServingCount(nodeCount - pausedCount) })
		silent.Close()
		c.stopNodes(addresses...)
	}
}
