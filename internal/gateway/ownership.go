package gateway

import (
	"runtime"
	"sync/atomic"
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
	iterationCount          int
	// largeValueBytes is the size of the values above maxSmallValueBytes whose operations have ended in this window.
	largeValueBytes atomic.Int64
}

// recordValue may be called by any goroutine.
func (m *ownershipMeter) recordValue(value []byte) {
	if len(value) > maxSmallValueBytes {
		m.largeValueBytes.Add(int64(len(value)))
	}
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
	meter.iterationCount++
	elapsed := now - meter.startTime
	if elapsed < pacing.OwnershipWindow {
		return
	}
	cpuTime := process.ReadCPUTime()
	load := pacing.OwnerLoad{
		Utilization:    1 - float64(meter.waitTime)/float64(elapsed),
		CoreCount:      float64(cpuTime-meter.startCPUTime) / float64(elapsed),
		IterationTime:  (elapsed - meter.waitTime) / time.Duration(meter.iterationCount),
		ProcessorCount: runtime.GOMAXPROCS(0),
		LargeValueRate: float64(meter.largeValueBytes.Swap(0)) / elapsed.Seconds(),
	}
	d.setOwnership(meter.policy.ChooseOwnership(d.ownsReactor, load))
	meter.startTime, meter.startCPUTime, meter.waitTime, meter.iterationCount = now, cpuTime, 0, 0
}

// setOwnership is called only between two waits, when no other goroutine reads ownsReactor.
func (d *dispatcher) setOwnership(ownsReactor bool) {
	switch {
	case ownsReactor == d.ownsReactor:
		return
	case ownsReactor:
		d.poller.SetWakeups(false)
		d.reactor.Acquire()
	default:
		d.reactor.Release()
	}
	d.ownsReactor = ownsReactor
}
