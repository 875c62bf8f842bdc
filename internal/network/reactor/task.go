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

func (t *Task) setUtilization(utilization float64) {
	t.utilizationBits.Store(math.Float64bits(utilization))
}

// GetUtilization implements platform.Task.
func (t *Task) GetUtilization() float64 { return math.Float64frombits(t.utilizationBits.Load()) }

// Notify implements platform.Signal.
func (t *Task) Notify() {
	if !t.isNotified.Swap(true) && t.reactor.isBlocked.Load() {
		t.reactor.poller.interruptWait()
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
func (t *Task) resumeIfDue(now time.Duration) {
	t.wasNotified = t.isNotified.Swap(false)
	if !t.wasNotified && now < t.deadline {
		return
	}
	if t.resume == nil {
		body := t.body.Load()
		if body == nil {
			return
		}
		t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
			t.yield = yield
			(*body)()
		})
	}
	t.deadline = platform.NoTimeout // It stays so if the task returns.
	t.resume()
}
