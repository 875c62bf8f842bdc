package watch

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// version is the immutable part of an Event that all its watchers share.
type version struct {
	kind  EventKind
	name  string
	value []byte
	tag   register.Tag
	// referenceCount counts the pending events of a value above maxCopiedValueBytes, and is otherwise nil.
	referenceCount *atomic.Int32
}

var snapshotMarker, syncedMarker = &version{kind: EventSnapshot}, &version{kind: EventSynced}

func (v *version) countBytes() int { return eventOverheadBytes + len(v.name) + len(v.value) }

// setResult makes v the result of a successful Get. It copies a small value to values, which has room for it.
func (v *version) setResult(operation *coordinator.Operation, values []byte) []byte {
	v.name, v.tag = operation.Name, operation.Tag()
	switch {
	case !operation.Found:
		v.kind = EventDelete
	case len(operation.Value) > maxCopiedValueBytes:
		v.value, v.referenceCount = slices.Clip(operation.Value), new(atomic.Int32)
	default:
		values = append(values, operation.Value...)
		v.value = slices.Clip(values[len(values)-len(operation.Value):])
	}
	return values
}

// detach returns a copy that does not retain the other versions and small values of its batch.
func (v *version) detach() *version {
	detached := *v
	if v.referenceCount == nil {
		detached.value = bytes.Clone(v.value)
	}
	return &detached
}

// delivery is a pending event. A marker has no subscription.
type delivery struct {
	subscription *subscription
	*version
}

type deliveryKey struct {
	subscription *subscription
	name         string
}

// eventQueue holds the pending events of a watcher, whose mutex guards it. The two sizes may be read without it.
type eventQueue struct {
	deliveries   fifo[delivery]
	pendingBytes atomic.Int64
	// totalBytes covers the queues of all watchers.
	totalBytes *atomic.Int64
	// fillTime is when the queue last ceased to be empty.
	fillTime time.Duration
	// positions is nil unless the queue conflates. It then has the position of each name since the last EventSnapshot.
	positions map[deliveryKey]int
}

// usage is a change of eventQueue.pendingBytes and of eventQueue.totalBytes, which counts a large value only once.
type usage struct{ pendingBytes, totalBytes int }

// countEvent adds (sign 1) or subtracts (sign -1) one pending event of v.
func (u *usage) countEvent(v *version, sign int) {
	u.pendingBytes += sign * v.countBytes()
	u.totalBytes += sign * v.countBytes()
	if v.referenceCount != nil && int(v.referenceCount.Add(int32(sign))) != max(sign, 0) {
		u.totalBytes -= sign * len(v.value)
	}
}

func (q *eventQueue) addUsage(change usage) {
	if change != (usage{}) {
		q.pendingBytes.Add(int64(change.pendingBytes))
		q.totalBytes.Add(int64(change.totalBytes))
	}
}

// appendDeliveries adds staged, which has stagedBytes. It conflates if the consumer is late or maxBytes is exceeded.
func (q *eventQueue) appendDeliveries(staged []delivery, stagedBytes, maxBytes int, now time.Duration) {
	if q.deliveries.len() == 0 {
		q.fillTime = now
	}
	var change usage
	isFull := int(q.pendingBytes.Load())+stagedBytes > maxBytes
	if q.positions == nil && (isFull || now-q.fillTime >= conflationDelay) {
		q.positions = make(map[deliveryKey]int)
		for range q.deliveries.len() {
			q.pushDelivery(q.deliveries.pop(), &change)
		}
	}
	for _, next := range staged {
		change.countEvent(next.version, 1)
		q.pushDelivery(next, &change)
	}
	q.addUsage(change)
}

// pushDelivery adds next. If the queue conflates, it takes the position of the pending event of its name, so that a
// name that keeps changing is still delivered.
func (q *eventQueue) pushDelivery(next delivery, change *usage) {
	switch {
	case q.positions == nil, next.kind == EventSynced:
	case next.kind == EventSnapshot: // The versions of a successor must not precede its marker.
		clear(q.positions)
	default:
		next.version = next.detach()
		key := deliveryKey{next.subscription, next.name}
		if position, exists := q.positions[key]; exists {
			change.countEvent(q.deliveries.get(position).version, -1)
			*q.deliveries.get(position) = next
			return
		}
		q.positions[key] = q.deliveries.endPosition
	}
	q.deliveries.push(next)
}

func (q *eventQueue) takeEvents(events []Event, maxBytes int) []Event {
	var change usage
	for takenBytes := 0; q.deliveries.len() > 0 && takenBytes < max(maxBytes, 1); {
		position := q.deliveries.firstPosition
		next := q.deliveries.pop()
		if key := (deliveryKey{next.subscription, next.name}); q.positions != nil && q.positions[key] == position {
			delete(q.positions, key)
		}
		change.countEvent(next.version, -1)
		event := Event{Kind: next.kind, Name: next.name, Value: next.value, Tag: next.tag}
		if next.subscription != nil {
			if next.subscription.isRemoved {
				continue
			}
			event.Selector = next.subscription.selector
		}
		events, takenBytes = append(events, event), takenBytes+next.countBytes()
	}
	if q.deliveries.len() == 0 {
		q.positions = nil
	}
	q.addUsage(change)
	return events
}

func (q *eventQueue) discardEvents() {
	var change usage
	for q.deliveries.len() > 0 {
		change.countEvent(q.deliveries.pop().version, -1)
	}
	q.deliveries, q.positions = fifo[delivery]{}, nil
	q.addUsage(change)
}
