package report

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// expectStatuses checks the status of each criterion, and that the text ends with their conjunction.
func expectStatuses(t *testing.T, result *Report, maxP99 Milliseconds, expected ...Status) {
	t.Helper()
	result.Judge(maxP99)
	if !slices.EqualFunc(result.Judgements, expected,
		func(j Judgement, status Status) bool { return j.Status == status }) {
		t.Errorf("Judge(%v) = %v, expected %v", maxP99, result.Judgements, expected)
	}
	var text strings.Builder
	result.WriteText(&text)
	hasPassed := !slices.Contains(expected, StatusFail)
	if suffix := "\nOverall: " + string(getStatus(hasPassed)) + "\n"; !strings.HasSuffix(text.String(), suffix) {
		t.Errorf("text = %q, expected the suffix %q", text.String(), suffix)
	}
	if err := result.GetFailure(); (err == nil) != hasPassed {
		t.Errorf("GetFailure() = %v with the statuses %v", err, expected)
	}
}

func TestF34EachCriterionHasItsOwnVerdict(t *testing.T) {
	result := newPart(0, 30*time.Millisecond, 1000)
	expectStatuses(t, result, 0, StatusPass, StatusPass, StatusNotChecked)
	expectStatuses(t, result, 40, StatusPass, StatusPass, StatusPass)
	expectStatuses(t, result, 20, StatusPass, StatusPass, StatusFail)
	result.Total.Reads.RecordErrors(1)
	expectStatuses(t, result, 40, StatusPass, StatusFail, StatusPass)
	result.Total.Reads.RecordErrors(15_000_000)
	expectStatuses(t, result, 0, StatusPass, StatusFail, StatusNotChecked)
	expectStatuses(t, result, 40, StatusPass, StatusFail, StatusFail)
}

// mergeFaultRun merges the report of a worker, whose reads take 4 ms except in second slowIndex, with that of a node
// machine, which measured fault.ReadySeconds.
func mergeFaultRun(t *testing.T, fault Fault, slowIndex int, slowLatency time.Duration) *Report {
	t.Helper()
	parts := []*Report{newPart(0, time.Millisecond, 1), newPart(1, time.Millisecond, 1)}
	for _, part := range parts {
		part.SteadySeconds, part.Faults = fault.StartSeconds, []Fault{fault}
		part.Seconds = make([]Window, fault.GetEndSeconds())
	}
	parts[0].Faults[0].ReadySeconds = 0
	for index := range parts[0].Seconds {
		parts[0].Seconds[index].Reads.RecordLatency(4*time.Millisecond-1, 100)
	}
	parts[0].Seconds[slowIndex].Reads.RecordLatency(slowLatency-1, 10)
	for _, part := range parts {
		part.DeriveFaultPhases()
	}
	merged, err := Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func TestProcedureIsJudgedOnlyWhileItRuns(t *testing.T) {
	// The 10 slow reads are under 1% of the planned 30 s, and over 1% of the 2 s that the procedure took.
	fault := Fault{Name: "roll", StartSeconds: 2, DurationSeconds: 30, IsProcedure: true, ReadySeconds: 1.5}
	merged := mergeFaultRun(t, fault, 3, 6*time.Millisecond)
	expectStatuses(t, merged, 20, StatusPass, StatusPass, StatusPass, StatusFail)
	if page := merged.FormatHTML(); !strings.Contains(page, "roll: FAIL; after roll: PASS") {
		t.Errorf("the page has no plot with the verdicts of the fault:\n%s", page)
	}
	expectStatuses(t, mergeFaultRun(t, fault, 3, 5*time.Millisecond), 20, StatusPass, StatusPass, StatusPass,
		StatusPass)
}

func TestLimitsApplyFromOneSecondAfterAnOverload(t *testing.T) {
	fault := Fault{Name: "double", StartSeconds: 2, DurationSeconds: 3, IsOverload: true}
	expectStatuses(t, mergeFaultRun(t, fault, 5, time.Second), 20, StatusPass, StatusPass, StatusPass, StatusPass)
	expectStatuses(t, mergeFaultRun(t, fault, 6, time.Second), 20, StatusPass, StatusPass, StatusFail, StatusFail)
}

func TestReplacementMustEndWithinItsLimitAfterReplaceAfter(t *testing.T) {
	for readySeconds, expected := range map[float64]Status{
		0: StatusNotChecked, 0.1: StatusFail, 5: StatusPass, 14.9: StatusPass, 15.1: StatusFail,
	} {
		result := mergeFaultRun(t, Fault{
			Name: "lose", StartSeconds: 2, DurationSeconds: 15, IsProcedure: true, ReplaceAfterSeconds: 5,
			ReadySeconds: readySeconds,
		}, 0, 4*time.Millisecond)
		expectStatuses(t, result, 20, StatusPass, StatusPass, StatusPass, StatusPass, expected)
	}
}
