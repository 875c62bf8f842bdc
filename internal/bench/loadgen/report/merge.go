package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Merge combines one report of each generator of a run into the report of a single generator. A gap is the longest
// that any one of them saw.
func Merge(reports []*Report) (*Report, error) {
	if err := validateParts(reports); err != nil {
		return nil, err
	}
	merged := &Report{
		GeneratorCount: 1, StartTime: reports[0].StartTime, Verdict: Verdict{IsCorrect: true},
		Phases: make([]Window, len(reports[0].Phases)), Seconds: make([]Window, len(reports[0].Seconds)),
		SteadySeconds: reports[0].SteadySeconds, Faults: slices.Clone(reports[0].Faults),
	}
	for _, part := range reports {
		merged.RecordCount += part.RecordCount
		merged.OfferedRate += part.OfferedRate
		merged.CPUSeconds += part.CPUSeconds
		merged.SnapshotSeconds = max(merged.SnapshotSeconds, part.SnapshotSeconds)
		merged.FirstError = cmp.Or(merged.FirstError, part.FirstError)
		for index, counter := range merged.Client.listCounters() {
			*counter += *part.Client.listCounters()[index]
		}
		merged.Verdict.add(part.Verdict)
		merged.Total.add(&part.Total)
		for index := range part.Phases {
			merged.Phases[index].add(&part.Phases[index])
		}
		for index := range part.Seconds {
			merged.Seconds[index].add(&part.Seconds[index])
		}
		for index, fault := range part.Faults {
			merged.Faults[index].ReadySeconds = max(merged.Faults[index].ReadySeconds, fault.ReadySeconds)
			merged.Faults[index].TransferRatio = max(merged.Faults[index].TransferRatio, fault.TransferRatio)
		}
	}
	if merged.IsAcceptanceTest() {
		merged.DeriveFaultPhases()
	}
	return merged, nil
}

func validateParts(reports []*Report) error {
	if len(reports) == 0 {
		return errors.New("got no report, expected one per generator")
	}
	first, isPresent := reports[0], make([]bool, len(reports))
	for _, part := range reports {
		switch index := part.GeneratorIndex; {
		case part.GeneratorCount != len(reports):
			return fmt.Errorf("got %d reports, expected generator_count=%d", len(reports), part.GeneratorCount)
		case index < 0 || index >= len(reports) || isPresent[index]:
			return fmt.Errorf("generator_index=%d: expected each index from 0 to %d once", index, len(reports)-1)
		case !part.StartTime.Equal(first.StartTime):
			return fmt.Errorf("generator %d has start_time=%v, expected %v: give every generator the same --start-at",
				index, part.StartTime, first.StartTime)
		case len(part.Seconds) != len(first.Seconds):
			return fmt.Errorf("generator %d ran for %d seconds, expected %d", index, len(part.Seconds),
				len(first.Seconds))
		case !part.hasScheduleOf(first):
			return fmt.Errorf("generators %d and %d have different phases", index, first.GeneratorIndex)
		}
		isPresent[part.GeneratorIndex] = true
	}
	return nil
}

// hasScheduleOf reports whether both reports were planned with the same phases and faults. The phases of an acceptance
// test depend on each machine's measurements, so their start times may differ.
func (r *Report) hasScheduleOf(other *Report) bool {
	isSamePhase := func(a, b Window) bool {
		return a.Name == b.Name && (r.IsAcceptanceTest() || a.StartSeconds == b.StartSeconds)
	}
	isSameFault := func(a, b Fault) bool {
		a.ReadySeconds, a.TransferRatio = b.ReadySeconds, b.TransferRatio
		return a == b
	}
	return r.SteadySeconds == other.SteadySeconds && slices.EqualFunc(r.Phases, other.Phases, isSamePhase) &&
		slices.EqualFunc(r.Faults, other.Faults, isSameFault)
}

func (v *Verdict) add(other Verdict) {
	v.IsCorrect = v.IsCorrect && other.IsCorrect
	v.ViolationCount += other.ViolationCount
	v.Violations = append(v.Violations, other.Violations...)
	v.ReadBackCount += other.ReadBackCount
	v.CheckedHistoryCount += other.CheckedHistoryCount
	v.IncompleteChecks = append(v.IncompleteChecks, other.IncompleteChecks...)
}

func (t *Traffic) add(other *Traffic) {
	t.Reads.Add(&other.Reads)
	t.Writes.Add(&other.Writes)
}

func (w *Window) add(other *Window) {
	w.Name, w.StartSeconds, w.DurationSeconds = other.Name, other.StartSeconds, other.DurationSeconds
	w.Traffic.add(&other.Traffic)
	w.Usage.Add(other.Usage)
	w.RoundTrips.Add(&other.RoundTrips)
	for kind, events := range other.Events {
		w.GetEvents(kind).Add(events)
	}
	for name := range other.Classes {
		w.GetClass(name).add(other.GetClass(name))
	}
}
