// Package report holds the results of a load run, and merges and formats them.
package report

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Names of the classes of records whose latency is reported separately.
const (
	ClassOrdinary = "ordinary"
	ClassHot      = "hot"
	ClassLarge    = "large"
	ClassAffected = "affected"
	ClassStadium  = "stadium"
)

// Traffic describes the operations on a set of records.
type Traffic struct {
	Reads  Series `json:"reads"`
	Writes Series `json:"writes"`
}

// GetSeries returns Writes or Reads.
func (t *Traffic) GetSeries(isWrite bool) *Series {
	if isWrite {
		return &t.Writes
	}
	return &t.Reads
}

// GetWorstP99 returns the higher of the p99 of reads and of writes.
func (t *Traffic) GetWorstP99() Milliseconds {
	return max(t.Reads.GetQuantile(0.99), t.Writes.GetQuantile(0.99))
}

// GetLongestGap returns the longer of the gaps between completed reads and between completed writes.
func (t *Traffic) GetLongestGap() Milliseconds { return max(t.Reads.LongestGap, t.Writes.LongestGap) }

// CountErrors returns the number of failed operations.
func (t *Traffic) CountErrors() uint64 { return t.Reads.ErrorCount + t.Writes.ErrorCount }

// CountSuccesses returns the number of operations that were scheduled during the window and succeeded.
func (t *Traffic) CountSuccesses() uint64 { return t.Reads.Count + t.Writes.Count - t.CountErrors() }

// CountCompletions returns the number of operations that succeeded during the window.
func (t *Traffic) CountCompletions() uint64 { return t.Reads.CompletedCount + t.Writes.CompletedCount }

// Window is a second, a named phase or a whole run.
type Window struct {
	Name            string  `json:"name,omitempty"`
	StartSeconds    float64 `json:"start_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
	Traffic
	// Classes divides the traffic among the classes of records, unless all are ordinary.
	Classes map[string]*Traffic `json:"classes,omitempty"`
	// Events describes the events of each kind of watcher. A latency is a lag, which belongs to the window in which it
	// began, and an error is a watch that has ended.
	Events map[WatchKind]*Series `json:"events,omitempty"`
	// IsOverload, Usage and RoundTrips are set by an acceptance test. RoundTrips holds the times that the workers'
	// machines took to connect to those of the nodes.
	IsOverload bool   `json:"is_overload,omitempty"`
	Usage      Usage  `json:"usage,omitzero"`
	RoundTrips Series `json:"round_trips,omitzero"`
}

// getWorstP99Of returns the highest p99 of those of classNames that the window has.
func (w *Window) getWorstP99Of(classNames ...string) (worst Milliseconds) {
	for _, name := range classNames {
		if class := w.Classes[name]; class != nil {
			worst = max(worst, class.GetWorstP99())
		}
	}
	return worst
}

// getWorstClassP99 returns the highest p99 of reads or writes, of all records or of one class.
func (w *Window) getWorstClassP99() Milliseconds {
	return max(w.GetWorstP99(), w.getWorstP99Of(ClassOrdinary, ClassHot, ClassLarge, ClassAffected, ClassStadium))
}

// GetClass returns an element of Classes, which it adds if absent.
func (w *Window) GetClass(name string) *Traffic {
	if w.Classes == nil {
		w.Classes = map[string]*Traffic{}
	}
	if w.Classes[name] == nil {
		w.Classes[name] = &Traffic{}
	}
	return w.Classes[name]
}

// GetGoodput returns the successful operations per second.
func (w *Window) GetGoodput() float64 {
	return divide(float64(w.CountCompletions()), w.DurationSeconds)
}

func divide[Number uint64 | float64](dividend, divisor Number) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}

// ClientStats holds counters of the Go clients.
type ClientStats struct {
	ReadCount         uint64 `json:"read_count"`
	OneRoundReadCount uint64 `json:"one_round_read_count"`
	WriteCount        uint64 `json:"write_count"`
	FrameCount        uint64 `json:"frame_count"`
	HedgeCount        uint64 `json:"hedge_count"`
}

func (s *ClientStats) listCounters() []*uint64 {
	return []*uint64{&s.ReadCount, &s.OneRoundReadCount, &s.WriteCount, &s.FrameCount, &s.HedgeCount}
}

// Subtract returns the increase of each counter since earlier.
func (s ClientStats) Subtract(earlier ClientStats) ClientStats {
	for index, counter := range s.listCounters() {
		*counter -= *earlier.listCounters()[index]
	}
	return s
}

// GetOneRoundShare returns the fraction of reads that finished in one round trip.
func (s ClientStats) GetOneRoundShare() float64 { return divide(s.OneRoundReadCount, s.ReadCount) }

// GetFramesPerOperation returns the request frames sent to nodes per successful operation.
func (s ClientStats) GetFramesPerOperation() float64 {
	return divide(s.FrameCount, s.ReadCount+s.WriteCount)
}

// Verdict is the result of the checks.
type Verdict struct {
	// IsCorrect means that every check ran to its end and found no violation.
	IsCorrect           bool     `json:"is_correct"`
	ViolationCount      uint64   `json:"violation_count"`
	Violations          []string `json:"violations,omitempty"` // the first ones
	ReadBackCount       int      `json:"read_back_count"`
	CheckedHistoryCount int      `json:"checked_history_count"`
	// IncompleteChecks says why checks did not finish.
	IncompleteChecks []string `json:"incomplete_checks,omitempty"`
}

// Err returns nil if IsCorrect, and otherwise the reason.
func (v Verdict) Err() error {
	switch {
	case v.ViolationCount > 0:
		return fmt.Errorf("%d wrong answers, beginning with:\n%s", v.ViolationCount, strings.Join(v.Violations, "\n"))
	case len(v.IncompleteChecks) > 0:
		return fmt.Errorf("checks are incomplete: %s", strings.Join(v.IncompleteChecks, "; "))
	case !v.IsCorrect:
		return errors.New("the final checks did not run")
	}
	return nil
}

// String implements fmt.Stringer.
func (v Verdict) String() string {
	if err := v.Err(); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("no wrong answer, %d records read back, %d sampled histories linearizable",
		v.ReadBackCount, v.CheckedHistoryCount)
}

// Report is the result of one generator, or of several after Merge.
type Report struct {
	GeneratorIndex int       `json:"generator_index"`
	GeneratorCount int       `json:"generator_count"`
	StartTime      time.Time `json:"start_time"`
	RecordCount    int       `json:"record_count"`
	OfferedRate    float64   `json:"offered_rate"`
	Verdict        Verdict   `json:"verdict"`
	// FirstError is the first error of an operation.
	FirstError string `json:"first_error,omitempty"`
	// CPUSeconds is the user and system time of the generator's process, which includes its Go clients.
	CPUSeconds float64 `json:"cpu_seconds"`
	// SnapshotSeconds is the time from the first subscription until every watcher had its snapshot.
	SnapshotSeconds float64     `json:"snapshot_seconds,omitempty"`
	Client          ClientStats `json:"client,omitzero"`
	Total           Window      `json:"total"`
	Phases          []Window    `json:"phases,omitempty"`
	Seconds         []Window    `json:"seconds"`
	// SteadySeconds is positive for an acceptance test, whose Faults follow a steady phase of that length.
	SteadySeconds int     `json:"steady_seconds,omitempty"`
	Faults        []Fault `json:"faults,omitempty"`
	// MaxP99 and Judgements are set by Judge.
	MaxP99     Milliseconds `json:"max_p99_ms,omitempty"`
	Judgements []Judgement  `json:"verdicts,omitempty"`
}
