package abd

import "github.com/korimo/quoreg/internal/protocol/register"

// Expiry says when a value expires (R33). The zero Expiry means never. A positive one is a deadline in Unix
// microseconds, and a negative one a negated TTL in microseconds.
type Expiry int64

// ExpireAfter returns the Expiry with a TTL of at least 1 microsecond.
func ExpireAfter(ttlMicroseconds uint64) Expiry { return -ExpireAt(max(ttlMicroseconds, 1)) }

// ExpireAt returns the Expiry with deadline, which is in Unix microseconds and may have passed. 0 means never, and one
// above register.MaxDeadline is lowered to that.
func ExpireAt(deadline uint64) Expiry { return Expiry(min(deadline, register.MaxDeadline)) }

// IsTTL reports whether e has yet to be converted to a deadline.
func (e Expiry) IsTTL() bool { return e < 0 }

// CountFrom converts a TTL to the deadline that is that long after startTime. It leaves a deadline unchanged.
func (e Expiry) CountFrom(startTime uint64) Expiry {
	if !e.IsTTL() {
		return e
	}
	return ExpireAt(min(startTime, register.MaxDeadline) + uint64(-e))
}

// GetContentBytes returns the size of value and of its deadline in a record.
func (e Expiry) GetContentBytes(value []byte) int {
	if e != 0 {
		return len(value) + register.DeadlineBytes
	}
	return len(value)
}

// Deadline returns the deadline in Unix microseconds of the value that a successful operation has read or stored, or 0
// if it has none.
func (o *Operation) Deadline() uint64 {
	switch {
	case !o.exists:
		return 0
	case o.Kind.HasInputValue() && !o.isWrite:
		return o.getRareState().selectedDeadline
	}
	return uint64(o.Expiry)
}

// IsExpiringWrite reports whether the operation's own version has a deadline.
func (o *Operation) IsExpiringWrite() bool { return o.Expiry != 0 && o.Kind.HasInputValue() }

// resolveTTL converts the TTL of a Put to its deadline, by the third lowest clock of round. At most two clocks are
// assumed to be wrong, so that one is not below a right clock, and the value never expires early. Of three replies it
// is the highest, and may be years ahead. If the clocks differ, resolveTTL therefore asks the other members first.
func (o *Operation) resolveTTL(round *Round, isFinal bool) (action Action, isResolved bool) {
	clocks := round.getClocks()
	if clocks.thirdLowest > clocks.thirdHighest+maxClockLead && !o.hasAllClocks(round, isFinal) {
		return o.repeatQuery(isFinal), false
	}
	o.Expiry = o.Expiry.CountFrom(clocks.thirdLowest)
	return ActionNone, true
}

// hasAllClocks reports whether no further member is expected to report its clock.
func (o *Operation) hasAllClocks(round *Round, isFinal bool) bool {
	return round.isExhaustive || (isFinal && o.phase == PhaseWideQuery)
}

// mayBeOverdue reports whether three members' clocks have reached deadline, or further replies are worth asking for.
// The coordinator's clock only decides the latter, so that two slow members do not delay an expiry.
func (r *Round) mayBeOverdue(deadline uint64) bool {
	if deadline == 0 {
		return false
	}
	clocks := r.getClocks()
	return clocks.thirdHighest >= deadline || (clocks.thirdLowest >= deadline && r.wallClock >= deadline)
}

// isOverdue reports whether three members' clocks have reached deadline, which may be 0.
func (r *Round) isOverdue(deadline uint64) bool {
	return deadline != 0 && r.getClocks().thirdHighest >= deadline
}

// expireIfDue follows the last query result of a read, a Create or a Delete. It replaces the selected value with the
// tombstone of its expiry if the query began after three clocks had reached its deadline. If isDecided is false, action
// continues the query phase.
//
// The query that shows those clocks cannot decide, and is repeated (R33). Otherwise:
//  1. A and B have fast clocks, and answer the query with the value before its deadline.
//  2. A Put renews the name at A, B and D, still before the deadline.
//  3. The deadline passes. C has missed the Put, and answers with the old value.
//  4. The read reports a name as absent that was renewed in time.
func (o *Operation) expireIfDue(round *Round, isFinal bool) (action Action, isDecided bool) {
	switch deadline := o.Deadline(); {
	case deadline == 0:
	case o.rare != nil && deadline <= o.rare.passedTime:
		o.selectNextTombstone()
	case round.isOverdue(deadline):
		o.getRareState().passedTime = round.getClocks().thirdHighest
		return o.restartQuery(), false
	case round.mayBeOverdue(deadline) && !o.hasAllClocks(round, isFinal):
		return o.repeatQuery(isFinal), false
	}
	return ActionNone, true
}

// selectNextTombstone continues as if the query had found, at a minority, a tombstone with the tag that directly
// follows the selected one. The operation then writes it back like any other version. No write has a tag between the
// two, so that tombstone cannot delete a concurrent Put, as one with a new counter could.
func (o *Operation) selectNextTombstone() {
	o.selection.Tag, o.selection.IsConfirmed = o.selection.Tag.Successor(), false
	o.exists, o.Value, o.Expiry = false, o.Value[:0], 0
	o.raiseMarkToFloor()
}

// getCreateTag returns the tag of a Create that follows the tombstone, or the absence, with tag (R6).
func getCreateTag(tag register.Tag) register.Tag {
	if tag.IsOdd() { // The next tag is that of the final tombstone.
		tag = tag.Successor()
	}
	return tag.Successor()
}
