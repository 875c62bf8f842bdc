package gateway

import (
	"encoding/json"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// run is a sequence of accesses to one name, consecutive on their connection, that one operation answers. Without
// runs, a pipeline with a hot name would need one round for each command on that name.
//
// Invariant: every access of a run was received before the operation was submitted, and is answered after it ended
// (R7). The whole run therefore takes effect, in order, at the operation's linearization point.
//
// A run that starts with a Put determines the register's state, so it includes the reads and writes that follow, and
// its operation stores only the final state. Any other run consists of accesses of one kind.
type run struct{ first, last *access }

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

// planRun returns the longest run that starts at first, and the kind and value of its operation.
func planRun(first *access) (planned run, kind coordinator.Kind, value []byte) {
	last := first
	if first.kind != coordinator.KindPut {
		for last.next != nil && last.next.kind == first.kind {
			last = last.next
		}
		return run{first, last}, first.kind, nil
	}
	state := registerState{exists: true, value: first.value}
	for last.next != nil && last.next.kind != coordinator.KindLookup {
		last = last.next
		state.applyAccess(last)
	}
	if !state.exists {
		return run{first, last}, coordinator.KindDelete, nil
	}
	return run{first, last}, coordinator.KindPut, state.value
}

// setResults completes the accesses of r from its ended operation, and returns the total of their largeResultBytes.
func (r run) setResults(operation *coordinator.Operation) (resultBytes int) {
	state, err := registerState{exists: operation.Found, value: operation.Value}, operation.Err
	if operation.Kind == coordinator.KindLookup && err == nil {
		state.value, err = json.Marshal(operation.Location)
	}
	for current := r.first; ; current = current.next {
		current.isDone, current.isFound, current.err = true, state.exists, err
		if err == nil && state.exists && (current.kind == coordinator.KindGet || current.kind == coordinator.KindLookup) {
			current.value = current.batch.retainValue(state.value)
			resultBytes += current.largeResultBytes()
		}
		if current == r.last {
			return resultBytes
		}
		state.applyAccess(current)
	}
}

// largeResultBytes returns the size of the access's result if it counts toward maxResultBytes, and otherwise 0.
func (a *access) largeResultBytes() int {
	if a.kind == coordinator.KindGet && len(a.value) > maxSmallValueBytes {
		return len(a.value)
	}
	return 0
}

func isWriteKind(kind coordinator.Kind) bool {
	return kind == coordinator.KindPut || kind == coordinator.KindDelete || kind == coordinator.KindCreate
}
