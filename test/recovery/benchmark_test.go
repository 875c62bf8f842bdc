// Package recovery_test tests recovery on real connections, and measures the recovery of real processes.
package recovery_test

import (
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// BenchmarkThirdMemberRestart measures the outage of a group with 200,000 records whose third member restarts 8 s after
// two others have failed.
func BenchmarkThirdMemberRestart(b *testing.B) {
	for _, fault := range []struct {
		name   string
		inject func(*localcluster.Server) error
	}{{"killed", (*localcluster.Server).Kill}, {"paused", (*localcluster.Server).Pause}} {
		b.Run(fault.name, func(b *testing.B) {
			cluster := localcluster.StartForTest(b, localcluster.Options{})
			time.Sleep(2 * time.Second) // Every pair of members exchanges a heartbeat.
			for _, failed := range cluster.Nodes[:2] {
				testkit.RequireNoError(b, fault.inject(failed))
			}
			// The load may miss its latency limit, which is exit code 1.
			result, err := cluster.RunCommand(b.Context(), "bench", "--records=200000", "--rate=20000", "--duration=8s")
			if result.ExitCode != 1 {
				testkit.RequireNoError(b, err)
			}
			for b.Loop() {
				testkit.RequireNoError(b, cluster.Nodes[2].Restart(b.Context()))
				testkit.RequireNoError(b, cluster.Nodes[2].WaitUntilReady(b.Context()))
			}
			metrics, err := cluster.Nodes[2].FetchHTTP(b.Context(), "/metrics")
			if !strings.Contains(metrics, "quoreg_node_records 200000\n") {
				b.Errorf("the restarted member does not report 200000 records; error: %v", err)
			}
		})
	}
}
