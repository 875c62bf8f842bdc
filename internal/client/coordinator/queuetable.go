package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// queueTable holds the groupQueues of a loop, and routes each operation and each reply to its queue.
type queueTable struct {
	*loopContext
	calls   *callTable
	flusher *flusher
	relays  *relayTable

	// byIndex is indexed by groupQueue.index, and open holds its elements that are not nil.
	byIndex, open []*groupQueue
	// queuedBytes is the sum of groupQueue.queuedBytes.
	queuedBytes int
	// retryTime is at most the earliest timer of any queue.
	retryTime time.Duration
	// refreshTime is the time at which an overdue batch last started a refresh of the directory.
	refreshTime time.Duration
	// writer chooses the tags of the writes of all queues.
	writer abd.Writer

	// replyHeader and builder are reusable memory.
	replyHeader wire.ReplyHeader
	builder     abd.RequestBuilder
}

// getQueue returns the queue for the operation's next request.
func (t *queueTable) getQueue(operation *Operation) *groupQueue {
	return t.getQueueOfGroup(t.routes.getRoute(operation).groupIndexes[operation.GroupIndex()], operation.IsBulk())
}

func (t *queueTable) getQueueOfGroup(groupIndex int, isBulk bool) *groupQueue {
	index := queuesPerGroup * groupIndex
	if isBulk {
		index++
	}
	if index >= len(t.byIndex) {
		t.byIndex = slices.Grow(t.byIndex, index+1-len(t.byIndex))[:index+1]
	}
	if t.byIndex[index] == nil {
		t.byIndex[index] = newGroupQueue(t, index, isBulk)
		t.open = append(t.open, t.byIndex[index])
	}
	return t.byIndex[index]
}

// setRoutes makes the loop use routes, and repeats the phase of each operation whose placement has changed (R9).
//
// Invariant: every operation of the loop has the placement that loopContext.routes has for its name.
func (t *queueTable) setRoutes(routes *routingTable) {
	t.routes = routes
	type reroutedTask struct {
		task
		source *groupQueue
		action abd.Action
	}
	var tasks []reroutedTask
	for _, queue := range t.open {
		queue.setGroup(routes.groups[queue.index/queuesPerGroup])
		queue.removeTasks(func(listed *task) bool {
			if listed.hasEnded() {
				return true
			}
			action := listed.operation.SetPlacement(routes.getRoute(listed.operation).placement)
			if action != abd.ActionNone {
				tasks = append(tasks, reroutedTask{*listed, queue, action})
			}
			return action != abd.ActionNone
		})
	}
	for _, rerouted := range tasks {
		rerouted.source.executeAction(&rerouted.task, rerouted.action)
	}
}

// listMembers iterates over the links of the queues for small values.
func (t *queueTable) listMembers(yield func(*link) bool) {
	for _, queue := range t.open {
		for memberIndex := range queue.links {
			if !queue.isBulk && !yield(&queue.links[memberIndex]) {
				return
			}
		}
	}
}

// isFull reports whether the queues together have reached routingTable.totalLimitBytes.
func (t *queueTable) isFull() bool { return t.queuedBytes >= t.routes.totalLimitBytes }

// scheduleTimer makes runTimers due no later than dueTime.
func (t *queueTable) scheduleTimer(dueTime time.Duration) { t.retryTime = min(t.retryTime, dueTime) }

// runTimers runs the due timers of all queues, which schedule their next ones.
func (t *queueTable) runTimers() {
	t.retryTime = never
	for _, queue := range t.open {
		queue.runTimers()
	}
}

func (t *queueTable) closeConnections() {
	for _, queue := range t.open {
		for memberIndex := range queue.links {
			queue.links[memberIndex].direct.peer.Close()
		}
	}
}
