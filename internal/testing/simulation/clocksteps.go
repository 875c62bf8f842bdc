package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const forwardStepCountName = "fault: short forward step of three or more clocks"

// lastingClockFaults can leave any number of clocks wrong for longer than the minimum age of R29.
var lastingClockFaults = []fault{
	{"clock jump", injectClockJump(time.Millisecond, year)},
	{"clock jump by years", injectClockJump(year, 40*year)},
	{"clock step", (*run).injectClockStep},
}

var shortClockStep = fault{"short clock step", (*run).injectShortClockStep}

// clockSteps describes the steps of a run. A step changes a random set of clocks, and later restores them.
type clockSteps struct {
	// areShort reports that shortClockStep is the run's only clock fault, and that all cycles have one minimum age.
	areShort          bool
	isActive          bool
	hasSteppedForward bool
	// exemptStartTime and exemptEndTime are the logical times of a short forward step of at least three clocks.
	exemptStartTime, exemptEndTime int64
}

// startClockStep gives random machines and clients offset or half of it. It returns their number, and the function
// that ends the step.
func (r *run) startClockStep(offset time.Duration) (clockCount int, end func()) {
	var restorations []func()
	probability := drawElement(r.Scheduler, 0.2, 0.6, 1)
	stepClock := func(setOffset func(time.Duration), previous time.Duration) {
		if r.DrawBool(probability) {
			setOffset(drawElement(r.Scheduler, offset, offset/2))
			restorations = append(restorations, func() { setOffset(previous) })
		}
	}
	for _, victim := range r.machines {
		stepClock(victim.setClockOffset, victim.clockOffset)
	}
	for _, victim := range r.clients {
		stepClock(victim.setClockOffset, victim.ClockOffset)
	}
	r.clockSteps.isActive = true
	return len(restorations), func() {
		for _, restore := range restorations {
			restore()
		}
		r.clockSteps.isActive = false
	}
}

func (r *run) injectClockStep(count func()) {
	if !r.clockSteps.isActive {
		offset := r.DrawDuration(time.Millisecond, year)
		_, end := r.startClockStep(drawElement(r.Scheduler, offset, -offset))
		r.scheduleEnd(end)
		count()
	}
}

// injectShortClockStep steps clocks for less than the minimum age. Only one step of a run goes forward: to a member
// that other faults keep from sampling in between, two would be one long step.
func (r *run) injectShortClockStep(count func()) {
	steps, minAge := &r.clockSteps, r.config.reclamation.MinAge
	if steps.isActive {
		return
	}
	offset := -r.DrawDuration(time.Second, year)
	if !steps.hasSteppedForward && r.DrawBool(0.4) {
		steps.hasSteppedForward, offset = true, -offset
	}
	clockCount, restoreClocks := r.startClockStep(offset)
	startTime := r.recorder.advanceClock()
	end := sync.OnceFunc(func() {
		restoreClocks()
		if offset > 0 && clockCount >= quorum.Size {
			r.counts[forwardStepCountName]++
			steps.exemptStartTime, steps.exemptEndTime = startTime, r.recorder.advanceClock()
		}
	})
	r.faultEnds = append(r.faultEnds, end)
	r.Schedule(r.DrawDuration(minAge/4, minAge-time.Millisecond), end)
	count()
	r.injectFault(reclaimAction)
}

// checkClockStepsHaveNoLastingEffect requires current PutAts to succeed on every shard and name after short steps.
func (r *run) checkClockStepsHaveNoLastingEffect() {
	if !r.clockSteps.areShort {
		return
	}
	r.RunFor(2 * time.Second) // A counter of R2 can be 1 s ahead.
	if floor, now := r.versions.merged.GetHighestFloor(), r.getTimestamp(0); floor > now {
		r.Fail(fmt.Errorf("%w: floor %d is ahead of the time %d", errNoProgress, floor, now))
	}
	caller := r.startClient(livenessTimeout / 2)
	if !r.awaitProgress("a new client to connect", caller.isReady) {
		return
	}
	names := slices.DeleteFunc(slices.Concat(r.listNamePerShard(), r.workload.names), r.mayHaveFutureVersion)
	putAts := newOperations(coordinator.KindPutAt, names)
	for _, putAt := range putAts {
		putAt.timestamp = r.getTimestamp(0)
	}
	r.requireSuccess(caller, putAts)
}

// mayHaveFutureVersion reports whether name was written while three clocks were ahead, or with a timestamp that is
// valid and still in the future.
func (r *run) mayHaveFutureVersion(name string) bool {
	return slices.ContainsFunc(r.recorder.operations, func(o *operation) bool {
		isDuringStep := r.clockSteps.exemptStartTime < o.startTime && o.startTime < r.clockSteps.exemptEndTime
		isNearFuture := r.getTimestamp(0) <= o.timestamp && o.timestamp <= r.getTimestamp(time.Minute)
		return o.name == name && !o.kind.IsRead() && (isDuringStep || isNearFuture)
	})
}
