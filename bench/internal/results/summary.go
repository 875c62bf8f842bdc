package results

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// comparisons are the throughput targets, as lowest ratios of medians.
var comparisons = []struct {
	metricName, system, peer string
	targetRatio              Value
}{
	{MetricRate, "quoreg-batch", "valkey-pipelined", 6},
	{MetricPeakRate, "quoreg-batch", "valkey-pipelined", 2},
	{MetricPeakRate, "quoreg-batch", "etcd-batch", 25},
	{MetricRate, "gateway-pipelined", "valkey-pipelined", 5},
	{MetricRate, "quoreg-async", "valkey-pipelined", 4},
	{MetricRate, "quoreg-single", "valkey-pipelined", 2},
	{MetricRate, "gateway-single", "valkey-single", 2},
	{MetricRate, "quoreg-batch-timestamps", "quoreg-batch", 0.9},
	{MetricRate, "gateway-pipelined-timestamps", "gateway-pipelined", 0.9},
	{MetricRate, "quoreg-batch-tls", "quoreg-batch", 0.9},
	{MetricRate, "gateway-pipelined-tls", "gateway-pipelined", 0.9},
	{MetricRate, "quoreg-200-regions-tls", "valkey-tuned-regions-tls", 2},
	{MetricRate, "quoreg-tuned-regions-tls", "valkey-tuned-regions-tls", 2},
}

// WriteSummary writes one table per scenario and record count, and then the failures. A repeated measurement appears
// as its median, followed by its range if showsRanges.
func WriteSummary(output io.Writer, all []Result, showsRanges bool) {
	for _, group := range groupResults(all) {
		if group[0].Scenario == ScenarioMainJob {
			writeTable(output, convertTrialsToMetrics(group), showsRanges)
		}
		writeTable(output, group, showsRanges)
		for _, comparison := range comparisons {
			getMedian := func(system string) Value {
				key := Key{group[0].Scenario, system, group[0].RecordCount}
				return GetMedian(CollectValues(group, key, comparison.metricName))
			}
			if own, peer := getMedian(comparison.system), getMedian(comparison.peer); own > 0 && peer > 0 {
				fmt.Fprintf(output, "%s %s/%s %vx, target %vx\n", comparison.metricName, comparison.system,
					comparison.peer, own/peer, comparison.targetRatio)
			}
		}
	}
	for _, result := range all {
		if result.Error != "" {
			fmt.Fprintf(output, "FAILED %v: %.160q\n", result.Key, result.Error)
		}
	}
}

// convertTrialsToMetrics returns results whose metrics are the worst p99 of each trial, named after its rate.
func convertTrialsToMetrics(group []Result) (converted []Result) {
	for _, result := range group {
		result.Metrics = nil
		for _, trial := range result.Trials {
			result.AddMetric("p99@"+Value(trial.OfferedRate).String(), float64(trial.GetWorstP99()))
		}
		converted = append(converted, result)
	}
	return converted
}

func writeTable(output io.Writer, group []Result, showsRanges bool) {
	var keys []Key
	var metricNames []string
	for _, result := range group {
		keys = appendUnique(keys, result.Key)
		for _, metric := range result.Metrics {
			metricNames = appendUnique(metricNames, metric.Name)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "# %s %v\t%s\n", keys[0].Scenario, Value(keys[0].RecordCount), strings.Join(metricNames, "\t"))
	for _, key := range keys {
		fmt.Fprint(table, key.System)
		for _, name := range metricNames {
			switch values := CollectValues(group, key, name); {
			case len(values) == 0:
				fmt.Fprint(table, "\t-")
			case showsRanges && values[0].String() != values[len(values)-1].String():
				fmt.Fprintf(table, "\t%v[%v-%v]", GetMedian(values), values[0], values[len(values)-1])
			default:
				fmt.Fprintf(table, "\t%v", GetMedian(values))
			}
		}
		fmt.Fprintln(table)
	}
}
