package gateway

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// maxResultBytes limits the large values that one call fetches, and those that a connection holds before it
	// postpones further reads. A few bytes of request can ask for 1 MiB of reply.
	maxResultBytes = 4 << 20
	// maxResumedReadCount is the number of postponed reads that run at once when their replies are due.
	maxResumedReadCount = 16
)

// call is a coordinator.Call with one run for each operation.
type call struct {
	coordinator.Call
	runs          []run
	resultBuffers [][]byte // Reusable buffers for small results, by operation index.
	isWrite       bool
	isRetry       bool
	hasSuccessor  bool          // Some run had a later access waiting for it when the call was submitted.
	fullDeadline  time.Duration // Call.Deadline may be earlier; see submitCalls.
	scheduler     *scheduler
	nextEnded     *call
}

var callPool pool[call]

// scheduler runs the accesses of one connection concurrently across names and in order per name. The unfinished
// accesses to a name form a queue, of which only the first run is submitted.
type scheduler struct {
	backend     Backend
	timeout     time.Duration
	isAbandoned func() bool
	progress    platform.Signal      // Wakes the responder.
	endedCalls  atomic.Pointer[call] // A stack linked by nextEnded.
	resultBytes atomic.Int64         // The total largeResultBytes of the accesses that are done and not yet encoded.

	mutex     sync.Mutex
	names     *nameTable // Nil while every access is done.
	openCalls []*call    // Calls under construction; empty while mutex is free.
}

// scheduleBatch queues the accesses of added, and starts those whose names have no earlier unfinished access.
func (s *scheduler) scheduleBatch(added *batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.names == nil {
		s.names = nameTablePool.get()
	}
	// All accesses are linked before any starts, so that runs are as long as possible.
	for index := range added.accesses {
		current := &added.accesses[index]
		if previous := s.names.swapLast(current); previous != nil {
			previous.next = current
		} else {
			current.isRunnable = true
		}
	}
	for index := range added.accesses {
		if current := &added.accesses[index]; current.isRunnable {
			s.startOrPostponeRun(current, added.deadline)
		}
	}
	s.submitCalls()
}

// applyResults completes the accesses of the calls that have ended, and starts their successors.
func (s *scheduler) applyResults() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var readDeadline time.Duration
	for ended := s.endedCalls.Swap(nil); ended != nil; ended = ended.release() {
		ended.runs[0].first.batch.recordCall(&ended.Call)
		for index, endedRun := range ended.runs {
			operation := &ended.Operations[index]
			if ended.Deadline < ended.fullDeadline && errors.Is(operation.Err, register.ErrUnavailable) {
				s.startRun(endedRun.first, ended.fullDeadline).isRetry = true
				continue
			}
			successor := s.finishRun(endedRun, operation)
			if successor == nil {
				continue
			}
			deadline := successor.batch.deadline
			// A call ends with its slowest operation. A read of an available name gets a new timeout, so that it does
			// not fail because its predecessor shared a call with an unavailable name.
			if operation.Err == nil && !isWriteKind(successor.kind) {
				if readDeadline == 0 {
					readDeadline = s.computeDeadline()
				}
				deadline = readDeadline
			}
			s.startOrPostponeRun(successor, deadline)
		}
	}
	s.submitCalls()
	if s.names != nil && s.names.entryCount == 0 {
		nameTablePool.put(s.names)
		s.names = nil
	}
}

// finishRun records the result of operation, and returns the access that waited for it, or nil.
func (s *scheduler) finishRun(ended run, operation *coordinator.Operation) *access {
	if errors.Is(operation.Err, coordinator.ErrResultLimit) {
		ended.first.isRunnable = true
		return nil
	}
	if resultBytes := ended.setResults(operation); resultBytes > 0 {
		s.resultBytes.Add(int64(resultBytes))
	}
	if ended.last.next == nil {
		s.names.removeEntry(ended.last)
	}
	return ended.last.next
}

