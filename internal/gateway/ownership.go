package gateway

import (
xx "github.com/korimo/quoreg/internal/pacing/x"
	"runtime"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/process"
)

// ownershipMeter measures the load from which pacing.OwnershipPolicy decides whether the dispatcher owns the reactor.
type ownershipMeter struct {
	policy                  pacing.OwnershipPolicy
	startTime, startCPUTime time.Duration
	waitTime                time.Duration
}

// waitInReactor is the wait of an iteration while the dispatcher owns the reactor.
func (d *dispatcher) waitInReactor(state waitState) {
	deadline := platform.NoTimeout
	if state == waitingForCalls {
		deadline = platform.System{}.Now() + maxPollDelay
	}
	d.ownership.waitTime += d.reactor.Wait(state == waitingForSockets, deadline)
}

// adjustOwnership follows each iteration of a dispatcher that has a reactor.
func (d *dispatcher) adjustOwnership() {
	meter, now := &d.ownership, platform.System{}.Now()
	elapsed := now - meter.startTime
	if elapsed < pacing.OwnershipWindow {
		return
	}
	cpuTime := process.ReadCPUTime()
	load := pacing.OwnerLoad{
		Utilization:    1 - float64(meter.waitTime)/float64(elapsed),
		CoreCount:      float64(cpuTime-meter.startCPUTime) / float64(elapsed),
		ProcessorCount: runtime.GOMAXPROCS(0),
	}
	if d.ownsReactor { // After a release, the next owner thus starts with the longest flush interval.
		d.reactor.GetTask().SetUtilization(load.Utilization)
d.reactor.SetHot(xx.Hot>0 && load.ProcessorCount>1 && load.Utilization>0.3)
	}
	d.setOwnership(meter.policy.ChooseOwnership(d.ownsReactor, load))
	meter.startTime, meter.startCPUTime, meter.waitTime = now, cpuTime, 0
}

// setOwnership is called only between two waits, when no other goroutine reads ownsReactor.
func (d *dispatcher) setOwnership(ownsReactor bool) {
	switch {
	case ownsReactor == d.ownsReactor:
		return
	case ownsReactor:
		d.poller.setWakeups(false)
		d.reactor.Acquire()
	default:
		d.reactor.Release()
	}
	d.ownsReactor = ownsReactor
}
