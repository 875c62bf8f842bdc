package reactor

import (
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// Task implements platform.Task as a coroutine.
type Task struct {
	reactor         *Reactor
	body            atomic.Pointer[func()]
	isNotified      atomic.Bool
	utilizationBits atomic.Uint64
	// signal wakes the goroutine that resumes the task while the Reactor has no owner.
	signal platform.Signal

	// Only the task and the goroutine that resumes it use these fields.
	resume   func() (struct{}, bool)
	yield    func(struct{}) bool
	deadline time.Duration
	// wasNotified is the result of the current Wait.
	wasNotified bool
}

// Start implements platform.Task.
func (t *Task) Start(body func()) {
	t.body.Store(&body)
	t.Notify()
}

// SetUtilization sets the result of GetUtilization for the times at which the Reactor has an owner.
func (t *Task) SetUtilization(utilization float64) {
	t.utilizationBits.Store(math.Float64bits(utilization))
}

// GetUtilization implements platform.Task.
func (t *Task) GetUtilization() float64 {
	if !t.reactor.isOwned.Load() {
		return 0
	}
	return math.Float64frombits(t.utilizationBits.Load())
}

// Notify implements platform.Signal.
func (t *Task) Notify() {
	switch {
	case t.isNotified.Swap(true):
	case t.reactor.isOwned.Load() && t.reactor.isBlocked.Load():
		t.reactor.poller.interruptWait()
	default:
		t.signal.Notify()
	}
}

// Wait implements platform.Signal. Only the task may call it.
func (t *Task) Wait(timeout time.Duration) bool {
	now := platform.System{}.Now()
	t.deadline = now + min(timeout, platform.NoTimeout-now)
	t.yield(struct{}{})
	return t.wasNotified
}

// resumeIfDue runs the task until its next Wait, if it has a notification or has reached its deadline.
func (t *Task) resumeIfDue() (wasDue bool) {
	t.wasNotified = t.isNotified.Swap(false)
	if !t.wasNotified && (platform.System{}).Now() < t.deadline {
		return false
	}
	if t.resume == nil {
		body := t.body.Load()
		if body == nil {
			return false
		}
		t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			(*body)()
		})
	}
	t.deadline = platform.NoTimeout // It stays so if the task returns.
	t.resume()
	return true
}

func (t *Task) waitUntilDue() {
	if t.deadline == platform.NoTimeout {
		t.signal.Wait(platform.NoTimeout)
	} else {
		t.signal.Wait(t.deadline - platform.System{}.Now())
	}
}
