package gateway

import (
	"encoding/json"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
)

// run is a sequence of accesses to one name, consecutive on their connection, that one operation answers. Without
// runs, a pipeline with a hot name would need one operation for each command on that name.
//
// Invariant: every access of a run was received before the operation was submitted, and is answered after it ended
// (R7). The whole run therefore takes effect, in order, at the operation's linearization point.
//
// A run that starts with a Put determines the register's state, so it includes the reads and writes that follow, and
// its operation stores only the final state: SET a 1, GET a, SET a 2 stores 2, and replies OK, 1, OK. timestamped.go
// describes the runs of PutAt. Any other run consists of accesses of one kind, except that a Get also answers an
// Exists.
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

// planRun returns the longest run that starts at first, and the inputs of its operation. source has the value and the
// expiry.
func planRun(first *access) (planned run, kind coordinator.Kind, source *access, timestamp uint64) {
	switch first.kind {
	case coordinator.KindPut:
		return planPutRun(first)
	case coordinator.KindPutAt, coordinator.KindDeleteAt:
		planned = run{first: first, last: first, queueEnd: findTimestampedQueueEnd(first)}
		return planned, first.kind, first, first.timestamp
	default:
		last := first
		for last.next != nil && (last.next.kind == first.kind ||
			(first.kind == coordinator.KindGet && last.next.kind == coordinator.KindExists)) {
			last = last.next
		}
		return run{first: first, last: last}, first.kind, first, last.batch.stamp.InvocationTime
	}
}

// planPutRun ends the run at the last access after which the name exists. A Delete may be refused for space (R5), so it
// cannot stand for the Puts before it. Only the stored version has a timestamp, so no write follows a read of that.
func planPutRun(first *access) (planned run, kind coordinator.Kind, stored *access, timestamp uint64) {
	planned, stored = run{first: first, last: first}, first
	state, lastWrite := registerState{exists: true, value: first.value}, first
	isTimestampRead := false
	for next := first.next; next != nil && lastWrite.determinesResult(next); next = next.next {
		if isTimestampRead && isWriteKind(next.kind) {
			break
		}
		isTimestampRead = isTimestampRead || (next.needsTimestamp && state.exists)
		state.applyAccess(next)
		if next.kind.IsOverwrite() {
			lastWrite = next
		}
		if state.exists {
			planned.last, stored = next, lastWrite
		}
	}
	// After a Delete and a Create, stored is the Delete, whose arguments are those of an empty value.
	return planned, coordinator.KindPut, stored, stored.batch.stamp.InvocationTime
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
//
// Only the members' clocks decide whether a value has expired (R33), so an access that arrives after the deadline needs
// its own query. A TTL of a Put starts no earlier than the query of its run.
func (a *access) determinesResult(later *access) bool {
	switch {
	case later.kind == coordinator.KindPut:
		return true
	case a.isOverdue(later.batch.stamp.InvocationTime):
		return false
	case later.kind == coordinator.KindGet:
		return len(a.value) <= maxSmallValueBytes || later.batch == a.batch
	}
	return later.kind != coordinator.KindLookup && !later.kind.IsTimestamped()
}

// isOverdue reports whether the value of the write a has a deadline that now has reached.
func (a *access) isOverdue(now uint64) bool { return a.expiry > 0 && uint64(a.expiry) <= now }

// setResults completes the accesses of r from its ended operation.
func (r run) setResults(operation *coordinator.Operation) {
	state, err := registerState{exists: operation.Found, value: operation.Value}, operation.Err
	if operation.Kind == coordinator.KindLookup && err == nil {
		state.value, err = json.Marshal(operation.Location())
	}
	for current := r.first; ; current = current.next {
		current.isDone, current.isFound, current.err = true, state.exists, err
		// An Exists that ends the run of a Get needs the value too, because it owns that memory.
		hasResult := operation.Kind == coordinator.KindGet || current.kind == coordinator.KindGet ||
			current.kind == coordinator.KindLookup
		if err == nil && state.exists && hasResult {
			current.value = state.value
			prefetch.Bytes(state.value)
			if r.first.kind == coordinator.KindPut { // The batch of the Put may be released first.
				current.value = current.batch.retainValue(state.value)
			}
		}
		if current.needsTimestamp {
			current.timestamp = abd.GetVersionTime(operation.Counter())
		} else if current.kind == coordinator.KindExists {
			current.expiry = operation.Expiry
		}
		if current == r.last {
			break
		}
		state.applyAccess(current)
	}
	if r.first != r.last && r.first.kind == coordinator.KindPut {
		r.setReplacedDeadlines()
	}
}

// setReplacedDeadlines corrects the deadline of each Exists that precedes the last overwrite in the run of a Put.
func (r run) setReplacedDeadlines() {
	replaced := r.first
	for current := r.first.next; current != r.last.next; current = current.next {
		if !current.kind.IsOverwrite() {
			continue
		}
		for read := replaced.next; read != current; read = read.next {
			read.expiry = replaced.expiry.CountFrom(replaced.batch.stamp.InvocationTime)
		}
		replaced = current
	}
}

func isWriteKind(kind coordinator.Kind) bool { return !kind.IsRead() }
