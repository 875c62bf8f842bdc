package coordinator

import (
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// admitTask starts t, whose operation queuedBytes already covers, or holds it.
func (o *overloadControl) admitTask(t *task) {
	q := o.queue
	if !o.isListed && !q.isBulk && !o.isReduced() && q.queuedBytes <= o.windows.query.limitBytes &&
		(q.queuedWriteBytes <= o.windows.store.limitBytes || t.operation.Kind.IsRead()) {
		q.addTask(t)
		return
	}
	q.getHeld(t.operation).addTask(t, o.now)
	if !o.isListed {
		o.isListed, q.summary.holding = true, append(q.summary.holding, o)
		if o.now-o.holdTime > growthSampleDuration {
			o.shedder.isSuspended = true
		}
	}
}

// startHeldTasks starts what the windows of the holding groups permit, and returns the time of their next timer.
func (s *queueSummary) startHeldTasks() (wakeTime time.Duration) {
	keptCount, wakeTime := 0, never
	for _, o := range s.holding {
		o.startHeldTasks()
		o.isListed = !o.queue.held.query.isEmpty() || !o.queue.held.store.isEmpty()
		if o.isListed {
			s.holding[keptCount], wakeTime = o, min(wakeTime, o.awaitWindows())
			keptCount++
		}
	}
	s.holding = s.holding[:keptCount]
	return wakeTime
}

func (o *overloadControl) isOpen(kind wire.Kind) bool {
	return o.queue.getUsedBytes(kind) < o.windows.get(kind).limitBytes && o.now >= o.pacers.get(kind).resumeTime
}

// startHeldTasks bounds the large values that wait for the limits in flight, because the windows do not count results.
func (o *overloadControl) startHeldTasks() {
	reads, writes, isFull := &o.queue.held.query, &o.queue.held.store, o.queue.isNearlyFull()
	o.holdTime = o.now
	reads.sampleGrowth(o.now, o.queue.summary.pendingCount, isFull)
	writes.sampleGrowth(o.now, o.queue.summary.pendingCount, isFull)
	if reads.isGrowthSustained || writes.isGrowthSustained {
		o.shedder.endSuspension(o.now)
	}
	if o.shedder.isRefusing(o.now, reads.byteCount+writes.byteCount, isFull) {
		o.refuseOldTasks(reads)
		o.refuseOldTasks(writes)
	}
	reads.isShedding = o.shedder.isShedding(o.now)
	writes.isShedding = reads.isShedding
	if o.queue.isBulk && len(o.queue.waiting[abd.PhaseQuery]) > 0 && o.queue.isAtLimit(abd.PhaseQuery) {
		return
	}
	for valueBytes := 0; valueBytes < maxInFlightBytes && o.isOpen(wire.KindQuery); {
		selected := o.selectQueue(reads, writes)
		if selected == nil {
			return
		}
		selected.selectCall()
		valueBytes += o.startNextTasks(selected)
	}
}

// selectQueue returns the queue whose next call is first in the order of both, or nil.
func (o *overloadControl) selectQueue(reads, writes *heldQueue) *heldQueue {
	read, write := o.getStartable(reads), o.getStartable(writes)
	switch canWrite := write != nil && o.isOpen(wire.KindStore); {
	case !canWrite && read == nil:
		return nil
	case !canWrite || len(reads.starting) > 0:
		return reads
	case read == nil || len(writes.starting) > 0:
		return writes
	case (write.call.submitTime > read.call.submitTime) == writes.isNewestFirst():
		return writes
	}
	return reads
}

// getStartable returns the next task of held, unless only a trial of the loadShedder keeps it from being refused.
func (o *overloadControl) getStartable(held *heldQueue) *task {
	next := held.getNext()
	if next != nil && len(held.starting) == 0 && held.isShedding && o.now-next.call.submitTime > maxOverloadWait {
		return nil
	}
	return next
}

// startNextTasks starts about minStartedBytes of held.starting, and returns the size of the values they will read.
func (o *overloadControl) startNextTasks(held *heldQueue) (valueBytes int) {
	takenCount, startedCount, startedBytes := 0, 0, 0
	for ; takenCount < len(held.starting) && startedBytes+valueBytes < minStartedBytes; takenCount++ {
		switch t := &held.starting[takenCount]; {
		case t.hasEnded():
		case o.isTooLate(t) && o.recordTimeout(t.call, t.operation):
			o.queue.refuseHeldTask(t)
		default:
			held.releaseOperation(t.operation)
			o.queue.addTask(t)
			startedCount++
			startedBytes += measureQueuedBytes(t.operation)
			valueBytes += int(t.valueLength)
		}
	}
	held.starting = removeFirstTasks(held.starting, takenCount)
	if startedCount > 0 {
		held.recordStart(startedCount, o.now, o.config.Timeout)
		o.pacers.query.startedBytes = startedBytes
		if held == &o.queue.held.store {
			o.pacers.store.startedBytes = startedBytes
		}
	}
	return valueBytes
}

// isTooLate reports whether t has waited for most of its time, and the rest is shorter than its recent round trips.
func (o *overloadControl) isTooLate(t *task) bool {
	duration := o.windows.query.roundTrip
	if !t.operation.Kind.IsRead() {
		duration += o.windows.store.roundTrip
	}
	return t.call.expiryTime-o.now < min(2*duration, t.call.getTimeout()/4) && t.call.getTimeout() >= o.config.Timeout/2
}

// refuseOldTasks refuses the calls of held that have waited for maxOverloadWait. A call with over twice the usual
// timeout prefers a late result to a refusal, and starts next instead.
func (o *overloadControl) refuseOldTasks(held *heldQueue) {
	count := 0
	for ; count < len(held.tasks); count++ {
		t := &held.tasks[count]
		if t.hasEnded() {
			continue
		} else if o.now-t.call.submitTime <= maxOverloadWait {
			break
		}
		if t.call.getTimeout() > 2*o.config.Timeout {
			held.starting = append(held.starting, *t)
		} else {
			o.queue.refuseHeldTask(t)
		}
	}
	held.tasks = removeFirstTasks(held.tasks, count)
}

// awaitWindows probes for the pauses that hold calls, and returns the time at which it has to be called again.
func (o *overloadControl) awaitWindows() (wakeTime time.Duration) {
	wakeTime = o.now + growthSampleDuration
	if !o.members.hasOutage() {
		o.shedder.prolongOverload(o.now)
	}
	if o.queue.isBulk && o.isOpen(wire.KindQuery) && !o.queue.isAtLimit(abd.PhaseQuery) &&
		len(o.queue.waiting[abd.PhaseQuery]) > 0 {
		wakeTime = o.now + minHedgeDelay
	}
	for _, phase := range [...]abd.Phase{abd.PhaseQuery, abd.PhaseStore} {
		if phase == abd.PhaseStore && o.queue.held.store.isEmpty() {
			break
		}
		kind := getRequestKind(phase)
		o.windows.get(kind).neededTime = o.now
		if resumeTime := o.pacers.get(kind).resumeTime; o.now < resumeTime {
			wakeTime = min(wakeTime, resumeTime, o.sendProbe(phase))
		}
	}
	return wakeTime
}
