package coordinator

import (
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// durationSmoothingFactor is the number of recent batches that dominate the average duration of a phase.
const durationSmoothingFactor = 16

var errAbandoned = fmt.Errorf("%w: the write was not sent, because its deadline passed or its caller may have given up",
	register.ErrUnavailable)

// handleReply applies a frame whose header rpc.Peer has validated.
func (l *loop) handleReply(frame []byte) {
	header := &l.replyHeader
	body, err := header.Parse(frame)
	id := decodeRequestID(header.ID)
	if err != nil || id.queueIndex >= len(l.queues) || l.queues[id.queueIndex] == nil ||
		id.memberIndex >= quorum.MemberCount {
		return
	}
	q := l.queues[id.queueIndex]
	member := &q.links[id.memberIndex]
	if id.isRelayed && !member.recordRelayedReply(header.Status) {
		return
	}
	member.recordReply(header, id.sequence)
	b := q.findBatch(id.sequence)
	if b == nil {
		return
	}
	b.outstanding &^= quorum.SetOf(id.memberIndex)
	if header.Status == wire.StatusOK {
		if err := b.round.AddReply(id.memberIndex, header, body); err != nil {
			member.recordFailure(err)
		}
	}
	if !b.round.Counted().IsQuorum() {
		q.hedgeIfShort(b)
		return
	}
	q.recordDuration(b)
	l.replyAddress = q.group.Members[id.memberIndex].Address
	q.decideBatch(b, b.phase == abd.PhaseQuery || b.outstanding == 0 || b.outstanding&q.getResponsiveMembers() == 0)
	q.releaseFinishedBatches(b.phase)
}

// recordDuration updates the average duration of the phase when b first has a quorum.
func (q *groupQueue) recordDuration(b *batch) {
	duration := min(q.loop.now-b.sendTime, maxRetryDelay)
	switch {
	case b.hasQuorum:
	case b.phase == abd.PhaseStore:
		q.storeDuration += (duration - q.storeDuration) / durationSmoothingFactor
	case b.phase == abd.PhaseQuery:
		q.queryDuration += (duration - q.queryDuration) / durationSmoothingFactor
		if !q.isBulk {
			q.loop.recordQueryDuration(b.sendTime)
		}
	}
	b.hasQuorum = true
}

// decideBatch advances the tasks of b, which has replies from a quorum. A task that those do not decide waits for
// further replies or, if isFinal, repeats its phase.
func (q *groupQueue) decideBatch(b *batch, isFinal bool) {
	undecided := b.tasks[:0]
	for index, t := range b.tasks {
		if index%prefetchLength == 0 {
			prefetchTasks(b.tasks[index:], prefetchResultBuffer)
		}
		if t.hasEnded() {
			continue
		}
		var action abd.Action
		if b.phase == abd.PhaseStore {
			action = t.operation.HandleStoreResult(b.round.IsAcknowledged(int(t.entryIndex)), isFinal)
		} else {
			action = q.decideQuery(b, t, isFinal)
		}
		if action == abd.ActionNone {
			undecided = append(undecided, t)
		} else {
			q.loop.executeAction(t, action)
		}
	}
	clear(b.tasks[len(undecided):])
	b.tasks = undecided
	q.evaluateMembers(b)
}

// evaluateMembers acts on what the replies to b, or their absence, show about the members.
func (q *groupQueue) evaluateMembers(b *batch) {
	for memberIndex := range (b.overdue & b.outstanding).All() {
		q.links[memberIndex].recordOverdue(b.sendTime)
	}
	b.overdue = 0
	for memberIndex := range b.round.Counted().All() {
		if b.round.Mismatched().Contains(memberIndex) {
			q.links[memberIndex].startSync()
		}
		if b.phase == abd.PhaseQuery {
			q.health[memberIndex].RecordAnswers(q.loop.now, b.entryCount, b.round.CountStaleAnswers(memberIndex))
		}
	}
}

// decideQuery passes the answers of b to the operation of t.
func (q *groupQueue) decideQuery(b *batch, t *task, isFinal bool) abd.Action {
	l, operation := q.loop, t.operation
	var result abd.QueryResult
	b.round.Select(int(t.entryIndex), operation, &result)
	if !t.reserveResult(result.ValueLength()) {
		return operation.Fail(ErrResultLimit)
	}
	if operation.Kind == KindLookup && operation.GroupIndex() == 0 {
		shard := l.routes.directory.GetShard(operation.Hash())
		operation.Location = &Location{Shard: shard, Group: b.group.ID.String(), Replicas: b.group.Addresses()}
	}
	t.valueLength = int32(result.ValueLength())
	t.call.queryEndTime, t.call.queryEndAddress = l.now, l.replyAddress
	action := operation.HandleQueryResult(&result, isFinal)
	switch {
	case action == abd.ActionAdmitWrite && t.isTooLate():
		return operation.Fail(errAbandoned)
	case action == abd.ActionAdmitWrite:
		t.valueLength = int32(len(operation.Value))
		return operation.StartWrite(&l.writer, &b.round)
	case operation.IsWriteBack():
		t.valueLength = int32(operation.StoredValueLength()) // An earlier group may have returned the value (R10).
		l.stats.WriteBackCount++
	case action == abd.ActionReturn && operation.Kind.IsRead() && b.phase == abd.PhaseQuery &&
		operation.GroupIndex() == 0 && !q.isBulk:
		l.stats.OneRoundReadCount++
	}
	return action
}

// isTooLate reports whether a write must fail as not applied instead of getting a tag (R8, R24).
func (t *task) isTooLate() bool {
	if t.call.loop.now >= t.call.deadline {
		return true
	}
	isAbandoned := t.call.call.IsAbandoned
	return isAbandoned != nil && t.operation.Kind.IsPlainWrite() && isAbandoned(t.operation.HasLaterWrite())
}
