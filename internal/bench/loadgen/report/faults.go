package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

const (
	// AfterFaultSeconds is the length of the window after each fault that is reported and judged with it.
	AfterFaultSeconds = 5
	// MaxReplacementSeconds is the time after --replace-after within which a spare must replace a dead host.
	MaxReplacementSeconds = 10
	// maxEarlyReplacementSeconds allows for a silence that counts from a heartbeat sent just before the host died.
	maxEarlyReplacementSeconds = 1
	// overloadRecoverySeconds is the time after an overload within which the limits must hold again.
	overloadRecoverySeconds = 1
	// maxFaultRatio is the limit on the p99 in and after a fault, divided by the steady p99.
	maxFaultRatio    = 1.25
	afterPhasePrefix = "after "
)

// Fault describes one fault of an acceptance test. Times are whole seconds since the start of the measurement.
type Fault struct {
	Name            string `json:"name"`
	StartSeconds    int    `json:"start_seconds"`
	DurationSeconds int    `json:"duration_seconds"`
	// IsOverload exempts the fault from the limits on latency and errors.
	IsOverload bool `json:"is_overload,omitempty"`
	// IsProcedure means that the fault ends when its work is done, so that DurationSeconds is an upper bound.
	IsProcedure bool `json:"is_procedure,omitempty"`
	// ReplaceAfterSeconds is the --replace-after of the spare, if the fault kills a host for good.
	ReplaceAfterSeconds int `json:"replace_after_seconds,omitempty"`
	// ReadySeconds is the duration of a procedure, or the time from a restart until the last restarted member served.
	ReadySeconds float64 `json:"ready_seconds,omitempty"`
	// TransferRatio is the highest ratio of the bytes that a restarted member received to those of its records.
	TransferRatio float64 `json:"transfer_ratio,omitempty"`
}

// GetEndSeconds returns the planned end of the window after the fault.
func (f Fault) GetEndSeconds() int {
	f.IsProcedure = false
	return f.getRecoveryStart() + AfterFaultSeconds
}

// getRecoveryStart returns the start of the window after the fault.
func (f Fault) getRecoveryStart() int {
	switch {
	case f.IsOverload:
		return f.StartSeconds + f.DurationSeconds + overloadRecoverySeconds
	case f.IsProcedure && f.ReadySeconds > 0:
		return f.StartSeconds + min(f.DurationSeconds, int(math.Ceil(f.ReadySeconds)))
	}
	return f.StartSeconds + f.DurationSeconds
}

// IsAcceptanceTest reports whether the phases are those of DeriveFaultPhases.
func (r *Report) IsAcceptanceTest() bool { return r.SteadySeconds > 0 || len(r.Faults) > 0 }

// DeriveFaultPhases computes Phases from Seconds: the steady phase, and then each of Faults and the window after it.
// The end of a procedure is known only once the reports of all machines are merged.
func (r *Report) DeriveFaultPhases() {
	r.Phases = []Window{r.sumSeconds("steady", 0, r.SteadySeconds)}
	for _, fault := range r.Faults {
		recoveryStart := fault.getRecoveryStart()
		during := r.sumSeconds(fault.Name, fault.StartSeconds, recoveryStart)
		during.IsOverload = fault.IsOverload
		after := r.sumSeconds(afterPhasePrefix+fault.Name, recoveryStart, recoveryStart+AfterFaultSeconds)
		r.Phases = append(r.Phases, during, after)
	}
}

// getSeconds returns the elements of Seconds from start to end that exist.
func (r *Report) getSeconds(start, end int) []Window {
	end = max(0, min(end, len(r.Seconds)))
	return r.Seconds[max(0, min(start, end)):end]
}

func (r *Report) sumSeconds(name string, start, end int) (sum Window) {
	seconds := r.getSeconds(start, end)
	for index := range seconds {
		sum.add(&seconds[index])
	}
	sum.Name, sum.StartSeconds, sum.DurationSeconds = name, float64(start), float64(len(seconds))
	return sum
}

// getFaultRatio returns the highest ratio of a p99 of phase to the steady p99 of the same kind of operation on the
// same records, for all records and for the affected ones.
func (r *Report) getFaultRatio(phase *Window) float64 {
	steady := &r.Phases[0]
	ratio := phase.getP99Ratio(&steady.Traffic)
	if affected, base := phase.Classes[ClassAffected], steady.Classes[ClassAffected]; affected != nil && base != nil {
		ratio = max(ratio, affected.getP99Ratio(base))
	}
	return ratio
}

func (t *Traffic) getP99Ratio(base *Traffic) (ratio float64) {
	if t.GetWorstP99().isFailed() || base.GetWorstP99().isFailed() {
		return math.Inf(1)
	}
	for _, isWrite := range []bool{false, true} {
		p99, baseP99 := t.GetSeries(isWrite).GetQuantile(0.99), base.GetSeries(isWrite).GetQuantile(0.99)
		ratio = max(ratio, divide(float64(p99), float64(baseP99)))
	}
	return ratio
}

