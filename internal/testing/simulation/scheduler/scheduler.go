// Package scheduler implements platform.Runtime with coroutines and a virtual clock. One event runs at a time, in an
// order that depends only on the seed.
package scheduler

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// startTime is the initial value of the clock. platform.Runtime.Now must be positive.
const startTime = time.Hour

// Scheduler owns the clock, the random source and the event queue of one simulation. It is not safe for concurrent use.
type Scheduler struct {
	Random *rand.Rand
	// MaxWakeDelay bounds the random delay between a task becoming runnable and running.
	MaxWakeDelay time.Duration

	now          time.Duration
	queue        eventQueue
	lastSequence uint64
	runningTask  *task
	tasks        []*task
	idleTasks    []*task
	// runtimeCallCount counts the clock reads and waits of the current event.
	runtimeCallCount int
	digest           uint64
	failure          error
}

// New returns a Scheduler without events. The caller must call Close.
func New(seed uint64) *Scheduler {
	return &Scheduler{Random: rand.New(rand.NewPCG(seed, seed)), MaxWakeDelay: 20 * time.Microsecond, now: startTime}
}

// Now returns the virtual time.
func (s *Scheduler) Now() time.Duration { return s.now }

// Elapsed returns the virtual time since New.
func (s *Scheduler) Elapsed() time.Duration { return s.now - startTime }

// Schedule calls callback after delay. The callback must not block.
func (s *Scheduler) Schedule(delay time.Duration, callback func()) {
	s.enqueue(&event{callback: callback}, s.now+delay)
}

// enqueue adds an event to the queue, or moves it if it is already there.
func (s *Scheduler) enqueue(pending *event, dueTime time.Duration) {
	s.lastSequence++
	pending.dueTime, pending.sequence = dueTime, s.lastSequence
	if pending.isQueued {
		heap.Fix(&s.queue, pending.queueIndex)
	} else {
		heap.Push(&s.queue, pending)
	}
}

// RunUntil runs events until condition returns true. It returns false if timeout elapses first or Err is set.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	defer s.recordPanic()
	for deadline := s.now + timeout; s.failure == nil; {
		if condition() {
			return true
		}
		if len(s.queue) == 0 || s.queue[0].dueTime > deadline {
			s.now = deadline
			break
		}
		next, _ := heap.Pop(&s.queue).(*event)
		s.now, s.runtimeCallCount = next.dueTime, 0
		s.AddToDigest(uint64(s.now) ^ next.sequence)
		next.callback()
	}
	return false
}

// RunFor runs the events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// Fail stops the simulation, unless err is nil. Err keeps the first error.
func (s *Scheduler) Fail(err error) {
	if s.failure == nil && err != nil {
		s.failure = fmt.Errorf("at %v: %w", s.Elapsed(), err)
	}
}

// Err returns the first error passed to Fail, or the first panic of an event.
func (s *Scheduler) Err() error { return s.failure }

func (s *Scheduler) recordPanic() {
	if value := recover(); value != nil && value != (terminated{}) {
		s.Fail(fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
	}
}

// AddToDigest makes Digest depend on value.
func (s *Scheduler) AddToDigest(value uint64) {
	const fnvPrime = 1099511628211
	s.digest = (s.digest ^ value) * fnvPrime
}

// Digest returns a hash of the time and order of all events so far.
func (s *Scheduler) Digest() uint64 { return s.digest }

// DrawBool returns true with the given probability.
func (s *Scheduler) DrawBool(probability float64) bool {
	return probability > 0 && s.Random.Float64() < probability
}

// DrawDuration returns a log-uniformly distributed duration from shortest to longest, which are positive.
func (s *Scheduler) DrawDuration(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), s.Random.Float64()))
}

// DrawJitter returns a uniformly distributed duration from half of mean to one and a half times mean.
func (s *Scheduler) DrawJitter(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(s.Random.Int64N(int64(mean)+1))
}

// Close ends every coroutine.
func (s *Scheduler) Close() {
	for _, current := range s.tasks {
		if current.process != nil {
			current.process.isTerminated = true
		}
	}
	for _, current := range s.tasks {
		current.stop()
	}
}
