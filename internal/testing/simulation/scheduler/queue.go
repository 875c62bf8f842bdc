package scheduler

import "time"

type event struct {
	callback func()
	dueTime  time.Duration
	// sequence orders the events that are due at the same time.
	sequence   uint64
	queueIndex int
	isQueued   bool
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q *eventQueue) Len() int { return len(*q) }

func (q *eventQueue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.dueTime < b.dueTime || (a.dueTime == b.dueTime && a.sequence < b.sequence)
}

func (q *eventQueue) Swap(i, j int) {
	events := *q
	events[i], events[j] = events[j], events[i]
	events[i].queueIndex, events[j].queueIndex = i, j
}

func (q *eventQueue) Push(value any) {
	added, _ := value.(*event)
	added.queueIndex, added.isQueued = len(*q), true
	*q = append(*q, added)
}

func (q *eventQueue) Pop() any {
	removed := (*q)[len(*q)-1]
	*q, removed.isQueued = (*q)[:len(*q)-1], false
	return removed
}
