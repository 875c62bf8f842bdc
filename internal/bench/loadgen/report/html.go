package report

import (
	"fmt"
	"html"
	"maps"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/bench/loadgen/plot"
)

// LatencyLimit is the p99 that the main job requires.
const LatencyLimit Milliseconds = 20

const pageHeader = `<!DOCTYPE html>
<html lang="en"><meta charset="utf-8"><title>quoreg bench</title>
<style>
body { font: 15px sans-serif; max-width: 60em; margin: 2em auto }
table { border-collapse: collapse; margin-bottom: 1em }
td { padding: .3em .8em; border-bottom: 1px solid #ddd }
tr:first-child { font-weight: bold }
pre { white-space: pre-wrap }
</style>
<h1>quoreg bench</h1>
`

// FormatHTML returns a self-contained page with the verdict, the table of WriteText and plots over time.
func (r *Report) FormatHTML() string {
	var page strings.Builder
	fmt.Fprintf(&page, "%s<pre>%s</pre>\n", pageHeader, html.EscapeString(r.formatJudgements()))
	for _, rows := range r.buildTables() {
		page.WriteString("<table>\n")
		for _, row := range rows {
			page.WriteString("<tr>")
			for _, cell := range row {
				fmt.Fprintf(&page, "<td>%s</td>", html.EscapeString(cell))
			}
			page.WriteString("</tr>\n")
		}
		page.WriteString("</table>\n")
	}
	fmt.Fprintf(&page, "<p>%s</p>\n", html.EscapeString(strings.Join(r.buildNotes(), " ")))
	page.WriteString(r.buildRateChart().FormatSVG())
	page.WriteString(r.buildLatencyChart("all", func(second *Window) *Traffic { return &second.Traffic }).FormatSVG())
	for _, class := range slices.Sorted(maps.Keys(r.Total.Classes)) {
		page.WriteString(r.buildLatencyChart(class, func(second *Window) *Traffic {
			return second.GetClass(class)
		}).FormatSVG())
	}
	for index := range r.Faults {
		page.WriteString(r.buildFaultChart(index).FormatSVG())
	}
	return page.String() + "</html>\n"
}

// BuildLine returns a line with one point in the middle of each second.
func (r *Report) BuildLine(label string, getValue func(second *Window) float64) plot.Line {
	line := plot.Line{Label: label}
	for _, second := range r.Seconds {
		line.Points = append(line.Points, plot.Point{
			X: second.StartSeconds + second.DurationSeconds/2, Y: getValue(&second),
		})
	}
	return line
}

// BuildPhaseMarkers returns a marker for the start of each phase.
func (r *Report) BuildPhaseMarkers() (markers []plot.Marker) {
	for _, phase := range r.Phases {
		markers = append(markers, plot.Marker{Label: phase.Name, X: phase.StartSeconds})
	}
	return markers
}

func (r *Report) buildRateChart() plot.Chart {
	return plot.Chart{
		Title: "Throughput", X: plot.Axis{Label: "seconds"}, Y: plot.Axis{Label: "operations/s"},
		Markers: r.BuildPhaseMarkers(),
		Lines: []plot.Line{
			r.BuildLine("successful", (*Window).GetGoodput),
			r.BuildLine("failed", func(second *Window) float64 {
				return divide(float64(second.CountErrors()), second.DurationSeconds)
			}),
		},
	}
}

func (r *Report) buildLatencyChart(class string, getTraffic func(second *Window) *Traffic) plot.Chart {
	chart := plot.Chart{
		Title: "Latency of " + class + " records", X: plot.Axis{Label: "seconds"},
		Y:      plot.Axis{Label: "ms", IsLogarithmic: true},
		LimitY: float64(LatencyLimit), Markers: r.BuildPhaseMarkers(),
	}
	for _, percentile := range []float64{99, 50, 99.9} {
		for _, kind := range []string{"read", "write"} {
			chart.Lines = append(chart.Lines,
				r.BuildLine(fmt.Sprintf("%s p%v", kind, percentile), func(second *Window) float64 {
					return float64(getTraffic(second).GetSeries(kind == "write").GetQuantile(percentile / 100))
				}))
		}
	}
	return chart
}

// buildFaultChart plots one of Faults, from AfterFaultSeconds before its start to the end of the window after it.
func (r *Report) buildFaultChart(faultIndex int) plot.Chart {
	fault, during, after := r.Faults[faultIndex], &r.Phases[2*faultIndex+1], &r.Phases[2*faultIndex+2]
	start := max(0, fault.StartSeconds-AfterFaultSeconds)
	excerpt := Report{Seconds: slices.Clone(r.getSeconds(start, fault.getRecoveryStart()+AfterFaultSeconds))}
	for index := range excerpt.Seconds {
		excerpt.Seconds[index].StartSeconds = float64(index)
	}
	buildP99Line := func(label string, getP99 func(second *Window) Milliseconds) plot.Line {
		return excerpt.BuildLine(label+" p99", func(second *Window) float64 { return float64(getP99(second)) })
	}
	return plot.Chart{
		Title: fmt.Sprintf("%s: %s; %s: %s", during.Name, r.judgePhase(during), after.Name, r.judgePhase(after)),
		X:     plot.Axis{Label: "seconds"}, Y: plot.Axis{Label: "ms", IsLogarithmic: true}, LimitY: float64(r.MaxP99),
		Markers: []plot.Marker{
			{Label: during.Name, X: during.StartSeconds - float64(start)},
			{Label: after.Name, X: after.StartSeconds - float64(start)},
		},
		Lines: []plot.Line{
			buildP99Line("read", func(second *Window) Milliseconds { return second.Reads.GetQuantile(0.99) }),
			buildP99Line("write", func(second *Window) Milliseconds { return second.Writes.GetQuantile(0.99) }),
			buildP99Line("affected", func(second *Window) Milliseconds { return second.getWorstP99Of(ClassAffected) }),
			buildP99Line("hot record", func(second *Window) Milliseconds { return second.getWorstP99Of(ClassHot) }),
			buildP99Line("round trip", func(second *Window) Milliseconds {
				return second.RoundTrips.GetQuantile(0.99)
			}),
		},
	}
}
