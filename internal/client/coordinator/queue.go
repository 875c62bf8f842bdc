package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// queuesPerGroup gives large values a queue of their own, and with it their own connections.
const queuesPerGroup = 2

// groupQueue holds the tasks of one loop that need one group.
type groupQueue struct {
	*loopContext
	table  *queueTable
	isBulk bool
	// isReady reports that the queue is in flusher.readyQueues.
	isReady       bool
	hasEndedTasks bool
	// queuedWriteBytes is the part of queuedBytes that is not for reads.
	queuedBytes, queuedWriteBytes int

	waiting [abd.PhaseCount][]task
	// batches are in flight, oldest first.
	batches       [abd.PhaseCount][]*batch
	inFlightBytes [abd.PhaseCount]int
	// deferred tasks wait for a directory sync, at most until resumeTime, before they repeat their phase.
	deferred   []task
	resumeTime time.Duration

	calls   *callTable
	flusher *flusher
	// index is the index of the queue in queueTable.byIndex.
	index        int
	group        *groupDescription
	lastSequence uint64
	lastSendTime time.Duration
	// queryDuration and storeDuration are moving averages of the time from a request to its quorum.
	queryDuration, storeDuration pacing.MovingAverage
	congestion                   congestion
	probe                        admissionProbe
	health                       health.Group
	links                        [quorum.MemberCount]link
	timeout                      timeoutErrors
	readLatency, writeLatency    LatencyHistogram
}

func newGroupQueue(table *queueTable, index int, isBulk bool) *groupQueue {
	q := &groupQueue{
		loopContext: table.loopContext, table: table, calls: table.calls, flusher: table.flusher,
		index: index, isBulk: isBulk, storeDuration: pacing.MovingAverage(2 * minHedgeDelay),
	}
	if len(table.open) > 0 { // The first requests would otherwise be overdue on any network with a longer round trip.
		q.queryDuration, q.storeDuration = table.open[0].queryDuration, table.open[0].storeDuration
	}
	for memberIndex := range q.links {
		q.links[memberIndex].initialize(q, memberIndex)
	}
	q.setGroup(q.routes.groups[index/queuesPerGroup])
	return q
}

func (q *groupQueue) setGroup(group *groupDescription) {
	for memberIndex, member := range group.Members {
		switch route := &q.links[memberIndex].relayRoute; {
		case q.group == nil || q.group.Members[memberIndex].Address != member.Address:
			*route = relayRoute{}
		case q.group.View[memberIndex] != group.View[memberIndex]:
			route.discoveryTime = 0 // The member may have restarted with another relay port.
		}
		q.links[memberIndex].direct.peer.SetAddress(member.Address)
	}
	q.group = group
}

func (q *groupQueue) addQueuedBytes(operation *Operation, deltaBytes int) {
	q.queuedBytes += deltaBytes
	if !operation.Kind.IsRead() {
		q.queuedWriteBytes += deltaBytes
	}
	q.table.queuedBytes += deltaBytes
}

// addTask queues a task for the next batch of its phase.
func (q *groupQueue) addTask(t *task) {
	phase := t.operation.Phase()
	q.waiting[phase] = append(q.waiting[phase], *t)
	if !q.isReady || q.isBulk || len(q.waiting[phase]) == fullQueueLength {
		q.flusher.markReady(q)
	}
}

// isUrgent reports whether the queue would gain nothing from further operations.
func (q *groupQueue) isUrgent() bool {
	return q.isBulk || max(len(q.waiting[abd.PhaseQuery]), len(q.waiting[abd.PhaseStore])) >= fullQueueLength
}

func (q *groupQueue) canSend(phase abd.Phase) bool {
	return len(q.waiting[phase]) > 0 && len(q.batches[phase]) < maxInFlightBatches &&
		q.inFlightBytes[phase] < maxInFlightBytes
}

// computeSendTime returns the earliest flush that the queue takes part in, or never if it cannot send. While a query
// is in flight, the queue spaces its batches so that a slow group needs only half of maxInFlightBatches.
func (q *groupQueue) computeSendTime() time.Duration {
	sendTime := never
	for phase := range abd.PhaseCount {
		if q.canSend(phase) {
			sendTime = min(sendTime, q.flusher.phaseTimes[phase])
		}
	}
	if len(q.batches[abd.PhaseQuery]) > 0 {
		return max(sendTime, q.lastSendTime+q.queryDuration.Mean()/(maxInFlightBatches/2))
	}
	return sendTime
}

// sendBatches sends the waiting tasks of the phases that are due by dueTime.
func (q *groupQueue) sendBatches(dueTime time.Duration) {
	q.lastSendTime = q.now
	for phase := range abd.PhaseCount {
		for q.flusher.phaseTimes[phase] <= dueTime && q.canSend(phase) {
			q.sendBatch(phase)
		}
	}
}

// deferTask holds a task whose replies did not agree with the cached directory.
func (q *groupQueue) deferTask(t *task) {
	if len(q.deferred) == 0 {
		q.resumeTime = q.now + syncWaitTimeout
		q.table.scheduleTimer(q.resumeTime)
	}
	q.deferred = append(q.deferred, *t)
}

func (q *groupQueue) resumeDeferredTasks() {
	for _, t := range q.deferred {
		if !t.hasEnded() {
			q.addTask(&t)
		}
	}
	q.deferred = nil
}

// removeEndedTasks takes amortized constant time per ended task, so that the backlog of a group without a quorum does
// not delay the other groups. Tasks mostly expire in the order of their list. It reads the lists beyond their ended
// prefixes only once over half of their tasks have ended.
func (q *groupQueue) removeEndedTasks() {
	listedCount := 0
	removeEndedPrefix := func(tasks *[]task) {
		endedCount := 0
		for endedCount < len(*tasks) && (*tasks)[endedCount].hasEnded() {
			endedCount++
		}
		*tasks = removeFirstTasks(*tasks, endedCount)
		listedCount += len(*tasks)
	}
	removeEndedPrefix(&q.deferred)
	removeEndedPrefix(&q.probe.held)
	for phase := range abd.PhaseCount {
		removeEndedPrefix(&q.waiting[phase])
		for _, sent := range q.batches[phase] {
			removeEndedPrefix(&sent.tasks)
		}
		q.releaseFinishedBatches(phase)
	}
	if maxPendingCount := q.queuedBytes / operationOverheadBytes; listedCount > 2*maxPendingCount {
		q.removeTasks((*task).hasEnded)
	}
}

// removeTasks removes the tasks for which isRemoved returns true from every list of the queue.
func (q *groupQueue) removeTasks(isRemoved func(*task) bool) {
	var candidate task
	isDeleted := func(t task) bool {
		candidate = t // The address of t would cost an allocation per task.
		return isRemoved(&candidate)
	}
	q.deferred = slices.DeleteFunc(q.deferred, isDeleted)
	q.probe.held = slices.DeleteFunc(q.probe.held, isDeleted)
	for phase := range abd.PhaseCount {
		q.waiting[phase] = slices.DeleteFunc(q.waiting[phase], isDeleted)
		for _, sent := range q.batches[phase] {
			sent.tasks = slices.DeleteFunc(sent.tasks, isDeleted)
		}
		q.releaseFinishedBatches(phase)
	}
}
