package scheduler

import (
	"iter"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// terminated is the panic value that unwinds a task of a terminated process.
type terminated struct{}

// task is a coroutine. It is reused for one body after another, which keeps its grown stack.
type task struct {
	scheduler *Scheduler
	wakeEvent event
	resume    func() (struct{}, bool)
	yield     func(struct{}) bool
	stop      func()

	// process and body are nil while the task is idle.
	process *Process
	body    func()
}

func (s *Scheduler) allocateTask() *task {
	if last := len(s.idleTasks) - 1; last >= 0 {
		reused := s.idleTasks[last]
		s.idleTasks = s.idleTasks[:last]
		return reused
	}
	created := &task{scheduler: s}
	created.wakeEvent.callback = created.runTimeSlice
	created.resume, created.stop = iter.Pull(created.runBodies)
	s.tasks = append(s.tasks, created)
	return created
}

func (t *task) runBodies(yield func(struct{}) bool) {
	t.yield = yield
	for isResumed := true; isResumed; isResumed = yield(struct{}{}) {
		t.runBody()
		t.process, t.body = nil, nil
		t.scheduler.idleTasks = append(t.scheduler.idleTasks, t)
	}
}

func (t *task) runBody() {
	defer t.scheduler.recordPanic()
	if !t.process.isTerminated {
		t.body()
	}
}

// runTimeSlice runs the task until it blocks or ends.
func (t *task) runTimeSlice() {
	process := t.process
	if process.isPaused {
		process.deferred = append(process.deferred, &t.wakeEvent)
		return
	}
	t.scheduler.runningTask = t
	t.resume()
	t.scheduler.runningTask = nil
	process.finishEvent()
}

// wakeAfter schedules a time slice after delay plus a random wake delay, unless one is due earlier.
func (t *task) wakeAfter(delay time.Duration) {
	s := t.scheduler
	dueTime := s.now + delay + 1 + time.Duration(s.Random.Int64N(int64(s.MaxWakeDelay)))
	if !t.wakeEvent.isQueued || dueTime < t.wakeEvent.dueTime {
		s.enqueue(&t.wakeEvent, dueTime)
	}
}

// signal implements platform.Signal.
type signal struct {
	process    *Process
	waiter     *task
	isNotified bool
}

func (s *signal) Notify() {
	if !s.isNotified && s.waiter != nil && !s.process.isTerminated {
		s.waiter.wakeAfter(0)
	}
	s.isNotified = true
}

func (s *signal) Wait(timeout time.Duration) (wasNotified bool) {
	now, caller := s.process.Now(), s.process.scheduler.runningTask
	switch {
	case s.process.isTerminated:
	case caller == nil || caller.process != s.process:
		panic("Signal.Wait was called outside a task of its process")
	case s.waiter != nil:
		panic("Signal.Wait was called by two tasks at once")
	case !s.isNotified:
		if timeout < platform.NoTimeout/2-now {
			caller.wakeAfter(max(timeout, 0))
		}
		s.waiter = caller
		caller.yield(struct{}{})
		s.waiter = nil
	}
	if s.process.isTerminated {
		panic(terminated{})
	}
	wasNotified, s.isNotified = s.isNotified, false
	return wasNotified
}
