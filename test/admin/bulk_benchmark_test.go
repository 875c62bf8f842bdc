package admin_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// BenchmarkScan runs the scan of the scan and backup commands in this process, so that it can be profiled.
func BenchmarkScan(b *testing.B) {
	const recordCount = 500_000
	c := startCluster(b, localcluster.Options{})
	c.putRecords(recordCount)
	cluster, err := coordinator.Connect(b.Context(),
		coordinator.Config{Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: c.Seeds()})
	c.requireSuccess(err)
	defer cluster.Close()
	b.ReportAllocs()
	for b.Loop() {
		actual, err := bulk.NewClusterSource(cluster, "").CountRecords(b.Context(), bulk.IgnoreProgress)
		if err != nil || actual != recordCount {
			b.Fatalf("CountRecords = %d, %v, expected %d", actual, err, recordCount)
		}
	}
}
