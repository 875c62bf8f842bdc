package results

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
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
