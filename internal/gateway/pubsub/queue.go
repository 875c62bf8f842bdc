package pubsub

import "slices"

// queue is a FIFO queue that reuses its memory. The zero value is empty.
type queue[Item any] struct {
	items      []Item
	firstIndex int
}

func (q *queue[Item]) count() int { return len(q.items) - q.firstIndex }

func (q *queue[Item]) push(item Item) { q.items = append(q.items, item) }

func (q *queue[Item]) removeAll(isRemoved func(Item) bool) {
	q.items = q.items[:q.firstIndex+len(slices.DeleteFunc(q.items[q.firstIndex:], isRemoved))]
}

// peek and pop require that q is not empty.
func (q *queue[Item]) peek() Item { return q.items[q.firstIndex] }

func (q *queue[Item]) pop() Item {
	item := q.peek()
	q.firstIndex++
	if count := q.count(); count <= q.firstIndex {
		copy(q.items, q.items[q.firstIndex:])
		clear(q.items[count:])
		q.items, q.firstIndex = q.items[:count], 0
	}
	return item
}
