// Package eventloop runs the blocking code of many connections on one goroutine.
//
// Each task is a coroutine that is suspended while its socket is not ready. Unlike a goroutine per connection, this
// involves no scheduler and wakes no thread per request, and it reads a socket only once it has input.
package eventloop

import (
	"iter"
	"slices"
	"sync/atomic"
	"time"
)

// deadlineCheckInterval is the time by which a timeout can be late.
const deadlineCheckInterval = 50 * time.Millisecond

// Loop resumes tasks whose sockets are ready. Except for Socket.Attach, one goroutine uses it and its tasks.
type Loop struct {
	poller  *poller
	current *Task
	// sockets is indexed by descriptor.
	sockets []socketState
	// blocked holds the tasks that are in RunBlocking.
	blocked           []*Task
	activeTaskCount   int
	nextDeadlineCheck time.Time
}

// socketState describes one descriptor. Its flags only decide whether a read is attempted, so they may be set wrongly.
type socketState struct {
	waiter                 *Task
	hasInput, isPeerClosed bool
}

// New returns an error unless IsSupported.
func New() (*Loop, error) {
	created, err := newPoller()
	if err != nil {
		return nil, err
	}
	return &Loop{poller: created}, nil
}

// Close releases the poller.
func (l *Loop) Close() { l.poller.close() }

// HasActiveTasks reports whether a task has started and not finished.
func (l *Loop) HasActiveTasks() bool { return l.activeTaskCount > 0 }

// Task is a function that can run repeatedly in a Loop.
type Task struct {
	loop *Loop
	next func() (struct{}, bool)
	// Release frees the coroutine of a task that is not active.
	Release     func()
	deadline    time.Time
	isUnblocked atomic.Bool
	yield       func(struct{}) bool
}

// NewTask returns a task that runs body once for each call of Start.
func (l *Loop) NewTask(body func()) *Task {
	task := &Task{loop: l}
	task.next, task.Release = iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		for isStarted := true; isStarted; isStarted = yield(struct{}{}) {
			body()
			l.activeTaskCount--
		}
	})
	return task
}

// Start runs an inactive task until it finishes or has to wait. It must not be called from a task.
func (t *Task) Start() {
	t.loop.activeTaskCount++
	t.resume()
}

func (t *Task) resume() {
	t.loop.current = t
	t.next()
}

// RunBlocking suspends the calling task while another goroutine runs function.
func (l *Loop) RunBlocking(function func()) {
	task := l.current
	l.blocked = append(l.blocked, task)
	go func() {
		function()
		task.isUnblocked.Store(true)
	}()
	task.yield(struct{}{})
}

// getState returns a pointer that is valid until a task runs.
func (l *Loop) getState(descriptor int) *socketState {
	if missingCount := descriptor + 1 - len(l.sockets); missingCount > 0 {
		l.sockets = append(l.sockets, make([]socketState, missingCount)...)
	}
	return &l.sockets[descriptor]
}

// waitForEvent suspends the calling task until descriptor has an event or deadline has passed.
func (l *Loop) waitForEvent(descriptor int, deadline time.Time) {
	l.current.deadline = deadline
	l.getState(descriptor).waiter = l.current
	l.current.yield(struct{}{})
}

func (l *Loop) resumeWaiter(state *socketState) {
	if task := state.waiter; task != nil {
		state.waiter = nil
		task.resume()
	}
}

// RunReadyTasks resumes the tasks that can continue, without waiting for any.
func (l *Loop) RunReadyTasks() {
	for descriptor, isPeerClosed := range l.poller.pollEvents {
		state := l.getState(descriptor)
		state.hasInput, state.isPeerClosed = true, isPeerClosed
		l.resumeWaiter(state)
	}
	for index, task := range slices.Backward(l.blocked) {
		if task.isUnblocked.CompareAndSwap(true, false) {
			l.blocked = slices.Delete(l.blocked, index, index+1)
			task.resume()
		}
	}
	now := time.Now()
	if now.Before(l.nextDeadlineCheck) {
		return
	}
	l.nextDeadlineCheck = now.Add(deadlineCheckInterval)
	for descriptor := range l.sockets {
		if state := l.getState(descriptor); state.waiter != nil && now.After(state.waiter.deadline) {
			l.resumeWaiter(state)
		}
	}
}
