package coordinator

import (
	"math"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// batchBuilder moves waiting tasks into batches, and encodes their requests.
type batchBuilder struct {
	*loopContext
	encoder abd.RequestBuilder
}

// buildBatch returns a batch with the first waiting tasks of phase, or nil if all of those have ended. It has a section
// for each of the groups of set that are in sendable, until it reaches maxBatchBytes.
func (x *batchBuilder) buildBatch(set *hostSet, phase abd.Phase, sendable wire.SectionSet) *batch {
	b, batchBytes := newBatch(phase, x.takeSequence(), len(set.groups)), 0
	prefetchFirstTasks(sendable, prefetchArguments, func(sectionIndex int) []task {
		return set.groups[sectionIndex].queue.waiting[phase]
	})
	for sectionIndex := range sendable.All() {
		s, g := &b.sections[sectionIndex], set.groups[sectionIndex]
		x.fillSection(b, s, g)
		if len(s.tasks) == 0 {
			continue
		}
		b.present |= 1 << sectionIndex
		g.queue.countInFlight(phase, 1, s.size)
		batchBytes += s.size
		if batchBytes >= maxBatchBytes {
			break
		}
	}
	if b.present == 0 {
		b.release()
		return nil
	}
	b.undecided = b.present
	x.stats.BatchCount++
	x.stats.BatchedOperationCount += uint64(len(b.tasks))
	return b
}

// fillSection moves waiting tasks of g into s, which becomes the last section of b.
func (x *batchBuilder) fillSection(b *batch, s *section, g *group) {
	phase, waiting := b.phase, g.queue.waiting[b.phase]
	s.delivery = delivery{}
	s.group, s.phase, s.sendTime, s.minTimeout = g, phase, x.now, never
	g.members.initializeRequest(&s.request, phase, b.sequence)
	s.windowBytes = g.queue.getUsedBytes(s.kind)
	maxEntryCount := wire.MaxBatchEntries
	if len(waiting) > maxOutageEntryCount && g.members.hasOutage() {
		maxEntryCount = maxOutageEntryCount
	}
	if phase == abd.PhaseWideQuery {
		waiting = separateDeletes(waiting)
	}
	x.encoder.Reset(phase, min(len(waiting), maxEntryCount))
	firstTaskIndex, takenCount, writeBytes, hasOtherWrites := len(b.tasks), 0, 0, false
	for ; takenCount < len(waiting) && s.entryCount < maxEntryCount && s.size < maxBatchBytes; takenCount++ {
		prefetchLaterTasks(waiting, takenCount, prefetchArguments)
		if waiting[takenCount].hasEnded() {
			continue
		}
		b.tasks = append(b.tasks, waiting[takenCount])
		t := &b.tasks[len(b.tasks)-1]
		t.entryIndex = uint16(x.encoder.Add(t.operation))
		if t.call.firstSendTime == 0 {
			t.call.firstSendTime = x.now
		}
		s.minTimeout = min(s.minTimeout, t.call.getTimeout())
		if phase != abd.PhaseStore {
			writeBytes += x.encoder.AddReservation(t.operation, int(t.entryIndex))
			hasOtherWrites = hasOtherWrites || (!t.operation.Kind.IsRead() && t.operation.Kind != KindDelete)
		}
		s.entryCount = x.encoder.EntryCount()
		s.size += register.RecordHeaderBytes + len(t.operation.Name) + int(t.valueLength)
	}
	g.queue.waiting[phase] = removeFirstTasks(g.queue.waiting[phase], takenCount)

	bodyOffset := len(b.body)
	if s.entryCount > 0 {
		b.body = x.encoder.AppendBody(b.body)
	}
	s.tasks, s.body = slices.Clip(b.tasks[firstTaskIndex:]), b.body[bodyOffset:]
	s.writeBytes = uint32(min(writeBytes, math.MaxUint32))
	if writeBytes > 0 && !hasOtherWrites {
		s.flags |= wire.FlagOnlyDeletes
	}
	s.round.Reset(phase, s.entryCount, &s.description.View, x.wallClock)
	s.round.HasOtherWrites = hasOtherWrites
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
