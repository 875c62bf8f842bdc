package admin_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Three regions have 44%, 31% and 25% of the bytes and of the load, so three groups need one each.
func TestGroupAddSeparatesRegionsByWeightUnderLoad(t *testing.T) {
	for _, weight := range []string{"bytes", "load"} {
		t.Run(weight, func(t *testing.T) {
			cluster := localcluster.StartForTest(t,
				localcluster.Options{InitFlags: []string{"--hash-tags", "--shard-count=32"}})
			const bench = "bench --regions=3 --records=3000 --rate=8000 --mode=batch --warmup=0s --duration=2s " +
				"--timeout=30s --max-backlog=30s --max-p99=1m"
			_, err := cluster.RunCommand(t.Context(), strings.Fields(bench)...)
			testkit.RequireNoError(t, err)
			added, err := cluster.AddNodes(t.Context(), 10)
			testkit.RequireNoError(t, err)
			benchErrors := make(chan error, 1)
			go func() {
				_, err := cluster.RunCommand(t.Context(), strings.Fields(bench)...)
				benchErrors <- err
			}()
			_, err = cluster.RunCommand(t.Context(),
				append([]string{"group", "add", "--by", weight}, localcluster.GetAddresses(added)...)...)
			testkit.RequireNoError(t, err)
			testkit.RequireNoError(t, <-benchErrors)
			testkit.WaitUntil(t, "one region at each of 15 nodes", func() bool {
				var status admin.Status
				output, _ := cluster.RunCommand(t.Context(), "status", "--json")
				testkit.RequireNoError(t, json.Unmarshal([]byte(output.Stdout), &status))
				balancedCount := 0
				for _, node := range status.Nodes {
					if node.RecordCount > 700 && node.RecordCount < 1400 {
						balancedCount++
					}
				}
				return balancedCount == 15
			})
		})
	}
}
