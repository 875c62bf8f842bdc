package report

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Status is the result of judging one criterion.
type Status string

// Results of a Judgement.
const (
	StatusPass       Status = "PASS"
	StatusFail       Status = "FAIL"
	StatusNotChecked Status = "NOT CHECKED"
	// StatusMissed is for a goal that depends on the machine, and does not fail the run.
	StatusMissed Status = "MISSED"
)

// Judgement is the verdict on one criterion of a run.
type Judgement struct {
	Criterion string `json:"criterion"`
	Status    Status `json:"status"`
	Detail    string `json:"detail"`
}

func getStatus(hasPassed bool) Status {
	if hasPassed {
		return StatusPass
	}
	return StatusFail
}

// Judge sets Judgements to separate verdicts on correctness, failed operations and latency. A maxP99 of 0 leaves the
// latency unchecked.
func (r *Report) Judge(maxP99 Milliseconds) {
	r.MaxP99 = maxP99
	r.Judgements = []Judgement{r.judgeCorrectness(), r.judgeFailedOperations(), r.judgeLatency()}
	if len(r.Faults) > 0 {
		r.Judgements = append(r.Judgements, r.judgeFaultImpact())
	}
	for _, fault := range r.Faults {
		if fault.ReplaceAfterSeconds > 0 {
			r.Judgements = append(r.Judgements, fault.judgeReplacement())
		}
	}
	if r.Total.Events != nil {
		r.Judgements = append(r.Judgements, r.judgeWatchLag())
	}
}

// GetFailure returns an error that names the criteria of the failed Judgements, or nil.
func (r *Report) GetFailure() error {
	var criteria []string
	for _, judgement := range r.Judgements {
		if judgement.Status == StatusFail {
			criteria = append(criteria, strings.ToLower(judgement.Criterion))
		}
	}
	if len(criteria) == 0 {
		return nil
	}
	return errors.Join(fmt.Errorf("FAIL: %s", strings.Join(criteria, ", ")), r.Verdict.Err())
}

func (r *Report) judgeCorrectness() Judgement {
	return Judgement{"Correctness", getStatus(r.Verdict.Err() == nil), r.Verdict.String()}
}

func (r *Report) judgeFailedOperations() Judgement {
	errorCount := r.Total.CountErrors()
	detail := fmt.Sprintf("%d of %d operations failed", errorCount, r.Total.Reads.Count+r.Total.Writes.Count)
	var overloadErrorCount uint64
	for _, phase := range r.Phases {
		if phase.IsOverload {
			overloadErrorCount += phase.CountErrors()
		}
	}
	if overloadErrorCount > 0 {
		detail += fmt.Sprintf(", %d of them in overload", overloadErrorCount)
	}
	return Judgement{"Failed operations", getStatus(errorCount == overloadErrorCount), detail}
}

// listJudgedWindows returns the windows to which the limits apply. The total is left out if it includes an overload.
func (r *Report) listJudgedWindows() []Window {
	windows := slices.DeleteFunc(slices.Clone(r.Phases), func(phase Window) bool { return phase.IsOverload })
	if len(windows) == len(r.Phases) {
		windows = append(windows, r.Total)
	}
	return windows
}

// findHighestP99 returns the highest p99 of any judged window and class of records, and says where it is.
func (r *Report) findHighestP99() (p99 Milliseconds, detail string) {
	var worst Window
	for _, window := range r.listJudgedWindows() {
		if window.getWorstClassP99() >= worst.getWorstClassP99() {
			worst = window
		}
	}
	p99 = worst.getWorstClassP99()
	detail = fmt.Sprintf("the highest p99 is %v ms, in phase %q", p99, worst.Name)
	if p99.isFailed() {
		detail = fmt.Sprintf("over 1%% of the reads or writes of phase %q failed", worst.Name)
	}
	return p99, detail
}

func (r *Report) judgeLatency() Judgement {
	p99, detail := r.findHighestP99()
	if r.MaxP99 == 0 {
		return Judgement{"Latency", StatusNotChecked, detail + "; --max-p99 sets a limit"}
	}
	return Judgement{"Latency", getStatus(p99 < r.MaxP99), fmt.Sprintf("%s; the limit is %g ms", detail, r.MaxP99)}
}

// formatJudgements returns one line per criterion, and a last line that passes only if none has failed.
func (r *Report) formatJudgements() string {
	var text strings.Builder
	for _, judgement := range r.Judgements {
		fmt.Fprintf(&text, "%s: %s (%s)\n", judgement.Criterion, judgement.Status, judgement.Detail)
	}
	fmt.Fprintf(&text, "Overall: %s\n", getStatus(len(r.Judgements) > 0 && r.GetFailure() == nil))
	return text.String()
}
