package coordinator

import (
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// batch is one request to the members of a group. No operation joins it after it is first sent (R7).
type batch struct {
	delivery
	// tasks holds the tasks that the replies so far have not decided.
	tasks []task
	body  []byte
	// round collects the replies of the members to this request.
	round abd.Round
}

// batchPools is indexed by phase. A store needs a large request and a query large replies, so a batch that served both
// would keep both.
var batchPools [abd.PhaseCount]sync.Pool

// sendBatch sends the first waiting tasks of one phase.
func (q *groupQueue) sendBatch(phase abd.Phase) {
	b, isReused := batchPools[phase].Get().(*batch)
	if !isReused {
		b = new(batch)
	}
	prefetch.Value(b)
	q.lastSequence = q.lastSequence%maxSequence + 1
	b.delivery = delivery{sequence: q.lastSequence, phase: phase, group: q.group, sendTime: q.now}
	b.minTimeout = never
	q.fillBatch(b)
	if len(b.tasks) == 0 {
		batchPools[phase].Put(b)
		return
	}
	q.batches[phase] = append(q.batches[phase], b)
	q.inFlightBytes[phase] += b.size
	q.flusher.lastSendTimes[phase] = q.now
	q.stats.BatchCount++
	q.stats.BatchedOperationCount += uint64(len(b.tasks))
	q.startDelivery(b)
}

// fillBatch moves waiting tasks into b and encodes its request.
func (q *groupQueue) fillBatch(b *batch) {
	waiting, takenCount, hasOtherWrites := q.waiting[b.phase], 0, false
	prefetch.Slice(b.tasks[:min(cap(b.tasks), prefetchLength)])
	prefetch.Bytes(b.body[:cap(b.body)])
	maxEntryCount := wire.MaxBatchEntries
	if len(waiting) > maxOutageEntryCount && q.hasOutage() {
		maxEntryCount = maxOutageEntryCount
	}
	if b.phase == abd.PhaseWideQuery {
		waiting = separateDeletes(waiting)
	}
	q.table.builder.Reset(b.phase, min(len(waiting), maxEntryCount))
	for ; takenCount < len(waiting) && b.entryCount < maxEntryCount && b.size < maxBatchBytes; takenCount++ {
		if takenCount%prefetchLength == 0 {
			prefetchTasks(waiting, takenCount, prefetchArguments)
		}
		if waiting[takenCount].hasEnded() {
			continue
		}
		b.tasks = append(b.tasks, waiting[takenCount])
		t := &b.tasks[len(b.tasks)-1]
		t.entryIndex = uint16(q.table.builder.Add(t.operation))
		if t.call.firstSendTime == 0 {
			t.call.firstSendTime = q.now
		}
		b.minTimeout = min(b.minTimeout, t.call.getTimeout())
		if b.phase != abd.PhaseStore {
			b.writeBytes += q.table.builder.AddReservation(t.operation, int(t.entryIndex))
			hasOtherWrites = hasOtherWrites || (!t.operation.Kind.IsRead() && t.operation.Kind != KindDelete)
		}
		b.entryCount = q.table.builder.EntryCount()
		b.size += register.RecordHeaderBytes + len(t.operation.Name) + int(t.valueLength)
	}
	q.waiting[b.phase] = removeFirstTasks(q.waiting[b.phase], takenCount)
	b.body = q.table.builder.AppendBody(b.body[:0])
	b.round.Reset(b.phase, b.entryCount, &b.group.View, q.wallClock)
	b.round.HasOtherWrites = hasOtherWrites
}

// separateDeletes reorders the start of waiting, and returns a prefix with the oldest task that has either only Deletes
// or none. A member grants or refuses the reservation of a query as a whole, and Deletes have a higher limit (R5).
func separateDeletes(waiting []task) []task {
	waiting = waiting[:min(len(waiting), wire.MaxBatchEntries)]
	isDelete := func(t *task) bool { return !t.hasEnded() && t.operation.Kind == KindDelete }
	takesDeletes, takenCount := isDelete(&waiting[0]), 0
	var others []task
	for index := range waiting {
		if index == 0 || isDelete(&waiting[index]) == takesDeletes {
			waiting[takenCount] = waiting[index]
			takenCount++
		} else {
			others = append(others, waiting[index])
		}
	}
	copy(waiting[takenCount:], others)
	return waiting[:takenCount]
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

func (q *groupQueue) findBatch(sequence uint64) *batch {
	for phase := range q.batches {
		for _, b := range q.batches[phase] {
			if b.sequence == sequence {
				return b
			}
		}
	}
	return nil
}

func (q *groupQueue) releaseFinishedBatches(phase abd.Phase) {
	q.batches[phase] = slices.DeleteFunc(q.batches[phase], func(b *batch) bool {
		if len(b.tasks) > 0 {
			return false
		}
		q.inFlightBytes[phase] -= b.size
		if phase == abd.PhaseQuery {
			q.flusher.inFlightQueryCount--
		}
		batchPools[phase].Put(b)
		return true
	})
	if len(q.waiting[phase]) > 0 {
		q.flusher.markReady(q)
	}
}
