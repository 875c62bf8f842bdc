package results

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/plot"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// BuildCharts returns, by file name, p99 against load for the main job and each throughput search, and p99 over time
// for each scenario with phases. Of a repeated measurement, it shows the median of the main job, and else the first.
func BuildCharts(all []Result) map[string]plot.Chart {
	charts := map[string]plot.Chart{}
	for _, group := range groupResults(all) {
		chart := plot.Chart{
			Title: fmt.Sprintf("%s, %v records: the higher of read p99 and write p99 (×: over 1%% failed)",
				group[0].Scenario, Value(group[0].RecordCount)),
			Y:      plot.Axis{Label: "p99 ms", IsLogarithmic: true},
			LimitY: float64(report.LatencyLimit),
		}
		isShown := map[string]bool{}
		for _, result := range group {
			switch {
			case isShown[result.System]:
			case result.Scenario == ScenarioMainJob:
				chart.X = plot.Axis{Label: "offered operations/s"}
				line := buildMedianLine(group, result.Key)
				line.IsVariant = len(chart.Lines) > 0 &&
					strings.Replace(chart.Lines[len(chart.Lines)-1].Label, "-regions", "", 1) == line.Label
				chart.Lines = append(chart.Lines, line)
			case result.Scenario == ScenarioThroughput:
				chart.X = plot.Axis{Label: "offered operations/s", IsLogarithmic: true}
				chart.Lines = append(chart.Lines, buildLoadLine(result))
			case result.Report != nil && len(result.Report.Phases) > 0:
				chart.X, chart.Markers = plot.Axis{Label: "seconds"}, result.Report.BuildPhaseMarkers()
				label := fmt.Sprintf("%s at %v/s", result.System, Value(result.Report.OfferedRate))
				chart.Lines = append(chart.Lines, result.Report.BuildLine(label, func(second *report.Window) float64 {
					return float64(second.GetWorstP99())
				}))
			}
			isShown[result.System] = true
		}
		if len(chart.Lines) > 0 {
			charts[fmt.Sprintf("%s-%d.svg", group[0].Scenario, group[0].RecordCount)] = chart
		}
	}
	return charts
}

// buildMedianLine returns the median p99 of the results of key at each rate. A result that ended at a lower rate, which
// overloaded it, counts as failed.
func buildMedianLine(group []Result, key Key) plot.Line {
	p99sByRate, resultCount := map[float64][]Value{}, 0
	for _, result := range group {
		if result.Key == key {
			resultCount++
			for _, trial := range result.Trials {
				p99sByRate[trial.OfferedRate] = append(p99sByRate[trial.OfferedRate], Value(trial.GetWorstP99()))
			}
		}
	}
	line := plot.Line{Label: key.System}
	for _, rate := range slices.Sorted(maps.Keys(p99sByRate)) {
		p99s := slices.Sorted(slices.Values(p99sByRate[rate]))
		for len(p99s) < resultCount {
			p99s = append(p99s, Value(math.Inf(1)))
		}
		line.Points = append(line.Points, plot.Point{X: rate, Y: float64(GetMedian(p99s))})
	}
	return line
}

func buildLoadLine(result Result) plot.Line {
	line := plot.Line{Label: result.System}
	for _, trial := range result.Trials {
		if trial.Tuning == result.Tuning && trial.OfferedRate < loadgen.MaxRate {
			line.Points = append(line.Points, plot.Point{
				X: trial.OfferedRate, Y: float64(trial.GetWorstP99()),
			})
		}
	}
	slices.SortFunc(line.Points, func(a, b plot.Point) int {
		return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y))
	})
	return line
}
