package gateway

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// scheduler runs the accesses of one connection concurrently across names and in order per name. The unfinished
// accesses to a name form a queue, of which only the first run is submitted.
type scheduler struct {
	clock    *turnClock
	throttle *throttle
	batches  *batchQueue
	results  *resultMeter

	calls callSet
	names *nameTable // names is nil unless accesses of several batches have overlapped.

	deferredWrites delayed.WaitQueue[deferredWrite]
}

// scheduleBatch queues the accesses of added, and starts those whose names have no earlier unfinished access.
func (s *scheduler) scheduleBatch(added *batch) {
	// All accesses are linked before any starts, so that runs are as long as possible.
	s.calls.expectedRunCount = s.linkAccesses(added)
	for index := range added.accesses {
		if current := &added.accesses[index]; current.isRunnable {
			s.startOrPostponeRun(current, added.deadline)
		}
	}
	s.calls.submitCalls()
}

// linkAccesses appends each access of added, which is the last batch, to the queue of its name. It returns
// the number of queues that were empty, or 0 for a single access.
//
// Most connections have one batch at a time. Such a batch returns the table at once, so that the next connection finds
// it in the cache. The table is rebuilt only if another batch follows before this one is answered.
func (s *scheduler) linkAccesses(added *batch) (newRunCount int) {
	isOnlyBatch := added == s.batches.first
	if isOnlyBatch && s.names == nil && len(added.accesses) == 1 {
		added.accesses[0].isRunnable = !added.accesses[0].isDone
		return 0
	}
	if s.names == nil {
		s.names = nameTablePool.Get()
		for earlier := s.batches.first; earlier != added; earlier = earlier.next {
			s.names.prepareInsertion(earlier.accesses)
			s.names.addLastAccesses(earlier.accesses)
		}
	}
	s.names.prepareInsertion(added.accesses)
	for index := range added.accesses {
		current := &added.accesses[index]
		if current.isDone {
			continue
		}
		if previous := s.names.swapLast(current); previous != nil {
			previous.next = current
		} else {
			current.isRunnable = true
			newRunCount++
		}
	}
	if isOnlyBatch {
		s.names.removeAll(added.accesses)
	}
	s.releaseEmptyNameTable()
	return newRunCount
}

func (s *scheduler) releaseEmptyNameTable() {
	if s.names != nil && s.names.entryCount == 0 {
		nameTablePool.Put(s.names)
		s.names = nil
	}
}

// applyResults completes the accesses of the calls that have ended, and starts their successors.
func (s *scheduler) applyResults() {
	ended := s.calls.takeEndedCalls()
	if ended == nil {
		return
	}
	for ; ended != nil; ended = s.calls.releaseCall(ended) {
		s.finishCall(ended)
	}
	s.calls.submitCalls()
	s.releaseEmptyNameTable()
}

// discardResults replaces applyResults once the connection is closed. It reports whether all calls have ended.
func (s *scheduler) discardResults() (isIdle bool) {
	for ended := s.calls.takeEndedCalls(); ended != nil; ended = s.calls.releaseCall(ended) {
		for index := range ended.Operations {
			s.countFailure(ended.Operations[index].Err)
		}
	}
	return s.calls.submittedCount == 0
}

// releaseMemory requires that all calls have ended.
func (s *scheduler) releaseMemory() {
	s.results.releaseMemory()
	s.names, s.deferredWrites = nil, delayed.WaitQueue[deferredWrite]{}
}

// finishCall completes each run of ended, or repeats it if its error is not final.
func (s *scheduler) finishCall(ended *call) {
	ended.prefetchResults(s.batches)
	ended.runs[0].first.batch.recordCall(ended)
	if s.clock.now >= ended.fullDeadline && ended.hasTimedOutOperation() {
		s.throttle.recordTimeout()
	}
	if ended.isWrite {
		ended.check.RecordResults(ended.Operations)
	}
	var resultCount, resultBytes int
	for index, endedRun := range ended.runs {
		ended.prefetchLaterRun(index)
		operation := &ended.Operations[index]
		s.calls.server.dispatcher.ownership.recordValue(operation.Value)
		if operation.Kind == coordinator.KindGet && operation.Err == nil {
			resultCount, resultBytes = resultCount+1, resultBytes+len(operation.Value)
		}
		switch {
		case operation.Kind.IsTimestamped():
			s.finishTimestampedRun(endedRun, operation)
		case operation.Err == nil:
			s.finishRun(endedRun, operation)
		case ended.Deadline < ended.fullDeadline && errors.Is(operation.Err, register.ErrUnavailable):
			s.startRun(endedRun.first, ended.fullDeadline).isRetry = true
		case errors.Is(operation.Err, coordinator.ErrResultLimit):
			endedRun.first.isRunnable = true
		case errors.Is(operation.Err, register.ErrUnknownOutcome):
			s.finishRun(endedRun, operation)
		case ended.wasDeferred && errors.Is(operation.Err, coordinator.ErrAbandoned) &&
			s.clock.now < ended.fullDeadline:
			s.deferWrite(ended, endedRun, operation)
		case ended.wasAbandoned && errors.Is(operation.Err, register.ErrUnavailable) &&
			s.clock.now < ended.fullDeadline:
			s.finishAbandonedRun(endedRun, ended.check.GetRefusal())
		case operation.Kind == coordinator.KindPut &&
			(errors.Is(operation.Err, register.ErrNoSpace) || errors.Is(operation.Err, register.ErrInvalidArgument)):
			s.finishRefusedRun(endedRun, operation, ended.callOptions)
		default:
			s.finishRun(endedRun, operation)
		}
	}
	if resultCount > 0 {
		s.results.meanResultBytes = resultBytes / resultCount
	}
}

