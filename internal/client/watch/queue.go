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
		v.value = slices.Clip(operation.Value)
	default:
		values = append(values, operation.Value...)
		v.value = slices.Clip(values[len(values)-len(operation.Value):])
	}
	return values
}

// detach returns a copy that does not retain the other versions and small values of its batch.
func (v *version) detach() *version {
	detached := *v
	if len(v.value) <= maxCopiedValueBytes {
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
	// totalBytes is the sum of pendingBytes over all watchers.
	totalBytes *atomic.Int64
	// fillTime is when the queue last ceased to be empty.
	fillTime time.Duration
	// positions is nil unless the queue conflates. It then has the position of each name since the last EventSnapshot.
	positions map[deliveryKey]int
}

func (q *eventQueue) addBytes(deltaBytes int) {
	q.pendingBytes.Add(int64(deltaBytes))
	q.totalBytes.Add(int64(deltaBytes))
}

// appendDeliveries adds staged, which has stagedBytes. It conflates if the consumer is late or maxBytes is exceeded.
func (q *eventQueue) appendDeliveries(staged []delivery, stagedBytes, maxBytes int, now time.Duration) {
	if q.deliveries.len() == 0 {
		q.fillTime = now
	}
	isFull := int(q.pendingBytes.Load())+stagedBytes > maxBytes
	if q.positions == nil && (isFull || now-q.fillTime >= conflationDelay) {
		q.positions = make(map[deliveryKey]int)
		for range q.deliveries.len() {
			stagedBytes -= q.pushDelivery(q.deliveries.pop())
		}
	}
	for _, next := range staged {
		stagedBytes -= q.pushDelivery(next)
	}
	q.addBytes(stagedBytes)
}

// pushDelivery adds next. If the queue conflates, it takes the position of the pending event of its name, so that a
// name that keeps changing is still delivered.
func (q *eventQueue) pushDelivery(next delivery) (replacedBytes int) {
	switch {
	case q.positions == nil, next.kind == EventSynced:
	case next.kind == EventSnapshot: // The versions of a successor must not precede its marker.
		clear(q.positions)
	default:
		next.version = next.detach()
		key := deliveryKey{next.subscription, next.name}
		if position, exists := q.positions[key]; exists {
			replaced := q.deliveries.get(position)
			replacedBytes, *replaced = replaced.countBytes(), next
			return replacedBytes
		}
		q.positions[key] = q.deliveries.endPosition
	}
	q.deliveries.push(next)
	return 0
}

func (q *eventQueue) takeEvents(events []Event, maxBytes int) []Event {
	removedBytes, takenBytes := 0, 0
	for q.deliveries.len() > 0 && takenBytes < max(maxBytes, 1) {
		position := q.deliveries.firstPosition
		next := q.deliveries.pop()
		if key := (deliveryKey{next.subscription, next.name}); q.positions != nil && q.positions[key] == position {
			delete(q.positions, key)
		}
		removedBytes += next.countBytes()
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
	if removedBytes > 0 {
		q.addBytes(-removedBytes)
	}
	return events
}

func (q *eventQueue) discardEvents() {
	q.deliveries, q.positions = fifo[delivery]{}, nil
	q.addBytes(-int(q.pendingBytes.Load()))
}
