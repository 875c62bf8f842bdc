package coordinator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// batch is one request to the members of a group. No operation joins it after it is first sent (R7).
type batch struct {
	delivery
	// tasks are those that the replies so far have not decided.
	tasks []*task
	body  []byte
	round abd.Round
}

// delivery is the part of a batch that holds no reusable memory.
type delivery struct {
	sequence   uint64
	phase      abd.Phase
	group      *groupDescription
	entryCount int
	// size is the bytes of the request, and of the values known to be in its reply.
	size int
	// writeBytes is the size of the records of the operations that have an input value.
	writeBytes int
	// outstanding members were sent the request and have not answered it. relayed ones got it only through a relay.
	outstanding, relayed quorum.Set
	// overdue members were outstanding at the first retry, and have not been blamed for it yet.
	overdue             quorum.Set
	isHedged, hasQuorum bool
	retryCount          int

	sendTime, resendTime, retryTime, retryDelay time.Duration
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// sendBatch sends the first waiting tasks of one phase.
func (q *groupQueue) sendBatch(phase abd.Phase, members memberSelection) {
	l := q.loop
	b, _ := batchPool.Get().(*batch)
	q.lastSequence = q.lastSequence%maxSequence + 1
	b.delivery = delivery{sequence: q.lastSequence, phase: phase, group: q.group, sendTime: l.now, resendTime: l.now}
	q.fillBatch(b)
	if len(b.tasks) == 0 {
		batchPool.Put(b)
		return
	}
	q.batches[phase] = append(q.batches[phase], b)
	q.inFlightBytes[phase] += b.size
	l.stats.BatchCount++
	l.stats.BatchedOperationCount += uint64(len(b.tasks))
	switch phase {
	case abd.PhaseQuery:
		l.inFlightQueryCount++
		// The reply to a probe may be one of the first three, so it carries values too.
		q.transmit(b, members.valueSource|q.getProbedMembers()&^members.preferred, wire.FlagValues)
		q.transmit(b, members.preferred&^members.valueSource, 0)
	case abd.PhaseWideQuery:
		q.transmit(b, q.getBroadcastMembers(), wire.FlagValues)
	default:
		// The first three of five syncs end much sooner than the last of three (journal/three-member-stores.md).
		q.transmit(b, q.getBroadcastMembers(), 0)
	}
	q.hedgeIfShort(b)
	b.retryDelay = q.getHedgeDelay(phase)
	b.retryTime = l.now + b.retryDelay
	l.retryTime = min(l.retryTime, b.retryTime)
}

// fillBatch moves waiting tasks into b and encodes its request.
func (q *groupQueue) fillBatch(b *batch) {
	l, waiting, takenCount := q.loop, q.waiting[b.phase], 0
	l.builder.Reset(b.phase, len(waiting))
	for ; takenCount < len(waiting) && b.entryCount < wire.MaxBatchEntries && b.size < maxBatchBytes; takenCount++ {
		if takenCount%prefetchLength == 0 {
			prefetchTasks(waiting[takenCount:], prefetchArguments)
		}
		t := waiting[takenCount]
		if t.hasEnded() {
			continue
		}
		t.entryIndex = uint16(l.builder.Add(t.operation))
		t.call.firstSendTime = cmp.Or(t.call.firstSendTime, l.now)
		b.tasks, b.entryCount = append(b.tasks, t), l.builder.EntryCount()
		b.size += register.RecordHeaderBytes + len(t.operation.Name) + int(t.valueLength)
		if t.operation.Kind.HasInputValue() {
			b.writeBytes += register.RecordHeaderBytes + len(t.operation.Name) + len(t.operation.Value)
		}
	}
	q.waiting[b.phase] = slices.Delete(waiting, 0, takenCount)
	b.body = l.builder.AppendBody(b.body[:0])
	b.round.Reset(b.phase, b.entryCount, &b.group.View, l.wallClock)
}

// transmit queues b for members, and returns whether any of them accepted it.
func (q *groupQueue) transmit(b *batch, members quorum.Set, flags wire.Flags) (isQueued bool) {
	request := request{kind: wire.KindQuery, flags: flags, sequence: b.sequence, body: b.body, group: b.group}
	request.writeBytes = b.writeBytes
	if b.phase == abd.PhaseStore {
		request.kind = wire.KindStore
	}
	if q.isBulk {
		request.flags |= wire.FlagBulk
	}
	for memberIndex := range members.All() {
		member := quorum.SetOf(memberIndex)
		// A relay gets one attempt per member, and none once a hedge has failed too.
		isRelayed := b.relayed&member == 0 && b.retryCount <= 1 && q.links[memberIndex].selectRelay(len(b.body))
		b.relayed &^= member
		if !q.links[memberIndex].send(request, isRelayed) {
			continue
		}
		if isRelayed {
			b.relayed |= member
		}
		b.outstanding |= member
		isQueued = true
	}
	return isQueued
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
			q.loop.inFlightQueryCount--
		}
		batchPool.Put(b)
		return true
	})
	if len(q.waiting[phase]) > 0 {
		q.markReady()
	}
}
