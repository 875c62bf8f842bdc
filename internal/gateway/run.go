package gateway

import (
	"encoding/json"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// run is a sequence of accesses to one name, consecutive on their connection, that one operation answers. Without
// runs, a pipeline with a hot name would need one operation for each command on that name.
//
// Invariant: every access of a run was received before the operation was submitted, and is answered after it ended
// (R7). The whole run therefore takes effect, in order, at the operation's linearization point.
//
// A run that starts with a Put determines the register's state, so it includes the reads and writes that follow, and
// its operation stores only the final state. timestamped.go describes the runs of PutAt. Any other run consists of
// accesses of one kind.
type run struct {
	first, last *access
	queueEnd    *access // queueEnd is the last access for which the query of a PutAt that runs alone is valid.
}

// registerState is the state of a register between two accesses of a run.
type registerState struct {
	exists bool
	value  []byte
}

func (s *registerState) applyAccess(applied *access) {
	switch applied.kind {
	case coordinator.KindPut:
		*s = registerState{exists: true, value: applied.value}
	case coordinator.KindDelete:
		*s = registerState{}
	case coordinator.KindCreate:
		s.exists = true
	default: // Reads change nothing.
	}
}

// planRun returns the longest run that starts at first, and the inputs of its operation.
func planRun(first *access) (planned run, kind coordinator.Kind, value []byte, timestamp uint64) {
	switch first.kind {
	case coordinator.KindPut:
		return planPutRun(first)
	case coordinator.KindPutAt, coordinator.KindDeleteAt:
		planned = run{first: first, last: first, queueEnd: findTimestampedQueueEnd(first)}
		return planned, first.kind, first.value, first.timestamp
	default:
		last := first
		for last.next != nil && last.next.kind == first.kind {
			last = last.next
		}
		return run{first: first, last: last}, first.kind, nil, last.batch.invocationTime
	}
}

// planPutRun ends the run at the last access after which the name exists. A Delete may be refused for space (R5), so it
// cannot stand for the Puts before it.
func planPutRun(first *access) (planned run, kind coordinator.Kind, value []byte, timestamp uint64) {
	planned, value, timestamp = run{first: first, last: first}, first.value, first.batch.invocationTime
	state, lastWrite := registerState{exists: true, value: first.value}, first
	for next := first.next; next != nil && lastWrite.determinesResult(next); next = next.next {
		state.applyAccess(next)
		if next.kind.IsOverwrite() {
			lastWrite = next
		}
		if state.exists {
			planned.last, value, timestamp = next, state.value, lastWrite.batch.invocationTime
		}
	}
	return planned, coordinator.KindPut, value, timestamp
}

// takeWhile returns the first access of r, and those after it up to the first for which isIncluded is false.
func (r run) takeWhile(isIncluded func(*access) bool) run {
	last := r.first
	for last != r.last && isIncluded(last.next) {
		last = last.next
	}
	return run{first: r.first, last: last}
}

// determinesResult reports whether later can be answered from the state that the write a leaves. A Get shares a large
// value only within one batch, because the reservation for that value ends with the batch.
func (a *access) determinesResult(later *access) bool {
	if later.kind == coordinator.KindGet {
		return len(a.value) <= maxSmallValueBytes || later.batch == a.batch
	}
	return later.kind != coordinator.KindLookup && !later.kind.IsTimestamped()
}

// setResults completes the accesses of r from its ended operation.
func (r run) setResults(operation *coordinator.Operation) {
	state, err := registerState{exists: operation.Found, value: operation.Value}, operation.Err
	if operation.Kind == coordinator.KindLookup && err == nil {
		state.value, err = json.Marshal(operation.Location())
	}
	for current := r.first; ; current = current.next {
		current.isDone, current.isFound, current.err = true, state.exists, err
		hasResult := current.kind == coordinator.KindGet || current.kind == coordinator.KindLookup
		if err == nil && state.exists && hasResult {
			current.value = state.value
			prefetch.Bytes(state.value)
			if r.first.kind == coordinator.KindPut { // The batch of the Put may be released first.
				current.value = current.batch.retainValue(state.value)
			}
		}
		if current == r.last {
			return
		}
		state.applyAccess(current)
	}
}

func isWriteKind(kind coordinator.Kind) bool { return !kind.IsRead() }
