package coordinator

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// queueSummary is what the flusher and the loop need to know of all taskQueues.
type queueSummary struct {
	// ready holds, for each set index, the groups that may be able to send. readySets lists those with any.
	ready     []wire.SectionSet
	readySets []uint32
	// hasUrgentQueue reports that a ready group would gain nothing from waiting for the next flush.
	hasUrgentQueue bool
	// queuedBytes is the sum of taskQueue.queuedBytes, and pendingCount the number of its operations.
	queuedBytes, pendingCount int
	// inFlightQueryCount is the number of undecided sections of abd.PhaseQuery.
	inFlightQueryCount int
	// holding lists the groups with held tasks.
	holding []*overloadControl
	// refusalEndTime is taskQueue.refusalEndTime for the operations that were refused before they reached a loop.
	refusalEndTime time.Duration
}

// taskQueue holds the tasks of one group that are in no batch, and limits those that are. The limits are per group, so
// that one which is slow does not delay the others of its hostSet.
type taskQueue struct {
	*loopContext
	summary  *queueSummary
	calls    *callList
	position groupPosition
	// isBulk reports that the tasks have large values.
	isBulk bool
	// isReady reports that the group is in queueSummary.ready.
	isReady bool
	// hasEndedTasks reports that a call with a task of the group was aborted.
	hasEndedTasks bool
	// queuedBytes covers all pending operations of the group, and queuedWriteBytes those that are not reads.
	queuedBytes, queuedWriteBytes int

	waiting      [abd.PhaseCount][]task
	inFlight     [abd.PhaseCount]struct{ sectionCount, byteCount int }
	lastSendTime time.Duration
	// deferred tasks wait for a directory sync, at most until resumeTime, before they repeat their phase.
	deferred   []task
	resumeTime time.Duration
	// held has the reads (query) and the writes (store) that overloadControl has not started.
	held perKind[heldQueue]
	// refusalEndTime follows the last refusal at the memory limit by growthSampleDuration.
	refusalEndTime time.Duration

	readLatency, writeLatency LatencyHistogram
}

// addQueuedBytes adds operation to the queue's totals, or removes it if deltaBytes is negative.
func (q *taskQueue) addQueuedBytes(operation *Operation, deltaBytes int) {
	q.queuedBytes += deltaBytes
	if !operation.Kind.IsRead() {
		q.queuedWriteBytes += deltaBytes
	}
	q.summary.queuedBytes += deltaBytes
	q.summary.pendingCount += cmp.Compare(deltaBytes, 0)
}

// addTask queues a task for the next batch of its phase.
func (q *taskQueue) addTask(t *task) {
	phase := t.operation.Phase()
	q.waiting[phase] = append(q.waiting[phase], *t)
	if !q.isReady || q.isBulk || len(q.waiting[phase]) == fullQueueLength {
		q.markReady()
	}
}

// addTasks queues the tasks that have not ended.
func (q *taskQueue) addTasks(tasks []task) {
	for index := range tasks {
		if !tasks[index].hasEnded() {
			q.addTask(&tasks[index])
		}
	}
}

func (q *taskQueue) markReady() {
	summary, setIndex := q.summary, q.position.setIndex
	summary.hasUrgentQueue = summary.hasUrgentQueue || q.isUrgent()
	if summary.ready[setIndex] == 0 {
		summary.readySets = append(summary.readySets, setIndex)
	}
	summary.ready[setIndex] |= q.position.getSectionBit()
	q.isReady = true
}

// isUrgent reports whether the queue would gain nothing from further operations.
func (q *taskQueue) isUrgent() bool {
	return q.isBulk || max(len(q.waiting[abd.PhaseQuery]), len(q.waiting[abd.PhaseStore])) >= fullQueueLength
}

// isAtLimit reports whether the sections of phase in flight have reached a limit.
func (q *taskQueue) isAtLimit(phase abd.Phase) bool {
	return q.inFlight[phase].sectionCount >= maxInFlightBatches || q.inFlight[phase].byteCount >= maxInFlightBytes
}

func (q *taskQueue) canSend(phase abd.Phase) bool {
	return len(q.waiting[phase]) > 0 && !q.isAtLimit(phase)
}

// countInFlight adds deltaCount sections of phase with sectionBytes each.
func (q *taskQueue) countInFlight(phase abd.Phase, deltaCount, sectionBytes int) {
	q.inFlight[phase].sectionCount += deltaCount
	q.inFlight[phase].byteCount += deltaCount * sectionBytes
	if phase == abd.PhaseQuery {
		q.summary.inFlightQueryCount += deltaCount
	}
}

// deferTask holds a task whose replies did not agree with the cached directory.
func (q *taskQueue) deferTask(t *task) {
	if len(q.deferred) == 0 {
		q.resumeTime = q.now + syncWaitTimeout
		q.scheduleTimer(q.resumeTime)
	}
	q.deferred = append(q.deferred, *t)
}

func (q *taskQueue) resumeDeferredTasks() {
	q.addTasks(q.deferred)
	q.deferred = nil
}

// endTask returns an operation that has ended to its caller.
func (q *taskQueue) endTask(t *task) {
	q.countResult(t)
	q.calls.releaseTask(t)
}

// refuseTask ends with cause an operation that has not been sent, and is not in queuedBytes.
func (q *taskQueue) refuseTask(t *task, cause error) {
	q.stats.OverloadCount++
	t.operation.Fail(cause)
	q.endTask(t)
}

// refuseHeldTask ends a held operation. The caller removes t from its list.
func (q *taskQueue) refuseHeldTask(t *task) {
	q.getHeld(t.operation).releaseOperation(t.operation)
	q.addQueuedBytes(t.operation, -measureQueuedBytes(t.operation))
	q.refuseTask(t, errGroupOverloaded)
}

func (q *taskQueue) getHeld(operation *Operation) *heldQueue {
	if operation.Kind.IsRead() {
		return &q.held.query
	}
	return &q.held.store
}

// getUsedBytes returns the size of the started operations that the window of kind covers.
func (q *taskQueue) getUsedBytes(kind wire.Kind) int {
	if kind == wire.KindStore {
		return q.queuedWriteBytes - q.held.store.byteCount
	}
	return q.queuedBytes - q.held.query.byteCount - q.held.store.byteCount
}

// isNearlyFull reports whether the memory limit is refusing operations that would lengthen the backlog. Without a
// refusal, a queue of that size may belong to a fixed set of callers.
func (q *taskQueue) isNearlyFull() bool {
	return q.queuedBytes >= q.routes.groupLimitBytes/8*7 && q.now < max(q.refusalEndTime, q.summary.refusalEndTime)
}

// listTasks iterates over the lists of the queue.
func (q *taskQueue) listTasks() iter.Seq[*[]task] {
	return slices.Values([]*[]task{
		&q.deferred, &q.held.query.tasks, &q.held.query.starting, &q.held.store.tasks, &q.held.store.starting,
		&q.waiting[abd.PhaseQuery], &q.waiting[abd.PhaseWideQuery], &q.waiting[abd.PhaseStore],
	})
}

// removeFirstTasks takes time in proportion to count. It keeps the capacity unless the backlog is too long for that.
func removeFirstTasks(tasks []task, count int) []task {
	const maxMovesPerRemoval = 4
	if len(tasks)-count <= maxMovesPerRemoval*count {
		return slices.Delete(tasks, 0, count)
	}
	clear(tasks[:count])
	return tasks[count:]
}
