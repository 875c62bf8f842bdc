// Package reactor lets one goroutine, its owner, read a set of sockets and run one task between its other work.
//
// While a processor is idle, the Go scheduler wakes a thread for each goroutine that becomes runnable, and the data of
// a request then moves between the caches of two cores. Stages that together need less than one core are cheaper and
// no slower on one goroutine (journal/gateway-speed.md). Without an owner, one goroutine of the Reactor does both.
package reactor

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// Reactor lasts as long as its process. Only its owner may call Poll, Wait and Release.
type Reactor struct {
	poller *poller
	task   Task

	// isOwned is true from Acquire to Release, and ends the goroutine of background.
	isOwned    atomic.Bool
	background sync.WaitGroup
	// isBlocked is true during a wait, except while that reads sockets.
	isBlocked, isInterrupted atomic.Bool
	// checkCallback is checkEvents. It is bound once, because a method value allocates.
	checkCallback func(uintptr) bool
	// readTime is the part of the current wait in which it has read sockets.
	readTime time.Duration
	// idleTime is the sum of the waits since windowStartTime, without their reads.
	idleTime, windowStartTime time.Duration

	mutex   sync.Mutex
	sockets map[int]*socket // sockets is keyed by descriptor.
}

// New returns a Reactor without an owner, or an error unless IsSupported.
func New() (*Reactor, error) {
	created, err := newPoller()
	if err != nil {
		return nil, err
	}
	r := &Reactor{poller: created, sockets: map[int]*socket{}}
	r.task = Task{reactor: r, deadline: platform.NoTimeout}
	r.checkCallback = r.checkEvents
	r.Release()
	return r, nil
}

// GetTask returns the task of r.
func (r *Reactor) GetTask() *Task { return &r.task }

// AddOwnerDescriptor lets Wait return when descriptor is readable. It may be called once.
func (r *Reactor) AddOwnerDescriptor(descriptor int) error {
	return r.poller.addOwnerDescriptor(descriptor)
}

// Acquire makes the calling goroutine the owner. It waits until the current reads and step of the task have ended.
func (r *Reactor) Acquire() {
	r.isOwned.Store(true)
	r.Interrupt()
	r.background.Wait()
	// The other work of the owner is still unknown, and must not saturate it before the first window ends.
	r.startWindow(platform.System{}.Now(), 1)
}

// Release ends the ownership, so that the sockets and the task use another core than the owner's other work.
func (r *Reactor) Release() {
	r.isOwned.Store(false)
	r.background.Go(func() {
		for !r.isOwned.Load() {
			r.Wait(false, platform.NoTimeout)
			r.Poll()
		}
	})
}

// Poll reads the sockets that have input, and then resumes the task if that is due. It does not wait.
func (r *Reactor) Poll() {
	r.readSockets()
	now := platform.System{}.Now()
	if elapsed := now - r.windowStartTime; elapsed >= pacing.OwnershipWindow {
		r.startWindow(now, 1-float64(r.idleTime)/float64(elapsed))
	}
	r.task.resumeIfDue(now)
}

// startWindow starts a measurement at now. Until it ends, the task has utilization.
func (r *Reactor) startWindow(now time.Duration, utilization float64) {
	r.idleTime, r.windowStartTime = 0, now
	r.task.setUtilization(utilization)
}

// readSockets reports whether an event was that of the timer or of the owner's descriptor, or further ones are pending.
func (r *Reactor) readSockets() (hasOtherEvent bool) {
	return r.poller.pollEvents(func(descriptor int, events eventSet) {
		r.mutex.Lock()
		polled := r.sockets[descriptor]
		r.mutex.Unlock()
		if polled != nil { // An event of a closed socket with the same descriptor causes only an empty read.
			polled.handleEvents(events)
		}
	})
}

// Wait reads sockets until the task is due, deadline passes or Interrupt is called, and may return earlier. If
// includesOwnerDescriptor is true, it also returns when that descriptor is readable. deadline is a time of
// platform.System, or platform.NoTimeout. idleTime excludes the reads.
func (r *Reactor) Wait(includesOwnerDescriptor bool, deadline time.Duration) (idleTime time.Duration) {
	startTime, deadline := platform.System{}.Now(), min(deadline, r.task.deadline)
	if r.task.isNotified.Load() || startTime >= deadline {
		return 0
	}
	r.readTime = 0
	r.poller.waitForEvents(includesOwnerDescriptor, deadline, r.checkCallback)
	r.isBlocked.Store(false)
	r.isInterrupted.Store(false)
	idleTime = platform.System{}.Now() - startTime - r.readTime
	r.idleTime += idleTime
	return idleTime
}

// checkEvents runs at the start of a wait and after each wakeup. It sets isBlocked before it loads the flags, and the
// other goroutines set a flag before they load isBlocked, so one of the two notices the other.
func (r *Reactor) checkEvents(uintptr) (isFinished bool) {
	r.isBlocked.Store(false)
	startTime := platform.System{}.Now()
	isFinished = r.readSockets()
	r.readTime += platform.System{}.Now() - startTime
	r.isBlocked.Store(true)
	return isFinished || r.isInterrupted.Load() || r.task.isNotified.Load()
}

// Interrupt ends the current or next Wait. Any goroutine may call it.
func (r *Reactor) Interrupt() {
	r.isInterrupted.Store(true)
	if r.isBlocked.Load() {
		r.poller.interruptWait()
	}
}
