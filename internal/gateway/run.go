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
// its operation stores only the final state. timestamped.go describes the runs of PutAt. Any other run consists of
// accesses of one kind, except that a Get also answers an Exists.
type run struct {
	first, last *access
	queueEnd    *access // queueEnd is the last access for which the query of a PutAt that runs alone is valid.
}

// registerState is the state of a register between two accesses of a run.
type registerState struct {
	exists bool
	value  []byte
	expiry coordinator.Expiry
}

// operationInput holds the arguments of the operation that answers a run.
type operationInput struct {
	kind coordinator.Kind
	writeArguments
}

// getInput returns the arguments with which a runs alone.
func (a *access) getInput() operationInput {
	if a.kind.IsTimestamped() {
		return operationInput{a.kind, writeArguments{value: a.value, timestamp: a.timestamp, expiry: a.expiry}}
	}
	return operationInput{a.kind, writeArguments{value: a.value, timestamp: a.batch.invocationTime, expiry: a.expiry}}
}

func (s *registerState) applyAccess(applied *access) {
	switch applied.kind {
	case coordinator.KindPut:
		*s = registerState{exists: true, value: applied.value, expiry: applied.expiry.CountFrom(applied.batch.invocationTime)}
	case coordinator.KindDelete:
		*s = registerState{}
	case coordinator.KindCreate:
		s.exists = true
	default: // Reads change nothing.
	}
}

// planRun returns the longest run that starts at first, and the inputs of its operation.
func planRun(first *access) (run, operationInput) {
	switch first.kind {
	case coordinator.KindPut:
		return planPutRun(first)
	case coordinator.KindPutAt, coordinator.KindDeleteAt:
		return run{first: first, last: first, queueEnd: findTimestampedQueueEnd(first)}, first.getInput()
	default:
		last := first
		for last.next != nil && (last.next.kind == first.kind ||
			(first.kind == coordinator.KindGet && last.next.kind == coordinator.KindExists)) {
			last = last.next
		}
		return run{first: first, last: last}, operationInput{first.kind, last.getInput().writeArguments}
	}
}

// planPutRun ends the run at the last access after which the name exists. A Delete may be refused for space (R5), so it
// cannot stand for the Puts before it. Only the stored version has a timestamp, so no write follows a read of that.
func planPutRun(first *access) (run, operationInput) {
	planned, stored := run{first: first, last: first}, first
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
	return planned, operationInput{coordinator.KindPut, stored.getInput().writeArguments}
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
	case a.isOverdue(later.batch.invocationTime):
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
	state, err := registerState{exists: operation.Found, value: operation.Value, expiry: operation.Expiry}, operation.Err
	if operation.Kind == coordinator.KindLookup && err == nil {
		state.value, err = json.Marshal(operation.Location())
	}
	if operation.Expiry != 0 && r.first != r.last && operation.Kind == coordinator.KindPut {
		r.findStoredPut().expiry = operation.Expiry // The operation has converted a TTL to the stored deadline.
	}
	for current := r.first; ; current = current.next {
		current.isDone, current.isFound, current.err = true, state.exists, err
		switch {
		case err != nil || !state.exists || isWriteKind(current.kind):
		case current.kind == coordinator.KindExists && operation.Kind != coordinator.KindGet:
			current.expiry = state.expiry
		default: // An Exists that ends the run of a Get needs the value too, because it owns that memory.
			current.value, current.expiry = state.value, state.expiry
			current.timestamp = abd.GetVersionTime(operation.Counter())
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

// findStoredPut returns the last Put of r, which starts with one.
func (r run) findStoredPut() *access {
	stored := r.first
	for current := r.first; current != r.last; {
		current = current.next
		if current.kind == coordinator.KindPut {
			stored = current
		}
	}
	return stored
}

func isWriteKind(kind coordinator.Kind) bool { return !kind.IsRead() }
