package report

import (
	"fmt"
	"maps"
	"slices"
)

// WatchLagLimit is the limit on the p99 of the lag of each kind of watcher in each phase.
const WatchLagLimit Milliseconds = 50

// WatchKind says which names a watcher follows.
type WatchKind string

// The kinds of watchers.
const (
	WatchAll    WatchKind = "all"
	WatchRegion WatchKind = "region"
	WatchNames  WatchKind = "names"
)

const watchTableLegend = "LAG is the time from the acknowledgement of a write until a watcher has that version or a " +
	"newer one. FAILURES are watches that ended and were subscribed again."

// GetEvents returns an element of Events, which it adds if absent.
func (w *Window) GetEvents(kind WatchKind) *Series {
	if w.Events == nil {
		w.Events = map[WatchKind]*Series{}
	}
	if w.Events[kind] == nil {
		w.Events[kind] = &Series{}
	}
	return w.Events[kind]
}

func (w *Window) listWatchKinds() []WatchKind { return slices.Sorted(maps.Keys(w.Events)) }

func (w *Window) formatWatchProgress() (text string) {
	for _, kind := range w.listWatchKinds() {
		text += fmt.Sprintf("   watch lag (%s) %s", kind, w.Events[kind].formatQuantiles())
	}
	return text
}

// buildWatchTable returns a header, and a row for each kind of watcher in each phase and in the total.
func (r *Report) buildWatchTable() [][]string {
	rows := [][]string{{"PHASE", "WATCHERS", "EVENTS/S", "LAG p50/p99/p99.9 ms", "MAX ms", "FAILURES"}}
	for _, window := range append(slices.Clone(r.Phases), r.Total) {
		for _, kind := range window.listWatchKinds() {
			events := *window.Events[kind]
			failureCount := events.ErrorCount
			events.Count, events.ErrorCount = events.Count-failureCount, 0
			rows = append(rows, []string{
				escapeName(window.Name), string(kind),
				fmt.Sprintf("%.0f", divide(float64(events.CompletedCount), window.DurationSeconds)),
				events.formatQuantiles(), events.GetQuantile(1).String(), fmt.Sprint(failureCount),
			})
		}
	}
	return rows
}

func (r *Report) judgeWatchLag() Judgement {
	var worstP99 Milliseconds
	var detail string
	for _, window := range r.listJudgedWindows() {
		for _, kind := range window.listWatchKinds() {
			if p99 := window.Events[kind].GetQuantile(0.99); p99 > worstP99 {
				worstP99 = p99
				detail = fmt.Sprintf("the highest p99 is %v ms, of the watchers of %s in phase %q; the limit is %g ms",
					p99, kind, window.Name, WatchLagLimit)
			}
		}
	}
	if detail == "" {
		return Judgement{"Watch lag", StatusNotChecked, "no watched name was written"}
	}
	return Judgement{"Watch lag", getStatus(worstP99 < WatchLagLimit), detail}
}
