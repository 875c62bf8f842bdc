package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestUpperBoundIsWithinResolution(t *testing.T) {
	for microseconds := int64(0); microseconds < 1e9; microseconds += 1 + microseconds/997 {
		if bound := getUpperBound(microseconds); bound <= microseconds || bound > microseconds+max(1, microseconds/40) {
			t.Fatalf("getUpperBound(%d) = %d, expected at most 2.5%% more", microseconds, bound)
		}
	}
}

func TestErrorsRankAboveEveryLatency(t *testing.T) {
	var series Series
	series.RecordLatency(time.Millisecond-1, 995)
	series.RecordErrors(5)
	const expected = `{"p50_ms":1,"p99_ms":1,"p999_ms":null,"count":1000,`
	if actual, err := json.Marshal(series); err != nil || !strings.HasPrefix(string(actual), expected) {
		t.Fatalf("JSON = %s, error = %v, expected the prefix %s", actual, err, expected)
	}
}

func newPart(index int, latency time.Duration, count uint64) *Report {
	window := Window{Name: "<b>\n", DurationSeconds: 1}
	window.Reads.RecordLatency(latency-1, count)
	return &Report{
		GeneratorIndex: index, GeneratorCount: 2, Verdict: Verdict{IsCorrect: true},
		Total: window, Phases: []Window{window}, Seconds: []Window{window},
	}
}

func TestMergeCombinesHistogramsAndVerdicts(t *testing.T) {
	faulty := newPart(0, 50*time.Millisecond, 2)
	faulty.Verdict = Verdict{ViolationCount: 1, Violations: []string{"<b>stale read"}}
	merged, err := Merge([]*Report{faulty, newPart(1, time.Millisecond, 98)})
	if err != nil {
		t.Fatal(err)
	}
	if reads := merged.Seconds[0].Reads; reads.GetQuantile(0.98) != 1 || reads.GetQuantile(0.99) != 50 {
		t.Errorf("merged histogram = %v, expected 98 at 1 ms and 2 at 50 ms", reads.Histogram)
	}
	expectStatuses(t, merged, 20, StatusFail, StatusPass, StatusFail)
	expectStatuses(t, merged, 51, StatusFail, StatusPass, StatusPass)
	page := merged.FormatHTML()
	if strings.Contains(page, "<b>") || strings.Contains(page, "NaN") ||
		!strings.Contains(page, "&lt;b&gt;stale read") {
		t.Errorf("page has markup from a name, an invalid coordinate or no violation:\n%s", page)
	}
}

func TestMergeRefusesInconsistentReports(t *testing.T) {
	first, late, short := newPart(0, 1, 1), newPart(1, 1, 1), newPart(1, 1, 1)
	late.StartTime, short.Seconds = time.Unix(1, 0), nil
	for expected, parts := range map[string][]*Report{
		"generator_count": {first}, "generator_index": {first, first}, "start_time": {first, late},
		"seconds": {first, short},
	} {
		if _, err := Merge(parts); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Merge() error = %v, expected one with %q", err, expected)
		}
	}
}
