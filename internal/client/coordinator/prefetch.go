package coordinator

import (
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
)

// The state of a call leaves the cache while the call waits, and the tasks of one batch come from many calls. Each pass
// therefore starts loading the later items early, so that their cache misses overlap.

// prefetchCalls is called before each call is admitted, with the calls that follow it.
func prefetchCalls(following []*Call) {
	const callDistance, operationsDistance = 6, 2
	if len(following) > callDistance {
		prefetch.Value(following[callDistance])
	}
	if len(following) > operationsDistance {
		operations := following[operationsDistance].Operations
		prefetch.Slice(operations[:min(len(operations), prefetchLength)])
	}
}

// prefetchLaterOperation is called for each index in a pass over operations.
func prefetchLaterOperation(operations []Operation, index int) {
	if index+prefetchLength < len(operations) {
		prefetch.Value(&operations[index+prefetchLength])
	}
}

// prefetchTasks is called for each index that is a multiple of prefetchLength in a pass over tasks. It loads their
// calls, their operations and the memory that prefetchBuffers selects.
func prefetchTasks(tasks []task, index int, prefetchBuffers func(*Operation)) {
	getChunk := func(chunkOffset int) []task {
		start := index + chunkOffset*prefetchLength
		return tasks[min(start, len(tasks)):min(start+prefetchLength, len(tasks))]
	}
	current := getChunk(0)
	if index == 0 {
		prefetch.Slice(current)
		prefetchOperations(current)
	}
	prefetch.Slice(getChunk(2))
	prefetchOperations(getChunk(1))
	for index := range current {
		if t := &current[index]; !t.hasEnded() {
			prefetchBuffers(t.operation)
		}
	}
}

func prefetchOperations(tasks []task) {
	var previous *Call
	for index := range tasks {
		t := &tasks[index]
		prefetch.Value(t.operation)
		if t.call != previous {
			prefetch.Value(t.call)
			previous = t.call
		}
	}
}

func prefetchArguments(operation *Operation) {
	prefetch.String(operation.Name)
	if operation.Phase() == abd.PhaseStore {
		prefetch.Bytes(operation.Value)
	}
}

func prefetchResultBuffer(operation *Operation) {
	if operation.Kind == KindGet {
		prefetch.Bytes(operation.Value[:cap(operation.Value)])
	}
}
