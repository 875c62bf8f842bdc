package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	forwardStepCountName = "fault: short forward step of three or more clocks"

	// stepRoundCount is the number of clock steps after the other faults, each with callsPerStep calls.
	stepRoundCount = 3
	callsPerStep   = 12
	// resamplingDelay is the time in which each member of a healthy group replaces its samples of a step (R29): the
	// lifetime of a reading, which is 6 s, and two heartbeats.
	resamplingDelay = 8 * time.Second
)

// stepRoundKinds lists each kind as often as its weight.
var stepRoundKinds = []coordinator.Kind{
	coordinator.KindGet, coordinator.KindPut, coordinator.KindDelete,
	coordinator.KindPutAt, coordinator.KindPutAt, coordinator.KindDeleteAt, coordinator.KindDeleteAt,
}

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
	// exemptStartTime and exemptEndTime are the logical times of the last short forward step of three or more clocks.
	exemptStartTime, exemptEndTime int64
}

// startClockStep gives random machines and clients one of offsets or half of it. It returns the number of fast clocks
// that one operation can read, and the function that ends the step.
func (r *run) startClockStep(offsets ...time.Duration) (fastClockCount int, end func()) {
	var restorations []func()
	probability := drawElement(r.Scheduler, 0.2, 0.6, 1)
	stepClock := func(setOffset func(time.Duration), previous time.Duration) (isFast bool) {
		if !r.DrawBool(probability) {
			return false
		}
		offset := drawElement(r.Scheduler, offsets...)
		setOffset(drawElement(r.Scheduler, offset, offset/2))
		restorations = append(restorations, func() { setOffset(previous) })
		return offset > 0
	}
	for _, victim := range r.clients {
		if stepClock(victim.setClockOffset, victim.ClockOffset) {
			fastClockCount = 1 // An operation has one coordinator.
		}
	}
	for _, victim := range r.machines {
		if stepClock(victim.setClockOffset, victim.clockOffset) {
			fastClockCount++
		}
	}
	r.clockSteps.isActive = true
	return fastClockCount, func() {
		for _, restore := range restorations {
			restore()
		}
		r.clockSteps.isActive = false
	}
}

// drawStepOffsets returns the offsets of a step that goes forward, back, or forward on most clocks and back on others.
func (r *run) drawStepOffsets(minOffset time.Duration) []time.Duration {
	offset := r.DrawDuration(minOffset, year)
	return drawElement(r.Scheduler, [][]time.Duration{{offset}, {offset}, {-offset}, {offset, offset, -offset}}...)
}

func (r *run) injectClockStep(count func()) {
	if !r.clockSteps.isActive {
		_, end := r.startClockStep(r.drawStepOffsets(time.Millisecond)...)
		r.scheduleEnd(end)
		count()
	}
}

// injectShortClockStep goes forward only once in a run: to a member that other faults keep from sampling in between,
// two such steps would be one long step. runStepRound repeats them when the faults have ended.
func (r *run) injectShortClockStep(count func()) {
	steps := &r.clockSteps
	if steps.isActive {
		return
	}
	offsets := r.drawStepOffsets(time.Second)
	if steps.hasSteppedForward {
		offsets = []time.Duration{-offsets[0].Abs()}
	}
	steps.hasSteppedForward = steps.hasSteppedForward || slices.Max(offsets) > 0
	r.startShortClockStep(offsets)
	count()
	r.injectFault(reclaimAction)
}

// startShortClockStep steps clocks for less than the minimum age, and returns that duration.
func (r *run) startShortClockStep(offsets []time.Duration) time.Duration {
	steps, minAge := &r.clockSteps, r.config.reclamation.MinAge
	fastClockCount, restoreClocks := r.startClockStep(offsets...)
	startTime := r.recorder.advanceClock()
	end := sync.OnceFunc(func() {
		restoreClocks()
		if fastClockCount >= quorum.Size {
			r.counts[forwardStepCountName]++
			steps.exemptStartTime, steps.exemptEndTime = startTime, r.recorder.advanceClock()
		}
	})
	r.faultEnds = append(r.faultEnds, end)
	duration := r.DrawDuration(minAge/4, minAge-time.Millisecond)
	r.Schedule(duration, end)
	return duration
}

// checkClockStepsHaveNoLastingEffect checks the steps that ran beside the other faults, and then further ones.
func (r *run) checkClockStepsHaveNoLastingEffect() {
	if !r.clockSteps.areShort {
		return
	}
	r.checkCurrentPutAtsSucceed()
	original := r.workload
	r.workload.kinds = stepRoundKinds
	r.clients = []*client{r.startRandomClient(), r.startRandomClient()}
	for roundIndex := 0; roundIndex < stepRoundCount && r.Err() == nil; roundIndex++ {
		r.drawNames(fmt.Sprintf("step%d/", roundIndex)) // No earlier step exempts these.
		r.runStepRound()
		r.checkCurrentPutAtsSucceed()
	}
	r.workload = original
}

// runStepRound runs calls before, during and after one short step, beside a move and a reclaim command.
func (r *run) runStepRound() {
	runCalls := func(callCount int, interval time.Duration) {
		for ; callCount > 0 && r.awaitClient(); callCount-- {
			r.startRandomCall()
			r.RunFor(r.DrawJitter(interval))
		}
	}
	r.RunFor(resamplingDelay)
	runCalls(callsPerStep/3, r.config.networkLatency)
	interval := r.startShortClockStep(r.drawStepOffsets(time.Second)) / callsPerStep
	r.counts["fault: "+shortClockStep.name]++
	for _, action := range drawElement(r.Scheduler, [][]fault{
		{moveAction, reclaimAction}, {reclaimAction, moveAction},
	}...) {
		runCalls(callsPerStep/3, interval)
		r.injectFault(action)
	}
	runCalls(callsPerStep*2/3, interval)
	r.awaitProgress("the step, its calls and its commands to end", func() bool {
		return !r.clockSteps.isActive && len(r.operator.listRunningCommands()) == 0 && r.areClientsIdle()
	})
}

// checkCurrentPutAtsSucceed covers every shard, and every name of the workload that is not exempt.
func (r *run) checkCurrentPutAtsSucceed() {
	r.RunFor(2 * time.Second) // A counter of R2 can be 1 s ahead.
	if floor, now := r.versions.merged.GetHighestFloor(), r.getTimestamp(0); floor > now {
		r.Fail(fmt.Errorf("%w: floor %d is ahead of the time %d", errNoProgress, floor, now))
	}
	caller, isConnected := r.connectNewClient()
	if !isConnected {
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
