package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

const missedGoalNote = `The latency goal was missed, which is no wrong answer and does not fail the demo.
A write waits for three fsyncs, and here all nodes share one disk. A slow or busy
disk or CPU delays phases at random, and a long stall makes operations fail.
Try a lower --records, or set TMPDIR to a directory on an idle SSD.
`

// ExpiryResult describes ValueCount values with deadlines. For ExpiredCount of them, a watch delivered the expiry and
// a final read confirmed it.
type ExpiryResult struct {
	ValueCount, ExpiredCount int
	Violations               []string
}

// JudgeDemo is Judge for a run with a watcher of all records. It adds the violations of expiry to Verdict. A maxP99 of
// 0 makes LatencyLimit a goal. The lag of the watch has no limit.
func (r *Report) JudgeDemo(maxP99 Milliseconds, expiry ExpiryResult) {
	watch := r.judgeWatchEvents()
	r.Verdict.add(Verdict{
		IsCorrect: len(expiry.Violations) == 0, ViolationCount: uint64(len(expiry.Violations)),
		Violations: expiry.Violations,
	})
	r.MaxP99 = maxP99
	latency := r.judgeLatency()
	if maxP99 == 0 {
		latency = r.judgeLatencyGoal()
	}
	r.Judgements = []Judgement{r.judgeCorrectness(), r.judgeFailedOperations(), latency, watch, expiry.judge()}
}

func (r *Report) judgeLatencyGoal() Judgement {
	p99, detail := r.findHighestP99()
	judgement := Judgement{"Latency", StatusPass, fmt.Sprintf("%s; the goal is %g ms", detail, LatencyLimit)}
	if p99 >= LatencyLimit {
		judgement.Status = StatusMissed
	}
	return judgement
}

func (r *Report) judgeWatchEvents() Judgement {
	eventCount := r.Total.GetEvents(WatchAll).CompletedCount
	switch {
	case r.Verdict.Err() != nil:
		return Judgement{"Watch", StatusNotChecked, "see Correctness, which lists wrong events too"}
	case eventCount == 0:
		return Judgement{"Watch", StatusNotChecked, "no record was written"}
	}
	return Judgement{
		"Watch", StatusPass, fmt.Sprintf("%d changes in order, up to each record's last write", eventCount),
	}
}

func (e ExpiryResult) judge() Judgement {
	switch {
	case len(e.Violations) > 0:
		return Judgement{"Expiry", StatusFail, e.Violations[0]}
	case e.ExpiredCount == 0:
		return Judgement{"Expiry", StatusNotChecked, "no value reached the watch before its deadline"}
	}
	return Judgement{"Expiry", StatusPass, fmt.Sprintf(
		"the watch saw %d of %d values expire; none expired early or returned", e.ExpiredCount, e.ValueCount)}
}

// getHighestP99 returns the highest p99 of the reads or the writes of all records or of one class.
func (w *Window) getHighestP99(isWrite bool) Milliseconds {
	p99 := w.GetSeries(isWrite).GetQuantile(0.99)
	for _, class := range w.Classes {
		p99 = max(p99, class.GetSeries(isWrite).GetQuantile(0.99))
	}
	return p99
}

// WriteDemoText writes a row for each phase, and the verdicts of JudgeDemo.
func (r *Report) WriteDemoText(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPHASE\tOPS/S\tERRORS\tREAD p99 ms\tWRITE p99 ms\tWATCH p99 ms")
	for _, phase := range r.Phases {
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%v\t%v\t%v\n", phase.Name, phase.GetGoodput(), phase.CountErrors(),
			phase.getHighestP99(false), phase.getHighestP99(true), phase.GetEvents(WatchAll).GetQuantile(0.99))
	}
	table.Flush()
	if r.FirstError != "" {
		fmt.Fprintf(output, "\nFirst error: %q\n", r.FirstError)
	}
	if slices.ContainsFunc(r.Judgements, func(judgement Judgement) bool { return judgement.Status == StatusMissed }) {
		fmt.Fprint(output, "\n", missedGoalNote)
	}
	fmt.Fprint(output, "\n", r.formatJudgements())
}