// resumeReads starts the first postponed reads among accesses if accesses[0], whose reply is due, is one of them.
func (s *scheduler) resumeReads(accesses []access) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !accesses[0].isRunnable {
		return
	}
	deadline := s.computeDeadline()
	for index, readCount := 0, 0; index < len(accesses) && readCount < maxResumedReadCount; index++ {
		if accesses[index].isRunnable {
			s.startRun(&accesses[index], deadline).ResultLimitBytes = 0
			readCount++
		}
	}
	s.submitCalls()
}

func (s *scheduler) computeDeadline() time.Duration { return platform.System{}.Now() + s.timeout }

func (s *scheduler) startOrPostponeRun(first *access, deadline time.Duration) {
	if first.kind == coordinator.KindGet && s.resultBytes.Load() > maxResultBytes {
		first.isRunnable = true
		s.progress.Notify()
		return
	}
	s.startRun(first, deadline)
}

// startRun adds the run that starts at first to an open call, which it returns.
func (s *scheduler) startRun(first *access, deadline time.Duration) *call {
	first.isRunnable = false
	planned, kind, value := planRun(first)
	open := s.getOpenCall(isWriteKind(kind), deadline)
	if index := len(open.runs); kind == coordinator.KindGet && index < len(open.resultBuffers) {
		value = open.resultBuffers[index]
	}
	open.runs = append(open.runs, planned)
	open.hasSuccessor = open.hasSuccessor || planned.last.next != nil
	open.Operations = append(open.Operations, coordinator.Operation{})
	operation := &open.Operations[len(open.Operations)-1]
	operation.Kind, operation.Name, operation.Value = kind, first.name, value
	return open
}

// getOpenCall keeps reads and writes in separate calls, so that the successor of a read does not wait for a sync.
func (s *scheduler) getOpenCall(isWrite bool, deadline time.Duration) *call {
	for _, open := range s.openCalls {
		if open.isWrite == isWrite && open.fullDeadline == deadline {
			return open
		}
	}
	open := callPool.get()
	if open.Done == nil {
		open.Done = open.notifyScheduler
	}
	open.scheduler, open.Deadline, open.fullDeadline = s, deadline, deadline
	open.isWrite, open.isRetry, open.hasSuccessor = isWrite, false, false
	open.IsAbandoned, open.ResultLimitBytes = func(bool) bool { return s.isAbandoned() }, maxResultBytes
	s.openCalls = append(s.openCalls, open)
	return open
}

// submitCalls first gives reads with successors only a part of the timeout, and applyResults retries those that fail.
// Otherwise one unavailable name would hold the call until the writes that wait for its other names had timed out.
func (s *scheduler) submitCalls() {
	for index, open := range s.openCalls {
		if open.hasSuccessor && !open.isWrite && !open.isRetry && len(open.runs) > 1 {
			open.Deadline -= s.timeout / 4 * 3
		}
		s.openCalls[index] = nil
		s.backend.Submit(&open.Call)
	}
	s.openCalls = s.openCalls[:0]
}

// notifyScheduler takes no lock, because the coordinator may call it inside Submit.
func (c *call) notifyScheduler() {
	owner := c.scheduler
	for {
		c.nextEnded = owner.endedCalls.Load()
		if owner.endedCalls.CompareAndSwap(c.nextEnded, c) {
			owner.progress.Notify()
			return
		}
	}
}

// release returns c to the pool, and returns the next ended call.
func (c *call) release() *call {
	for index := range c.Operations {
		if index == len(c.resultBuffers) {
			c.resultBuffers = append(c.resultBuffers, nil)
		}
		if operation := &c.Operations[index]; operation.Kind == coordinator.KindGet {
			c.resultBuffers[index] = operation.Value[:0]
			if cap(operation.Value) > maxSmallValueBytes { // The accesses own a large result.
				c.resultBuffers[index] = nil
			}
		}
	}
	next := c.nextEnded
	clear(c.Operations)
	clear(c.runs)
	c.Operations, c.runs, c.scheduler, c.IsAbandoned, c.nextEnded = c.Operations[:0], c.runs[:0], nil, nil, nil
	callPool.put(c)
	return next
}
