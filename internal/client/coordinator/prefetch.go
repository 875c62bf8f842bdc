package coordinator

import (
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
)

// The state of a call leaves the cache while the call waits, and the tasks of one batch come from many calls. Each pass
// therefore starts loading the later items early, so that their cache misses overlap.

// prefetchQueues loads the first of calls, and the ends of the lists of new queries if calls will reach most of them.
func (t *queueTable) prefetchQueues(calls []*Call) {
	calls = calls[:min(len(calls), prefetchLength)]
	for _, call := range calls {
		prefetch.Value(call)
	}
	operationCount := 0
	for _, call := range calls {
		operationCount += len(call.Operations)
	}
	if operationCount < len(t.open) {
		return
	}
	for _, queue := range t.open {
		prefetch.Value(&queue.waiting[abd.PhaseQuery])
	}
	for _, queue := range t.open {
		queue.prefetchListEnd(abd.PhaseQuery)
	}
}

func (q *groupQueue) prefetchListEnd(phase abd.Phase) {
	const taskCount = 8
	waiting := q.waiting[phase]
	prefetch.Slice(waiting[len(waiting):min(len(waiting)+taskCount, cap(waiting))])
}

// prefetchForDecision loads what decideBatch needs, apart from the tasks.
func (q *groupQueue) prefetchForDecision(b *batch) {
	b.round.PrefetchAnswers()
	if b.phase == abd.PhaseStore {
		prefetch.Value(&q.writeLatency)
		return
	}
	prefetch.Value(&q.readLatency)
	q.prefetchListEnd(abd.PhaseStore)
}

// prefetchCalls is called for each index in a pass over calls, after prefetchQueues.
func prefetchCalls(calls []*Call, index int) {
	const operationsDistance = 2
	if index+prefetchLength < len(calls) {
		prefetch.Value(calls[index+prefetchLength])
	}
	start, end := index+operationsDistance, min(index+operationsDistance+1, len(calls))
	if index == 0 {
		start = 0
	}
	for _, call := range calls[min(start, end):end] {
		prefetch.Slice(call.Operations[:min(len(call.Operations), prefetchLength)])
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
