package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// FormatProgress returns one line that describes a second.
func (w *Window) FormatProgress() string {
	return fmt.Sprintf("%4.0fs %9.0f ops/s   p50/p99/p99.9 ms: read %-16s write %-16s errors %d%s",
		w.StartSeconds+w.DurationSeconds, w.GetGoodput(), w.Reads.formatQuantiles(), w.Writes.formatQuantiles(),
		w.CountErrors(), w.formatWatchProgress())
}

func (s Series) formatQuantiles() string {
	if s.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%v/%v/%v", s.GetQuantile(0.5), s.GetQuantile(0.99), s.GetQuantile(0.999))
}

// escapeName replaces the control characters of a user's phase name with escape sequences.
func escapeName(name string) string {
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}

// buildTables returns the tables of the report, each of which starts with its header.
func (r *Report) buildTables() [][][]string {
	tables := r.buildTrafficTables()
	if r.Total.Events != nil {
		tables = append(tables, r.buildWatchTable())
	}
	return tables
}

func (r *Report) buildTrafficTables() [][][]string {
	if !r.IsAcceptanceTest() {
		return [][][]string{r.buildClassTable()}
	}
	tables := [][][]string{r.buildFaultTable(), r.buildUsageTable(), r.buildStageTable(), r.buildRoleTable()}
	for _, phase := range r.Phases {
		if phase.Name == FaultStadium {
			tables = append(tables, r.buildStadiumTable(&phase))
		}
	}
	return tables
}

// buildClassTable returns a header, and a row for each phase, for the total, and for each class of records in them.
func (r *Report) buildClassTable() [][]string {
	rows := [][]string{
		{"PHASE", "RECORDS", "OPS/S", "READ p50/p99/p99.9 ms", "WRITE p50/p99/p99.9 ms", "GAP ms", "ERRORS"},
	}
	for _, window := range append(slices.Clone(r.Phases), r.Total) {
		appendRow := func(class string, traffic *Traffic) {
			rows = append(rows, []string{
				escapeName(window.Name), class,
				fmt.Sprintf("%.0f", divide(float64(traffic.CountCompletions()), window.DurationSeconds)),
				traffic.Reads.formatQuantiles(), traffic.Writes.formatQuantiles(),
				traffic.GetLongestGap().String(), fmt.Sprint(traffic.CountErrors()),
			})
		}
		appendRow("all", &window.Traffic)
		for _, class := range slices.Sorted(maps.Keys(window.Classes)) {
			appendRow(class, window.Classes[class])
		}
	}
	return rows
}

func (r *Report) buildNotes() []string {
	notes := []string{
		fmt.Sprintf("Offered %.0f ops/s on %d records for %.1f s.", r.OfferedRate, r.RecordCount,
			r.Total.DurationSeconds),
		fmt.Sprintf("Generator and client CPU: %.2f us per operation.",
			divide(r.CPUSeconds*1e6, float64(r.Total.CountSuccesses()))),
	}
	if r.Client != (ClientStats{}) {
		notes = append(notes, fmt.Sprintf("Client: %.2f%% one-round reads, %.4f frames per operation, %d hedges.",
			100*r.Client.GetOneRoundShare(), r.Client.GetFramesPerOperation(), r.Client.HedgeCount))
	}
	if droppedCount := r.Total.Reads.DroppedCount + r.Total.Writes.DroppedCount; droppedCount > 0 {
		notes = append(notes,
			fmt.Sprintf("%d of the errors are operations that exceeded the backlog limit before they were sent.",
				droppedCount))
	}
	if r.Total.RoundTrips.Count > 0 {
		notes = append(notes,
			fmt.Sprintf("Network round trip p50/p99/p99.9: %s ms.", r.Total.RoundTrips.formatQuantiles()))
	}
	if r.IsAcceptanceTest() {
		notes = append(notes, faultTableLegend, usageTableLegend, stageTableLegend, roleTableLegend)
	}
	if r.Total.Events != nil {
		notes = append(notes, fmt.Sprintf("The snapshots of the watchers took %.2f s.", r.SnapshotSeconds),
			watchTableLegend)
	}
	if r.FirstError != "" {
		notes = append(notes, fmt.Sprintf("First error: %q", r.FirstError))
	}
	return notes
}

// WriteText writes notes, a table of the phases, and the verdicts of Judge.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s\n\n", strings.Join(r.buildNotes(), "\n"))
	padding := 2
	if r.IsAcceptanceTest() {
		padding = 1 // Its table has 11 columns, which then fit in 80 characters.
	}
	table := tabwriter.NewWriter(output, 0, 0, padding, ' ', 0)
	for _, rows := range r.buildTables() {
		for _, row := range rows {
			fmt.Fprintln(table, strings.Join(row, "\t"))
		}
		table.Flush()
		fmt.Fprintln(output)
	}
	fmt.Fprint(output, r.formatJudgements())
}
