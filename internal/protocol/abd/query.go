package abd

import (
	"bytes"
	"errors"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ErrReclaimed reports a Restore whose shard has been swept (R28), so that storing it could undo a deletion.
var ErrReclaimed = errors.New("its shard has reclaimed its tombstones, so the name may have been deleted")

// HandleQueryResult applies what a quorum of one group has answered. isFinal reports that no further reply is expected.
func (o *Operation) HandleQueryResult(result *QueryResult, isFinal bool) Action {
	if o.Kind == KindGet && len(o.placement.Groups) == 1 && result.hasReturnableValue(o.placement.Fence) {
		return o.returnValue(result)
	}
	if o.startConfirmation(result) {
		return ActionSend
	}
	if !o.isConclusive(result, isFinal && o.phase == PhaseWideQuery) {
		return o.repeatQuery(isFinal)
	}
	if o.Kind.IsTimestamped() && int(o.groupIndex)+1 == len(o.placement.Groups) {
		isDecided, err := o.checkTimestamp(result.round)
		o.lacksClocks = !isDecided
		if err != nil {
			return o.Fail(err)
		} else if !isDecided {
			return o.requestClocks(isFinal)
		}
	}
	if result.round.hasCeilings != 0 {
		if err := o.checkQuota(result); err != nil {
			return o.Fail(err)
		}
	}
	if o.Expiry.IsTTL() {
		if action, isResolved := o.resolveTTL(result.round, isFinal); !isResolved {
			return action
		}
	}
	needsValue := o.needsValue(result)
	if needsValue && !result.answer.Has(wire.AnswerHasValue) {
		if !result.answer.Has(wire.AnswerTooLarge) {
			return o.repeatQuery(isFinal)
		}
		o.isBulk = true
		return ActionSend
	}
	o.mergeResult(result, needsValue)
	if int(o.groupIndex)+1 < len(o.placement.Groups) {
		o.groupIndex++
		return ActionSend
	}
	if o.Kind.expiresValues() {
		if action, isDecided := o.expireIfDue(result.round, isFinal); !isDecided {
			return action
		}
		o.Found = o.exists
	}
	if o.Kind == KindFinalize && !o.exists && o.selection.Tag.IsOdd() {
		o.selectNextTombstone()
	}
	return o.finishQuery()
}

// returnValue is a shortcut through the remaining steps of HandleQueryResult, for nearly all Gets.
func (o *Operation) returnValue(result *QueryResult) Action {
	o.selection.Tag, o.selection.Mark, o.exists, o.Found = result.answer.Tag(), result.Mark, true, true
	o.Value, o.Expiry = append(o.Value[:0], result.answer.Value()...), Expiry(result.answer.Deadline())
	return ActionReturn
}

// isConclusive reports whether further replies are unnecessary. isExhaustive reports that every member was asked and
// none is still expected to reply, so that a write-back is unavoidable and no third member will report its limit.
func (o *Operation) isConclusive(result *QueryResult, isExhaustive bool) bool {
	switch {
	case result.answer == nil, o.Kind == KindLookup && !result.round.hasExpectedView():
		return false
	case o.overwrites(result.Tag, result.answer.Has(wire.AnswerExists)):
		return o.isSpaceDecided(result, isExhaustive)
	}
	return isExhaustive || result.IsConfirmed || result.round.isExhaustive
}

func (o *Operation) repeatQuery(isFinal bool) Action {
	switch {
	case !isFinal:
		return ActionNone
	case o.phase == PhaseQuery:
		o.phase = PhaseWideQuery
		return ActionSend
	}
	return ActionSyncDirectory
}

// overwrites reports whether the operation stores its own version after a query that selects this one. Otherwise it
// completes as a Get (R2, R5, R6, R23).
func (o *Operation) overwrites(selected register.Tag, exists bool) bool {
	if o.restoresValue() {
		return selected.IsZero() || selected == register.Tag{}.Successor()
	} else if o.IsRestored {
		return selected.IsZero()
	}
	switch o.Kind {
	case KindPut, KindDelete:
		return true
	case KindCreate:
		return !exists
	case KindPutAt, KindDeleteAt:
		return !o.getTimestampedTag().Less(selected)
	default:
		return false
	}
}

// restoresValue reports whether the operation is a Restore, or a PutAt with its conditions (R5).
func (o *Operation) restoresValue() bool {
	return o.Kind == KindRestore || (o.Kind == KindPutAt && o.IsRestored)
}

// needsValue reports whether the operation needs the selected value, as its result or for a write-back.
func (o *Operation) needsValue(result *QueryResult) bool {
	if !result.answer.Has(wire.AnswerExists) || (o.overwrites(result.Tag, true) && !o.confirmsCounter) {
		return false
	}
	mayWriteBack := result.needsWriteBack(true, o.placement.Fence) || len(o.placement.Groups) > 1
	return o.Kind == KindGet || o.Kind == KindRestore || mayWriteBack
}

// mergeResult combines the result of one group with those of the earlier groups of the placement (R10).
func (o *Operation) mergeResult(result *QueryResult, needsValue bool) {
	if o.groupIndex == 0 {
		o.selection, o.lacksSpace = result.Selection, false
	} else {
		o.selection = o.selection.merge(result.Selection, o.placement.Fence)
	}
	if o.selection.Tag != result.Tag {
		return
	}
	o.exists = result.answer.Has(wire.AnswerExists)
	o.lacksSpace = o.lacksSpace || o.isGrowthRefused(result)
	deadline := result.answer.Deadline()
	o.Found = o.exists && !o.restoresValue() && !result.round.isOverdue(deadline)
	switch {
	case !o.Kind.HasInputValue():
		o.Expiry = Expiry(deadline)
		if needsValue || !o.exists {
			o.Value = append(o.Value[:0], result.answer.Value()...)
		}
	case needsValue:
		rare := o.getRareState()
		rare.selectedValue, rare.selectedDeadline = bytes.Clone(result.answer.Value()), deadline
	}
}

// finishQuery chooses what follows the query phase.
func (o *Operation) finishQuery() Action {
	switch {
	case o.hasReadOwnRestore():
	case !o.overwrites(o.selection.Tag, o.exists):
		return o.completeAsGet()
	case o.restoresValue() && o.placement.Sweep > 0 && !o.AllowsReclaimed:
		return o.Fail(ErrReclaimed)
	case o.lacksSpace && (o.Kind != KindDelete || o.selection.Tag.IsZero()):
		return o.Fail(errGroupFull)
	case o.confirmsCounter && !o.selection.IsConfirmed:
		return o.completeAsGet()
	}
	return ActionAdmitWrite
}

// completeAsGet returns the selected version, after a write-back unless a quorum is known to hold it (R4, R27).
func (o *Operation) completeAsGet() Action {
	if !o.selection.needsWriteBack(o.exists, o.placement.Fence) {
		return o.finishRead()
	}
	if o.selection.isRetained(o.exists) {
		o.raiseMarkToFloor()
	}
	return o.startStore()
}

// finishRead sets the results of an operation whose selected version is durable at a quorum.
func (o *Operation) finishRead() Action {
	switch o.Kind {
	case KindPutAt, KindDeleteAt:
		if !o.IsRestored || !o.hasReadOwnExpiry() {
			o.Err = register.ErrSuperseded
		}
	case KindRestore:
		o.Found = !o.hasReadOwnExpiry() && (!o.exists || !bytes.Equal(o.rare.selectedValue, o.Value))
	default:
	}
	return ActionReturn
}
