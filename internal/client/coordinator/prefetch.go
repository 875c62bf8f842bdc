package coordinator

import (
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// The state of a call leaves the cache while the call waits, and the tasks of one batch come from many calls. Each pass
// therefore starts loading the later items early, so that their cache misses overlap.

// prefetchQueues loads the first of calls, and the ends of the lists of new queries if calls will reach most of them.
func (t *groupTable) prefetchQueues(calls []*Call) {
	calls = calls[:min(len(calls), prefetchLength)]
	for _, call := range calls {
		prefetch.Value(call)
	}
	operationCount := 0
	for _, call := range calls {
		operationCount += len(call.Operations)
	}
	if operationCount < len(t.all) {
		return
	}
	for _, g := range t.all {
		prefetch.Value(&g.queue.waiting[abd.PhaseQuery])
	}
	for _, g := range t.all {
		g.queue.prefetchListEnd(abd.PhaseQuery)
	}
}

func (q *taskQueue) prefetchListEnd(phase abd.Phase) {
	const taskCount = 8
	waiting := q.waiting[phase]
	prefetch.Slice(waiting[len(waiting):min(len(waiting)+taskCount, cap(waiting))])
}

// prefetchForDecision loads what decider.decideSection first needs of the sections of b that are in decidable.
func (b *batch) prefetchForDecision(decidable wire.SectionSet) {
	prefetchFirstTasks(decidable, prefetchResultBuffer, func(sectionIndex int) []task {
		return b.getSection(sectionIndex).tasks
	})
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

// prefetchFirstTasks precedes a pass over the tasks that getTasks returns for each of sections. It loads the first
// calls and operations of each, and the memory that prefetchBuffers selects.
func prefetchFirstTasks(sections wire.SectionSet, prefetchBuffers func(*Operation), getTasks func(int) []task) {
	for sectionIndex := range sections.All() {
		tasks := getTasks(sectionIndex)
		prefetchOperations(tasks[:min(len(tasks), 2*prefetchLength)])
	}
	for sectionIndex := range sections.All() {
		prefetchTaskBuffers(getChunk(getTasks(sectionIndex), 0), prefetchBuffers)
	}
}

// prefetchLaterTasks continues prefetchFirstTasks. It is called for each index in the pass over tasks.
func prefetchLaterTasks(tasks []task, index int, prefetchBuffers func(*Operation)) {
	if index%prefetchLength == 0 && len(tasks) > prefetchLength {
		prefetchChunks(tasks[index:], prefetchBuffers)
	}
}

func prefetchChunks(tasks []task, prefetchBuffers func(*Operation)) {
	prefetch.Slice(getChunk(tasks, 3))
	prefetchOperations(getChunk(tasks, 2))
	prefetchTaskBuffers(getChunk(tasks, 1), prefetchBuffers)
}

func getChunk(tasks []task, chunkIndex int) []task {
	start := chunkIndex * prefetchLength
	return tasks[min(start, len(tasks)):min(start+prefetchLength, len(tasks))]
}

func prefetchTaskBuffers(tasks []task, prefetchBuffers func(*Operation)) {
	for index := range tasks {
		if t := &tasks[index]; !t.hasEnded() {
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
