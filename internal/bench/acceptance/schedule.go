package acceptance

import (
	"context"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// Names of the faults that need preparation.
const (
	faultCutOff     = "cut"
	faultSlowDisk   = "disk"
	faultHotRecord  = "hot"
	faultDoubleRate = "double"
	faultHostLoss   = "lose"
	faultGrowth     = "grow"
)

// faultKind defines a fault.
type faultKind struct {
	name string
	// inject applies the fault to this machine's processes, undoes it at endTime or when ctx ends, and returns the
	// value of report.Fault.ReadySeconds. It is nil for a fault that only changes the load.
	inject func(m *machine, ctx context.Context, endTime time.Time) (readyDuration time.Duration, err error)
	// procedureFactor, if positive, marks a procedure, which gets that many times Config.FaultDuration.
	procedureFactor int
	isOverload      bool
	restartsZones   bool
	// failedZones are the zones whose members may be down when the fault begins. The default is killedZones, which can
	// still be recovering from an earlier fault.
	failedZones []int
}

// faultKinds ends with the growth, so that every other fault applies to all groups. The loss of a host precedes
// it, because the other faults need the original hosts.
var faultKinds = []faultKind{
	{name: "pause", inject: (*machine).pauseZones, failedZones: pausedZones},
	{name: "kill", inject: (*machine).killZones, restartsZones: true},
	{name: "empty", inject: (*machine).killAndEraseZones, restartsZones: true},
	{name: faultCutOff, inject: (*machine).cutOffZone},
	{name: faultSlowDisk, inject: (*machine).slowDownDisk},
	{name: "wipe", inject: (*machine).wipeNode, procedureFactor: 1},
	{name: faultHotRecord},
	{name: report.FaultStadium},
	{name: "roll", inject: (*machine).restartZonesInTurn, procedureFactor: 3},
	{name: faultDoubleRate, isOverload: true},
	{name: "halve", inject: (*machine).removeHalfOfCores, isOverload: true},
	{name: faultHostLoss, inject: (*machine).loseHost, procedureFactor: 1},
	{name: faultGrowth, inject: (*machine).addGroups, procedureFactor: 2},
}

// ListFaultNames returns the names of all faults, in the order in which they run.
func ListFaultNames() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// ListApplicableFaultNames returns the names of the faults that can run with the dataset of c. Another binary
// may lack spares.
func (c *Config) ListApplicableFaultNames() []string {
	return slices.DeleteFunc(ListFaultNames(), func(name string) bool {
		return (name == report.FaultStadium && c.Dataset.RegionCount == 0) || (name == faultHostLoss && c.IsOtherBinary)
	})
}

// schedule holds the times of a test, in whole seconds since the start of the measurement.
type schedule struct {
	steadySeconds, totalSeconds int
	// kinds[i] defines faults[i].
	faults []report.Fault
	kinds  []faultKind
}

func planSchedule(config *Config) schedule {
	steadySeconds := int(config.Load.Duration / time.Second)
	planned := schedule{steadySeconds: steadySeconds, totalSeconds: steadySeconds}
	for _, kind := range faultKinds {
		if !slices.Contains(config.FaultNames, kind.name) {
			continue
		}
		fault := report.Fault{
			Name: kind.name, StartSeconds: planned.totalSeconds,
			DurationSeconds: int(config.FaultDuration/time.Second) * max(kind.procedureFactor, 1),
			IsOverload:      kind.isOverload, IsProcedure: kind.procedureFactor > 0,
		}
		if kind.name == faultHostLoss {
			fault.ReplaceAfterSeconds = int(replaceAfter / time.Second)
			fault.DurationSeconds = fault.ReplaceAfterSeconds + report.MaxReplacementSeconds
		}
		planned.faults = append(planned.faults, fault)
		planned.kinds = append(planned.kinds, kind)
		planned.totalSeconds = fault.GetEndSeconds() + int(config.FaultGap/time.Second)
	}
	return planned
}

// listPhases returns the periods of "steady", of each fault, and of "after-" with the name of each fault.
func (s schedule) listPhases() map[string]loadgen.Period {
	newPeriod := func(start, end int) loadgen.Period {
		return loadgen.Period{Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second}
	}
	phases := map[string]loadgen.Period{"steady": newPeriod(0, s.steadySeconds)}
	for _, fault := range s.faults {
		faultEnd := fault.StartSeconds + fault.DurationSeconds
		phases[fault.Name] = newPeriod(fault.StartSeconds, faultEnd)
		phases["after-"+fault.Name] = newPeriod(faultEnd, fault.GetEndSeconds())
	}
	return phases
}

// findPhase returns an element of listPhases, or an empty period.
func (s schedule) findPhase(name string) (period loadgen.Period, exists bool) {
	period, exists = s.listPhases()[name]
	return period, exists
}
