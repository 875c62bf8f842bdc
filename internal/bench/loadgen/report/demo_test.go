package report

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDemoVerdicts(t *testing.T) {
	const pass, fail, missed, notChecked = StatusPass, StatusFail, StatusMissed, StatusNotChecked
	expired := ExpiryResult{ValueCount: 4, ExpiredCount: 4}
	for _, testCase := range []struct {
		name    string
		latency time.Duration
		maxP99  Milliseconds
		expiry  ExpiryResult
		// expected has correctness, failed operations, latency, watch and expiry.
		expected []Status
	}{
		{"within the goal", 19 * time.Millisecond, 0, expired, []Status{pass, pass, pass, pass, pass}},
		{"above the goal", 21 * time.Millisecond, 0, expired, []Status{pass, pass, missed, pass, pass}},
		{"within the limit", 21 * time.Millisecond, 30, expired, []Status{pass, pass, pass, pass, pass}},
		{"above the limit", 19 * time.Millisecond, 10, expired, []Status{pass, pass, fail, pass, pass}},
		{"skipped values", time.Millisecond, 0, ExpiryResult{ValueCount: 4}, []Status{pass, pass, pass, pass, notChecked}},
		{
			"wrong expiry", time.Millisecond, 0, ExpiryResult{Violations: []string{"early expiry"}},
			[]Status{fail, pass, pass, pass, fail},
		},
	} {
		result := newPart(0, testCase.latency, 1000)
		events := result.Total.GetEvents(WatchAll)
		events.RecordLatency(time.Second, 10) // The lag is far above WatchLagLimit, which does not apply.
		events.CompletedCount = 10
		result.JudgeDemo(testCase.maxP99, testCase.expiry)
		if !slices.EqualFunc(result.Judgements, testCase.expected,
			func(judgement Judgement, status Status) bool { return judgement.Status == status }) {
			t.Errorf("%s: verdicts = %v, expected %v", testCase.name, result.Judgements, testCase.expected)
		}
		var text strings.Builder
		result.WriteDemoText(&text)
		overall := "\nOverall: " + string(getStatus(!slices.Contains(testCase.expected, fail))) + "\n"
		if hasNote := strings.Contains(text.String(), missedGoalNote); !strings.HasSuffix(text.String(), overall) ||
			hasNote != slices.Contains(testCase.expected, missed) {
			t.Errorf("%s: text = %s, expected the suffix %q, and the note only for a miss", testCase.name, &text, overall)
		}
	}
}

func TestDemoDoesNotPassWatchAfterWrongAnswer(t *testing.T) {
	result := newPart(0, time.Millisecond, 1000)
	result.Total.GetEvents(WatchAll).CompletedCount = 10
	result.Verdict = Verdict{ViolationCount: 1, Violations: []string{"backward event"}}
	result.JudgeDemo(0, ExpiryResult{ValueCount: 4, ExpiredCount: 4})
	if result.Judgements[0].Status != StatusFail || result.Judgements[3].Status == StatusPass {
		t.Errorf("verdicts = %v, expected failed correctness and no passed watch", result.Judgements)
	}
}
