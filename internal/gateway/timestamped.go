package gateway

import (
	"errors"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// The reply to a PutAt depends on the stored version, so PutAts are never coalesced by final state (R7). A queue of
// PutAts and reads on one name still takes only two operations. In this file, PutAt also stands for DeleteAt (R30).
//
//  1. The first PutAt runs alone. If it is stored, its query has found no higher version. That query began after the
//     whole queue was received, so it is a valid query for every access of the queue.
//  2. The replies of the other accesses follow from their timestamps. They are sent once a quorum holds the highest of
//     these versions or a later one, because such a quorum would acknowledge each lower version without storing it.

// findTimestampedQueueEnd returns the last access whose result is determined once the PutAt first is stored.
func findTimestampedQueueEnd(first *access) *access {
	last, newest := first, first
	for next := last.next; next != nil; last, next = next, next.next {
		switch {
		case next.kind.IsTimestamped() && next.timestamp > newest.timestamp:
			newest = next
		case next.kind.IsTimestamped() && next.timestamp < newest.timestamp:
		case !isWriteKind(next.kind) && newest.determinesResult(next):
		default: // This includes an equal timestamp, for which the hash of the value decides.
			return last
		}
	}
	return last
}

// finishTimestampedRun handles the result of either operation.
func (s *scheduler) finishTimestampedRun(ended run, operation *coordinator.Operation) {
	err := operation.Err
	isFirstOperation := ended.queueEnd != nil
	isSuperseded := errors.Is(err, register.ErrSuperseded)
	switch {
	case isFirstOperation && err == nil:
		// A write below the threshold runs alone, because it has expired and is not merely superseded.
		threshold := operation.GetExpiryThreshold()
		isCurrent := func(next *access) bool { return next.kind.IsRead() || next.timestamp >= threshold }
		s.continueTimestampedQueue(ended.first, run{first: ended.first, last: ended.queueEnd}.takeWhile(isCurrent).last)
		return
	case isFirstOperation && isSuperseded:
		ended.first.isDone = true
	case err == nil || isSuperseded:
		ended.setTimestampedResults()
	case isFirstOperation || errors.Is(err, register.ErrUnknownOutcome) || errors.Is(err, register.ErrUnavailable):
		s.countFailure(err)
		ended.setResults(&coordinator.Operation{Err: err})
	default: // Nothing was stored, and the error, such as a timestamp in the future, may concern only one PutAt.
		s.startRun(ended.first, s.clock.computeDeadline())
		return
	}
	s.startSuccessor(ended.last)
}

// continueTimestampedQueue answers the accesses from stored up to the next higher version, and starts the second
// operation for the remainder.
func (s *scheduler) continueTimestampedQueue(stored, queueEnd *access) {
	lastAnswered, newest := stored, stored
	for current := stored; current != queueEnd; {
		current = current.next
		if current.kind.IsTimestamped() && current.timestamp > newest.timestamp {
			newest = current
		}
		if newest == stored {
			lastAnswered = current
		}
	}
	run{first: stored, last: lastAnswered}.setTimestampedResults()
	if newest == stored {
		s.startSuccessor(queueEnd)
		return
	}
	remainder := run{first: lastAnswered.next, last: queueEnd}
	open := s.calls.getOpenCall(remainder.first, s.clock.computeDeadline())
	open.addOperation(remainder, newest.kind, newest, newest.timestamp)
}

// setTimestampedResults completes a run whose first access is a PutAt that has taken effect.
func (r run) setTimestampedResults() {
	newest := r.first
	for current := r.first; current != r.last.next; current = current.next {
		current.isDone, current.isFound = true, !newest.kind.IsDelete()
		switch {
		case current.kind == coordinator.KindGet:
			current.value, current.timestamp = current.batch.retainValue(newest.value), newest.timestamp
		case current.kind.IsRead():
			current.expiry = newest.expiry
		case current.timestamp < newest.timestamp:
			current.isFound = false
		default:
			current.isFound, newest = true, current
		}
	}
}