// finishAbandonedRun handles a refusal by R24. It fails the leading writes, to which the same refusal applies, and lets
// the other accesses run.
func (s *scheduler) finishAbandonedRun(ended run, refusal error) {
	isRefused := func(next *access) bool { return next.kind.IsOverwrite() && next.batch == ended.first.batch }
	s.finishRun(ended.takeWhile(isRefused), &coordinator.Operation{Err: refusal})
}

// finishRefusedRun gives the accesses of a run the results that they would have had one by one (R7). In a nearly full
// group, SET a small and SET a large share an operation that stores only the large value. Its refusal says nothing
// about the small one, which therefore runs again alone.
//
// Only leading Puts are known to fail: without space those that are at least as large as the refused value, and
// otherwise those with an expiry, which is the only argument that the gateway cannot validate.
func (s *scheduler) finishRefusedRun(ended run, operation *coordinator.Operation, options callOptions) {
	refusedBytes := operation.Expiry.GetContentBytes(operation.Value)
	lacksSpace := errors.Is(operation.Err, register.ErrNoSpace)
	isRefused := func(next *access) bool {
		if !lacksSpace {
			return next.kind == coordinator.KindPut && (next.expiry != 0 || operation.Expiry == 0)
		}
		return next.kind == coordinator.KindPut && next.expiry.GetContentBytes(next.value) >= refusedBytes
	}
	if first := ended.first; !isRefused(first) {
		open := s.calls.getOpenCall(first, options.fullDeadline)
		open.addOperation(run{first: first, last: first}, first.kind, first, first.batch.stamp.InvocationTime)
		return
	}
	s.finishRun(ended.takeWhile(isRefused), operation)
}

func (s *scheduler) finishRun(ended run, operation *coordinator.Operation) {
	s.countFailure(operation.Err)
	ended.setResults(operation)
	if operation.Kind == coordinator.KindGet {
		s.results.recordResult(ended.last)
	}
	s.startSuccessor(ended.last)
}

// countFailure takes the result of an operation that is not repeated.
func (s *scheduler) countFailure(err error) {
	if err != nil && !errors.Is(err, register.ErrSuperseded) && !errors.Is(err, coordinator.ErrResultLimit) {
		s.calls.server.failedOperationCount.Add(1)
	}
}

// startSuccessor starts the access that waited for done, if there is one.
func (s *scheduler) startSuccessor(done *access) {
	successor := done.next
	if successor == nil {
		if s.names != nil {
			s.names.removeEntry(done)
		}
		return
	}
	deadline := successor.batch.deadline
	// If the name is available, an access must not fail because it waited for many others, or for a call that had an
	// unavailable name. A plain write keeps its deadline while that leaves it enough time. Once it is overdue, R24
	// keeps it from replacing a newer write.
	isAvailable := !errors.Is(done.err, register.ErrUnavailable) && !errors.Is(done.err, register.ErrUnknownOutcome)
	if isAvailable && (!successor.kind.IsPlainWrite() || deadline-s.clock.now < s.clock.timeout/4*3) {
		deadline = s.clock.computeDeadline()
	}
	s.startOrPostponeRun(successor, deadline)
}

// startOrPostponeRun leaves a read to resumeReads while the connection holds maxResultBytes of results.
func (s *scheduler) startOrPostponeRun(first *access, deadline time.Duration) {
	if first.kind == coordinator.KindGet && s.results.isFull() {
		first.isRunnable = true
		return
	}
	s.startRun(first, deadline)
}

// startRun adds the run that starts at first to an open call, which it returns.
func (s *scheduler) startRun(first *access, deadline time.Duration) *call {
	first.isRunnable = false
	open := s.calls.getOpenCall(first, deadline)
	open.addOperation(planRun(first))
	return open
}

// resumeReads starts the postponed read accesses[0], whose reply is due, or returns false if memory is short. It also
// starts as many later ones as it can reserve memory for. isStarted is true if a part of the reply has been sent.
func (s *scheduler) resumeReads(accesses []access, isStarted bool) bool {
	laterCount, laterBytes, isReserved := s.results.tryReserveResumed(len(accesses)-1, isStarted)
	if !isReserved {
		return false
	}
	// The read runs alone, because a later access that shared its result would keep the memory beyond maxResultBytes.
	first := &accesses[0]
	first.isRunnable = false
	due := s.calls.getOpenCall(first, s.clock.computeDeadline())
	due.addOperation(run{first: first, last: first}, coordinator.KindGet, first, 0)
	due.setCredit(register.MaxValueBytes)
	s.calls.submitCalls()

	var later *call
	for index := 1; index < len(accesses) && laterCount > 0; index++ {
		if accesses[index].isRunnable {
			later = s.startRun(&accesses[index], s.clock.computeDeadline())
			laterCount--
		}
	}
	if later == nil {
		s.results.addUsage(-laterBytes)
	} else {
		later.setCredit(laterBytes)
	}
	s.calls.submitCalls()
	return true
}

// failRead ends a postponed read without running it.
func (s *scheduler) failRead(postponed *access, err error) {
	postponed.isRunnable = false
	s.finishRun(run{first: postponed, last: postponed}, &coordinator.Operation{Err: err})
	s.calls.submitCalls()
}
