package results

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/loadgen/plot"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

func TestSummaryShowsMediansRangesRatiosAndFailures(t *testing.T) {
	newResult := func(system string, rate Value, message string) Result {
		return Result{
			Key: Key{"throughput", system, 1000}, Error: message,
			Metrics: []Metric{{MetricRate, rate}, {"p99", Value(math.Inf(1))}},
		}
	}
	encoded, err := json.Marshal([]Result{
		newResult("quoreg-batch", 1.2e6, ""), newResult("quoreg-batch", 8e5, ""), newResult("quoreg-batch", 9e5, ""),
		newResult("quoreg-batch", 9e6, "stale read"), newResult("valkey-pipelined", 3e5, ""),
	})
	var decoded []Result
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	var summary strings.Builder
	WriteSummary(&summary, decoded, true)
	for _, expected := range []string{"900k[800k-1.2M] failed", "valkey-pipelined 3x, target 6x", `FAILED throughput quoreg-batch 1k: "stale read"`} {
		if !strings.Contains(summary.String(), expected) {
			t.Errorf("summary lacks %q:\n%s", expected, &summary)
		}
	}
}

func TestMainJobChartCountsAResultThatEndedEarlyAsFailed(t *testing.T) {
	newResult := func(p99s ...report.Milliseconds) Result {
		result := Result{Key: Key{ScenarioMainJob, "quoreg-tuned", 1000}}
		for index, p99 := range p99s {
			result.Trials = append(result.Trials, Trial{OfferedRate: float64(index + 1), WriteP99: p99})
		}
		return result
	}
	chart := BuildCharts([]Result{newResult(5, 9, 12), newResult(7, 300), newResult(200)})["main-job-1000.svg"]
	expected := []plot.Point{{X: 1, Y: 7}, {X: 2, Y: 300}, {X: 3, Y: math.Inf(1)}}
	if len(chart.Lines) != 1 || !slices.Equal(chart.Lines[0].Points, expected) {
		t.Errorf("lines = %v, expected one with the points %v", chart.Lines, expected)
	}
}
