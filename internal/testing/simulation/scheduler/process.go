package scheduler

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

const (
	// WallClockOrigin is an arbitrary time of day, in nanoseconds since the Unix epoch.
	WallClockOrigin = 1_800_000_000 * time.Second
	// maxRuntimeCallCount turns a loop that never blocks into a failure of its seed.
	maxRuntimeCallCount = 1_000_000
)

// Process is the platform.Runtime of one simulated process.
type Process struct {
	// ClockOffset is added to WallClock.
	ClockOffset time.Duration
	// AfterEvent, if set, is called after each callback and each time slice of a task, until Terminate.
	AfterEvent func()

	scheduler    *Scheduler
	isPaused     bool
	isTerminated bool
	// deferred holds the events that became due during the pause.
	deferred []*event
}

// NewProcess returns a process without tasks.
func (s *Scheduler) NewProcess() *Process { return &Process{scheduler: s} }

// Now implements platform.Runtime.
func (p *Process) Now() time.Duration {
	if p.scheduler.runtimeCallCount++; p.scheduler.runtimeCallCount == maxRuntimeCallCount {
		panic("busy loop: a task keeps calling the runtime without blocking")
	}
	return p.scheduler.now
}

// WallClock implements platform.Runtime.
func (p *Process) WallClock() uint64 { return uint64(WallClockOrigin + p.Now() + p.ClockOffset) }

// Random implements platform.Runtime.
func (p *Process) Random() uint64 { return p.scheduler.Random.Uint64() }

// NewSignal implements platform.Runtime.
func (p *Process) NewSignal() platform.Signal { return &signal{process: p} }

// Yield implements platform.Runtime. It does nothing, because computation takes no virtual time.
func (p *Process) Yield() {}

// Go implements platform.Runtime.
func (p *Process) Go(body func()) {
	if !p.isTerminated {
		started := p.scheduler.allocateTask()
		started.process, started.body = p, body
		started.wakeAfter(0)
	}
}

// Dispatch calls callback, which must not block, now or after Resume. It does nothing after Terminate.
func (p *Process) Dispatch(callback func()) {
	switch {
	case p.isTerminated:
	case p.isPaused:
		p.deferred = append(p.deferred, &event{callback: func() { p.Dispatch(callback) }})
	default:
		callback()
		p.finishEvent()
	}
}

func (p *Process) finishEvent() {
	if p.AfterEvent != nil && !p.isTerminated {
		p.AfterEvent()
	}
}

// Pause defers the events of the process, like SIGSTOP. Its clocks keep running.
func (p *Process) Pause() { p.isPaused = !p.isTerminated }

// Resume ends a Pause.
func (p *Process) Resume() {
	for _, deferred := range p.deferred {
		p.scheduler.enqueue(deferred, p.scheduler.now)
	}
	p.isPaused, p.deferred = false, nil
}

// Terminate ends the process, like SIGKILL. Each task unwinds from its current or next wait.
func (p *Process) Terminate() {
	p.isTerminated, p.isPaused, p.deferred = true, false, nil
	for _, current := range p.scheduler.tasks {
		if current.process == p && current != p.scheduler.runningTask {
			current.wakeAfter(0)
		}
	}
}

// IsPaused reports whether the process is between Pause and Resume.
func (p *Process) IsPaused() bool { return p.isPaused }

// IsTerminated reports whether Terminate has been called.
func (p *Process) IsTerminated() bool { return p.isTerminated }
