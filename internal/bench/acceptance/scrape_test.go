package acceptance

import (
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

func TestScrapeCountsOnlyTheIncreaseAndInterpolatesBuckets(t *testing.T) {
	formatMetrics := func(syncCount, fastCount, slowCount int) string {
		return fmt.Sprintf(`quoreg_node_commits_total %[1]d
quoreg_relay_commits_total %[1]d
quoreg_gateway_stage_duration_seconds_bucket{operation="read",stage="query",le="0.001"} %[2]d
quoreg_gateway_stage_duration_seconds_bucket{operation="read",stage="query",le="0.009"} %[3]d
quoreg_gateway_stage_duration_seconds_bucket{operation="read",stage="query",le="+Inf"} %[3]d
quoreg_node_store_duration_seconds_bucket{le="0.5"} 0
quoreg_node_store_duration_seconds_bucket{le="+Inf"} %[1]d
`, syncCount, fastCount, fastCount+slowCount)
	}
	counters := counterSet[string]{}
	var sums metricSums
	for _, metrics := range []string{formatMetrics(5, 1000, 0), formatMetrics(12, 1000, 100)} {
		sums = metricSums{bucketCounts: map[string]float64{}}
		sums.addMetrics(metrics, counters)
	}
	var stages report.Stages
	for index := range 3 {
		stages.AddPart(sums.buildStages(), index, 3)
	}
	query, commit := stages.GetSeries("query", false), stages.GetSeries(report.StageCommit, true)
	if sums.syncCount != 14 || query.Count != 100 || query.GetQuantile(0.5) != 4.05 || query.GetQuantile(0.99) != 8.1 {
		t.Errorf("got %v syncs and the queries %+v, expected 14, and 100 at 2, 4, 6 and 8 ms", sums.syncCount, query)
	}
	if commit.Count != 7 || commit.GetQuantile(0.5) != 510 {
		t.Errorf("commits = %+v, expected 7 at 500 ms", commit)
	}
}
