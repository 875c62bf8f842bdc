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

// decider passes the replies of a quorum to the operations, and executes their actions.
type decider struct {
	*loopContext
	groups *groupTable
	// writer chooses the tags of the calls without a Writer.
	writer abd.Writer
}

// decideSection advances the tasks of s, which has replies from a quorum. A task that those do not decide waits for
// further replies or, if isFinal, repeats its phase.
func (d *decider) decideSection(s *section, isFinal bool) {
	if isFinal && s.getAwaitedMembers()&^s.round.Counted() == 0 {
		s.round.MarkExhaustive()
	}
	undecidedCount := 0
	for index := range s.tasks {
		prefetchLaterTasks(s.tasks, index, prefetchResultBuffer)
		t := &s.tasks[index]
		if t.hasEnded() {
			continue
		}
		var action abd.Action
		if s.phase == abd.PhaseStore {
			action = t.operation.HandleStoreResult(s.round.IsAcknowledged(int(t.entryIndex)), isFinal)
		} else {
			action = d.decideQuery(s, t, isFinal && !s.awaitsReservation(t))
		}
		if action == abd.ActionAdmitWrite {
			action = d.admitWrite(s, t)
		}
		if action == abd.ActionNone {
			s.tasks[undecidedCount] = *t
			undecidedCount++
		} else {
			d.groups.executeAction(s.group, t, action)
		}
	}
	clear(s.tasks[undecidedCount:])
	s.tasks = s.tasks[:undecidedCount]
	d.evaluateMembers(s)
}

// decideQuery passes the answers of s to the operation of t.
func (d *decider) decideQuery(s *section, t *task, isFinal bool) abd.Action {
	operation := t.operation
	var result abd.QueryResult
	s.round.Select(int(t.entryIndex), operation, &result)
	if !t.reserveResult(result.ValueLength()) {
		return operation.Fail(ErrResultLimit)
	}
	if operation.Kind == KindLookup && operation.GroupIndex() == 0 {
		shard, owner := d.routes.directory.GetShard(operation.Hash()), s.description
		operation.SetLocation(&Location{Shard: shard, Group: owner.ID.String(), Replicas: owner.Addresses()})
	}
	t.valueLength = int32(result.ValueLength())
	t.call.queryEndTime, t.call.queryEndAddress = d.now, d.replyAddress
	action := operation.HandleQueryResult(&result, isFinal)
	switch {
	case action == abd.ActionAwaitClocks && s.canAwaitClocks():
		return abd.ActionNone
	case action == abd.ActionAwaitClocks:
		return abd.ActionSyncDirectory
	case operation.IsWriteBack():
		t.valueLength = int32(operation.StoredValueLength()) // An earlier group may have returned the value (R10).
		d.stats.WriteBackCount++
	case action == abd.ActionReturn && operation.Kind.IsRead() && s.phase == abd.PhaseQuery &&
		operation.GroupIndex() == 0 && !s.group.queue.isBulk:
		d.stats.OneRoundReadCount++
	}
	return action
}

// admitWrite follows ActionAdmitWrite, which s has decided.
func (d *decider) admitWrite(s *section, t *task) abd.Action {
	if s.group.overload.lacksTimeToStore(t.call) {
		s.group.overload.recordTimeout(t.call, t.operation)
		return t.operation.Fail(ErrAbandoned)
	}
	if t.isTooLate(d.now) {
		return t.operation.Fail(ErrAbandoned)
	}
	if !d.routes.isExpiryEnabled && t.operation.IsExpiringWrite() {
		if err := d.client.EnableExpiry(); err != nil {
			return t.operation.Fail(err)
		}
		return abd.ActionSyncDirectory
	}
	action := t.startWrite(&d.writer, &s.round)
	t.valueLength = int32(t.operation.StoredValueLength())
	return action
}

// evaluateMembers acts on what the replies to s, or their absence, show about the members.
func (d *decider) evaluateMembers(s *section) {
	for memberIndex := range (s.overdue & s.outstanding).All() {
		s.getMember(memberIndex).recordOverdue(s.sendTime)
	}
	s.overdue = 0
	for memberIndex := range (s.round.Counted() & s.round.Mismatched()).All() {
		s.getMember(memberIndex).startSync(&s.group.queue)
	}
	if s.phase != abd.PhaseQuery {
		return
	}
	for memberIndex := range s.round.Counted().All() {
		s.group.members.health[memberIndex].RecordAnswers(d.now, s.entryCount, s.round.CountStaleAnswers(memberIndex))
	}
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
