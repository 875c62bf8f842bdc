package coordinator

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// ErrAbandoned ends a write after a complete query, and before it has a tag.
var ErrAbandoned = fmt.Errorf("%w: the write was not sent, because its deadline passed or its caller may have given up",
	register.ErrUnavailable)

// decideBatch advances the tasks of b, which has replies from a quorum. A task that those do not decide waits for
// further replies or, if isFinal, repeats its phase.
func (q *groupQueue) decideBatch(b *batch, isFinal bool) {
	q.prefetchForDecision(b)
	if isFinal && q.getAwaitedMembers(b)&^b.round.Counted() == 0 {
		b.round.MarkExhaustive()
	}
	undecided := b.tasks[:0]
	for index := range b.tasks {
		if index%prefetchLength == 0 {
			prefetchTasks(b.tasks, index, prefetchResultBuffer)
		}
		t := &b.tasks[index]
		if t.hasEnded() {
			continue
		}
		var action abd.Action
		if b.phase == abd.PhaseStore {
			action = t.operation.HandleStoreResult(b.round.IsAcknowledged(int(t.entryIndex)), isFinal)
		} else {
			action = q.decideQuery(b, t, isFinal && !q.awaitsReservation(b, t))
		}
		if action == abd.ActionAdmitWrite {
			action = q.admitWrite(b, t)
		}
		if action == abd.ActionNone {
			undecided = append(undecided, *t)
		} else {
			q.executeAction(t, action)
		}
	}
	clear(b.tasks[len(undecided):])
	b.tasks = undecided
	q.evaluateMembers(b)
}

// decideQuery passes the answers of b to the operation of t.
func (q *groupQueue) decideQuery(b *batch, t *task, isFinal bool) abd.Action {
	operation := t.operation
	var result abd.QueryResult
	b.round.Select(int(t.entryIndex), operation, &result)
	if !t.reserveResult(result.ValueLength()) {
		return operation.Fail(ErrResultLimit)
	}
	if operation.Kind == KindLookup && operation.GroupIndex() == 0 {
		shard := q.routes.directory.GetShard(operation.Hash())
		operation.Location = &Location{Shard: shard, Group: b.group.ID.String(), Replicas: b.group.Addresses()}
	}
	t.valueLength = int32(result.ValueLength())
	t.call.queryEndTime, t.call.queryEndAddress = q.now, q.replyAddress
	action := operation.HandleQueryResult(&result, isFinal)
	switch {
	case action == abd.ActionAwaitClocks && q.canAwaitClocks(b):
		return abd.ActionNone
	case action == abd.ActionAwaitClocks:
		return abd.ActionSyncDirectory
	case operation.IsWriteBack():
		t.valueLength = int32(operation.StoredValueLength()) // An earlier group may have returned the value (R10).
		q.stats.WriteBackCount++
	case action == abd.ActionReturn && operation.Kind.IsRead() && b.phase == abd.PhaseQuery &&
		operation.GroupIndex() == 0 && !q.isBulk:
		q.stats.OneRoundReadCount++
	}
	return action
}

// admitWrite follows ActionAdmitWrite, which b has decided.
func (q *groupQueue) admitWrite(b *batch, t *task) abd.Action {
	if t.isTooLate(q.now) {
		return t.operation.Fail(ErrAbandoned)
	}
	action := t.startWrite(&q.table.writer, &b.round)
	t.valueLength = int32(t.operation.StoredValueLength())
	return action
}

// canAwaitClocks reports whether b stays in flight for the clock of a further member (R23). Batches that wait for
// silent members leave half of maxInFlightBatches to the other operations.
func (q *groupQueue) canAwaitClocks(b *batch) bool {
	hasCapacity := 2*len(q.batches[b.phase]) <= maxInFlightBatches && 2*q.inFlightBytes[b.phase] <= maxInFlightBytes
	return hasCapacity || b.outstanding&q.getResponsiveMembers() != 0
}

// isTooLate reports whether a write must fail as not applied instead of getting a tag (R8, R24). An iteration applies
// only replies that arrived before now, so one check of the call follows the queries of all writes that they decide.
func (t *task) isTooLate(now time.Duration) bool {
	switch call, hasLaterWrite := t.call, t.hasLaterWrite(); {
	case now >= call.expiryTime:
		return true
	case call.IsAbandoned == nil || !t.operation.Kind.IsPlainWrite():
	case call.abandonmentCheckTime == now && !hasLaterWrite:
	case call.IsAbandoned(hasLaterWrite):
		return true
	default:
		call.abandonmentCheckTime = now
	}
	return false
}