func (r *Report) judgeFaultImpact() Judgement {
	worstName, worstRatio := "", 0.0
	for _, phase := range r.Phases[1:] {
		if ratio := r.getFaultRatio(&phase); !phase.IsOverload && ratio >= worstRatio {
			worstName, worstRatio = phase.Name, ratio
		}
	}
	detail := fmt.Sprintf("%.2f times the steady p99 in phase %q; the limit is %v", worstRatio, worstName,
		maxFaultRatio)
	return Judgement{"Fault impact", getStatus(worstRatio <= maxFaultRatio), detail}
}

func (f Fault) judgeReplacement() Judgement {
	seconds := f.ReadySeconds - float64(f.ReplaceAfterSeconds)
	switch {
	case f.ReadySeconds == 0:
		return Judgement{"Replacement", StatusNotChecked, "the machine of the lost host measures it"}
	case seconds < -maxEarlyReplacementSeconds:
		detail := fmt.Sprintf("the wait for the spare ended %.1f s before --replace-after had passed", -seconds)
		return Judgement{"Replacement", StatusFail, detail}
	}
	return Judgement{"Replacement", getStatus(seconds <= MaxReplacementSeconds), fmt.Sprintf(
		"the wait for the spare ended %.1f s after --replace-after; the limit is %d s", seconds, MaxReplacementSeconds)}
}

// judgePhase returns the verdict on all limits for one phase, or "-" for an overload.
func (r *Report) judgePhase(phase *Window) string {
	if phase.IsOverload {
		return "-"
	}
	isWithinLimit := r.MaxP99 == 0 || phase.getWorstClassP99() < r.MaxP99
	return string(getStatus(isWithinLimit && phase.CountErrors() == 0 && r.getFaultRatio(phase) <= maxFaultRatio))
}

// formatNumbers joins numbers with slashes. Those below 10 have one decimal, and a failed quantile is "x".
func formatNumbers[Number ~float64](numbers ...Number) string {
	texts := make([]string, len(numbers))
	for index, number := range numbers {
		switch {
		case math.IsInf(float64(number), 1):
			texts[index] = "x"
		case number < 9.95:
			texts[index] = strconv.FormatFloat(float64(number), 'f', 1, 64)
		default:
			texts[index] = strconv.FormatFloat(float64(number), 'f', 0, 64)
		}
	}
	return strings.Join(texts, "/")
}

func (s Series) formatMedianAndP99() string {
	return formatNumbers(s.GetQuantile(0.5), s.GetQuantile(0.99))
}

func (f Fault) formatRecovery() string {
	switch {
	case f.TransferRatio > 0:
		return formatNumbers(f.ReadySeconds, f.TransferRatio)
	case f.ReadySeconds > 0:
		return formatNumbers(f.ReadySeconds)
	}
	return "-"
}

const faultTableLegend = "READ and WRITE are p50/p99 in ms. AFF is the highest p99 of the affected group and the hot " +
	"record. RATIO compares p99 with the steady p99. CORES are nodes/relays/gateways/generators/stolen. " +
	"UP is the seconds until restarted members served or the procedure ended, and then the bytes that a member " +
	"received per byte of its records."

// buildFaultTable returns a header and a row for each of the phases of DeriveFaultPhases.
func (r *Report) buildFaultTable() [][]string {
	rows := [][]string{{"PHASE", "kOPS", "READ", "WRITE", "AFF", "RATIO", "ERR", "CORES", "SYNCS", "UP", ""}}
	for index, phase := range r.Phases {
		name, ready := escapeName(phase.Name), "-"
		if strings.HasPrefix(name, afterPhasePrefix) {
			name = " after"
		} else if index > 0 {
			ready = r.Faults[index/2].formatRecovery()
		}
		getRate := func(amount float64) float64 { return divide(amount, phase.DurationSeconds) }
		usage := phase.Usage
		rows = append(rows, []string{
			name, formatNumbers(phase.GetGoodput() / 1000), phase.Reads.formatMedianAndP99(),
			phase.Writes.formatMedianAndP99(), formatNumbers(phase.getWorstP99Of(ClassAffected, ClassHot)),
			fmt.Sprintf("%.2f", r.getFaultRatio(&phase)), fmt.Sprint(phase.CountErrors()),
			formatNumbers(getRate(usage.NodeCPUSeconds), getRate(usage.RelayCPUSeconds),
				getRate(usage.GatewayCPUSeconds), getRate(usage.GeneratorCPUSeconds), getRate(usage.StealSeconds)),
			fmt.Sprintf("%.0f", getRate(usage.SyncCount)), ready, r.judgePhase(&phase),
		})
	}
	return rows
}
