package coordinator

import (
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var (
	errGroupFull = fmt.Errorf("%w: fewer than 3 replicas are below their memory and disk limits", register.ErrNoSpace)
	errAbandoned = fmt.Errorf("%w: the deadline passed or the caller disconnected before the value was sent", register.ErrUnavailable)
)

// advanceQuery applies the reading of one group to operation. It returns false, and keeps the operation, if the
// reading is inconclusive.
func (l *lane) advanceQuery(operation *Operation, current *reading) bool {
	answer, isLastGroup := current.answer, int(operation.groupIndex) == len(operation.route.groups)-1
	isConclusive := (current.IsConfirmed || operation.Kind.hasInputValue()) && (current.hasSpace || !operation.addsData(answer))
	if (!isConclusive && !current.isExhaustive) || (operation.Kind == KindLookup && !current.hasSameView) {
		return false
	}
	needsValue := answer.Has(wire.AnswerExists) && operation.needsValue(current.IsConfirmed)
	if needsValue && !answer.Has(wire.AnswerHasValue) {
		if !answer.Has(wire.AnswerTooLarge) {
			return false
		}
		operation.isBulk, operation.valueLength = true, int32(answer.ValueLength())
		l.forward(operation)
		return true
	}
	if operation.groupIndex == 0 {
		if operation.Kind == KindGet && !operation.isMetered && !operation.call.reserveResult(answer.ValueLength()) {
			operation.Err = ErrResultLimit
			l.release(operation)
			return true
		}
		operation.selection, operation.lacksSpace, operation.isMetered = current.Selection, false, true
		if operation.Kind == KindLookup {
			shard := l.coordinator.routes.Load().directory.GetShard(operation.hash)
			operation.Location = &Location{Shard: shard, Group: l.groupID.String(), Replicas: l.group.Addresses()}
		}
	} else {
		operation.selection = operation.selection.Merge(current.Selection)
	}
	if operation.selection.Tag == current.Tag {
		if operation.exists = answer.Has(wire.AnswerExists); needsValue {
			operation.Value = append(operation.Value[:0], answer.Value()...)
		} else if operation.Kind == KindGet {
			operation.Value = operation.Value[:0] // Another group of the placement may have returned an older value.
		}
		operation.lacksSpace = operation.lacksSpace || (!current.hasSpace && operation.addsData(answer))
	}
	if isLastGroup {
		l.finishQuery(operation, current)
	} else {
		operation.groupIndex++
		l.forward(operation)
	}
	return true
}

// needsValue reports whether the operation cannot proceed without the value of an existing name.
func (o *Operation) needsValue(isConfirmed bool) bool {
	mayWriteBack := !isConfirmed || len(o.route.groups) > 1
	return o.Kind == KindGet || (mayWriteBack && !o.Kind.hasInputValue() && o.Kind != KindDelete)
}

// addsData reports whether the operation would enlarge a replica that holds answer.
func (o *Operation) addsData(answer wire.Answer) bool {
	if o.Kind.hasInputValue() {
		return answer.Tag().IsZero() || len(o.Value) > answer.ValueLength()
	}
	return o.Kind == KindCreate && answer.Tag().IsZero()
}

// finishQuery chooses what follows the query phase (R2, R4, R5, R6).
func (l *lane) finishQuery(operation *Operation, current *reading) {
	selection := operation.selection
	operation.Found = operation.exists
	switch {
	case operation.Kind == KindPut:
		l.startWrite(operation, current, l.chooseTag(selection.HighestCounter, current), true)
	case operation.Kind == KindDelete && operation.exists:
		l.startWrite(operation, current, l.chooseTag(selection.HighestCounter, current), false)
	case operation.Kind == KindCreate && !operation.exists:
		operation.Value = nil
		l.startWrite(operation, current, selection.Tag.Successor(), true)
	case operation.Kind == KindRestore:
		if operation.Found = operation.call.RestoreTag.Less(selection.Tag); operation.Found {
			l.complete(operation)
		} else {
			l.startWrite(operation, current, operation.call.RestoreTag, true)
		}
	case selection.IsConfirmed:
		if operation.Kind.isRead() && operation.phase == phaseQuery && operation.groupIndex == 0 && !operation.isBulk {
			l.stats.OneRoundReadCount++
		}
		l.complete(operation)
	default:
		l.stats.WriteBackCount++
		l.startStore(operation)
	}
}

func (l *lane) chooseTag(highestCounter uint64, current *reading) register.Tag {
	if current.nextSequence == 0 {
		current.nextSequence = l.coordinator.reserveSequences(current.batch.wallClock, current.batch.operationCount)
	}
	tag := register.Tag{Counter: highestCounter + 1, Sequence: current.nextSequence, WriterID: l.coordinator.writerID}
	current.nextSequence++
	return tag
}

// startWrite starts storing the operation's own version, unless it must fail as not applied (R8).
func (l *lane) startWrite(operation *Operation, current *reading, tag register.Tag, exists bool) {
	switch call := operation.call; {
	case operation.lacksSpace:
		l.fail(operation, errGroupFull)
	case l.now >= call.getDeadline() || (call.IsAbandoned != nil && call != current.checkedCall && call.IsAbandoned()):
		l.fail(operation, errAbandoned)
	default:
		current.checkedCall = call
		operation.selection.Tag, operation.exists, operation.isWrite = tag, exists, true
		l.startStore(operation)
	}
}

func (l *lane) startStore(operation *Operation) {
	if !operation.exists {
		operation.Value = operation.Value[:0]
	}
	operation.phase, operation.groupIndex = phaseStore, 0
	operation.valueLength, operation.isBulk = int32(len(operation.Value)), len(operation.Value) > wire.MaxInlineValueBytes
	l.forward(operation)
}

// advanceStore moves operation past the group that has just acknowledged its store.
func (l *lane) advanceStore(operation *Operation) {
	if operation.groupIndex++; int(operation.groupIndex) == len(operation.route.groups) {
		l.complete(operation)
	} else {
		l.forward(operation)
	}
}
