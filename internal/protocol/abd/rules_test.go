package abd_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var older, newer, deleted = newState(1, "older"), newState(2, "newer"), newState(3, "")

func TestR2CounterExceedsTheQueryTheClockAndTheFloor(t *testing.T) {
	for _, testCase := range []struct{ highestCounter, invocationTime, floor, expected uint64 }{
		{highestCounter: 5, expected: now},
		{highestCounter: 5, invocationTime: now - second, expected: now - second},
		{highestCounter: 5, invocationTime: now + 3600*second, expected: now + second},
		{highestCounter: now + 9, expected: now + 10},
		{highestCounter: 5, floor: now + 20, expected: now + 21},
	} {
		r := startTrace(t, abd.KindPut, "x", testCase.invocationTime)
		r.SetPlacement(newPlacement(2, 1, testCase.floor))
		highest := newState(testCase.highestCounter, "y")
		if testCase.highestCounter > now {
			r.checkConfirmation(highest, older, older, older, highest)
		} else {
			r.answerQuery(abd.ActionAdmitWrite, older, older, older, highest)
		}
		tag := r.acknowledgeStore(abd.ActionReturn).tag
		if tag.Counter != testCase.expected || tag.Sequence < 2 || tag.WriterID%2 != 0 {
			t.Errorf("tag = %v for %+v, expected that counter, a sequence from 2 and an even writer ID", tag, testCase)
		}
	}
}

func TestR4GetReturnsOnlyAVersionThatAQuorumHolds(t *testing.T) {
	for expected, states := range map[string][]memberState{
		"":      {deleted, deleted, deleted},
		"older": {older, newer, older, older},
		"newer": {absent, older, newer, deleted, deleted},
	} {
		r := startTrace(t, abd.KindGet, "", 0)
		r.answerQuery(abd.ActionReturn, states...)
		r.checkValue(expected)
	}
	for _, kind := range []abd.Kind{abd.KindGet, abd.KindExists} {
		r := startTrace(t, kind, "", 0)
		r.checkWriteBack(newer)
		if !r.Found {
			t.Errorf("Found = false for kind %d after the write-back of a value", kind)
		}
	}
}

func TestR5DeleteOfAnAbsentNameStoresATombstoneUnlessSpaceIsShort(t *testing.T) {
	r := startTrace(t, abd.KindDelete, "", 0)
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	r.acknowledgeStore(abd.ActionReturn)
	r.checkValue("")

	for _, kind := range []abd.Kind{abd.KindDelete, abd.KindPut} {
		r = startTrace(t, kind, "", 0)
		r.header.Flags |= wire.FlagNearLimit
		r.answerQuery(abd.ActionReturn, absent, absent, absent)
		r.checkError(register.ErrNoSpace)
	}
}

func TestR5RestoreStoresAtTheSweepOrReportsAConflict(t *testing.T) {
	for _, state := range []memberState{absent, {tag: register.Tag{}.Successor()}} {
		r := startTrace(t, abd.KindRestore, "older", 0)
		swept := newPlacement(2, 1, 50)
		swept.Sweep = 40
		r.SetPlacement(swept)
		r.answerQuery(abd.ActionReturn, state, state, state)
		r.checkError(abd.ErrReclaimed)

		r = startTrace(t, abd.KindRestore, "older", 0)
		r.AllowsReclaimed = true
		r.SetPlacement(swept)
		r.answerQuery(abd.ActionAdmitWrite, state, state, state)
		if tag := r.acknowledgeStore(abd.ActionReturn).tag; tag.Counter != 40 || tag.Sequence != 1 || r.Found {
			t.Errorf("tag = %v with Found=%t, expected counter 40, sequence 1 and no conflict", tag, r.Found)
		}
	}
	for state, expected := range map[memberState]bool{older: false, newer: true, deleted: true} {
		r := startTrace(t, abd.KindRestore, "older", 0)
		r.answerQuery(abd.ActionReturn, state, state, state)
		if r.Found != expected {
			t.Errorf("conflict with %+v = %t, expected %t", state, r.Found, expected)
		}
	}
	startTrace(t, abd.KindRestore, "older", 0).checkWriteBack(newer)
}

func TestR6CreateStoresTheSuccessorOrCompletesAsAGet(t *testing.T) {
	r := startTrace(t, abd.KindCreate, "", 0)
	r.answerQuery(abd.ActionAdmitWrite, older, deleted, older)
	r.checkStore(memberState{tag: deleted.tag.Successor()}, abd.ActionReturn)

	startTrace(t, abd.KindCreate, "", 0).answerQuery(abd.ActionReturn, older, older, older)
	startTrace(t, abd.KindCreate, "", 0).checkWriteBack(newer)
}

func TestR8OutcomeIsUnknownOnlyAfterTheWriteWasSent(t *testing.T) {
	for isSent, expected := range map[bool]error{false: register.ErrClosed, true: register.ErrUnknownOutcome} {
		r := startTrace(t, abd.KindPut, "x", 0)
		r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
		if isSent {
			r.sendStore()
		}
		r.Fail(register.ErrClosed)
		r.checkError(expected)
		if r.IsSent() != isSent {
			t.Errorf("IsSent = %t, expected %t", r.IsSent(), isSent)
		}
	}

	// A write-back is not the operation's own version.
	r := startTrace(t, abd.KindCreate, "", 0)
	r.answerQuery(abd.ActionSend, absent, newer, absent)
	r.answerQuery(abd.ActionSend, absent, newer, absent)
	r.sendStore()
	r.Fail(register.ErrUnavailable)
	r.checkError(register.ErrUnavailable)
}

func TestR9MismatchRepeatsThePhaseWithTheSameTag(t *testing.T) {
	r := startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionSend, absent, absent, memberState{isMismatched: true})
	r.answerQuery(abd.ActionSyncDirectory, absent, absent, memberState{isMismatched: true})
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	sent := r.sendStore()
	for memberIndex, body := range [][]byte{nil, {0}, {1}} {
		testkit.RequireNoError(t, r.round.AddReply(memberIndex, &r.header, body))
	}
	r.checkAction(r.HandleStoreResult(r.round.IsAcknowledged(0), true), abd.ActionSyncDirectory)
	r.checkAction(r.SetPlacement(newPlacement(2, 1, 0)), abd.ActionSend)
	r.checkStore(sent, abd.ActionReturn)
}

func TestR10EachPhaseNeedsEveryGroup(t *testing.T) {
	for _, states := range [][2]memberState{{newer, older}, {older, newer}, {newer, newer}} {
		r, owner, target := startTrace(t, abd.KindGet, "", 0), states[0], states[1]
		r.SetPlacement(newPlacement(2, 2, 0))
		r.answerQuery(abd.ActionSend, owner, owner, owner)
		if owner == target {
			r.answerQuery(abd.ActionReturn, target, target, target)
		} else {
			r.answerQuery(abd.ActionSend, target, target, target)
			r.checkStore(newer, abd.ActionSend)
			r.checkStore(newer, abd.ActionReturn)
		}
		r.checkValue("newer")
	}

	r := startTrace(t, abd.KindCreate, "", 0)
	r.SetPlacement(newPlacement(2, 2, 0))
	r.answerQuery(abd.ActionSend, older, older, older)
	r.answerQuery(abd.ActionSend, older, older, older) // The second query returns the value.
	r.answerQuery(abd.ActionAdmitWrite, deleted, deleted, deleted)
	r.checkStore(memberState{tag: deleted.tag.Successor()}, abd.ActionSend)
}

func TestR15AcknowledgmentOfASupersededIncarnationDoesNotCount(t *testing.T) {
	r := startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	r.sendStore()
	view := quorum.View{{Counter: 2}}
	for _, step := range []struct {
		memberIndex int
		header      wire.ReplyHeader
		expected    abd.Action
	}{
		{0, r.header, abd.ActionNone},
		{1, r.header, abd.ActionNone},
		{2, wire.ReplyHeader{Stamp: view.GetStamp(2)}, abd.ActionNone},
		{0, r.header, abd.ActionNone},
		{0, wire.ReplyHeader{Stamp: view.GetStamp(0)}, abd.ActionReturn},
	} {
		testkit.RequireNoError(t, r.round.AddReply(step.memberIndex, &step.header, nil))
		r.checkAction(r.HandleStoreResult(r.round.IsAcknowledged(0), false), step.expected)
	}
}

func TestR23PutAtIsOneWriteOrderedByItsTimestamp(t *testing.T) {
	r := startTrace(t, abd.KindPutAt, "x", now-second)
	r.answerQuery(abd.ActionAdmitWrite, older, newer, older)
	stored := r.acknowledgeStore(abd.ActionReturn)
	if stored.tag.Counter != now-second || stored.value != "x" {
		t.Fatalf("stored state = %+v, expected value x at counter %d", stored, now-second)
	}

	r = startTrace(t, abd.KindPutAt, "x", now-second)
	r.answerQuery(abd.ActionAdmitWrite, stored, older, older)
	r.checkStore(stored, abd.ActionReturn)

	r = startTrace(t, abd.KindPutAt, "y", now-2*second)
	r.checkWriteBack(stored)
	r.checkError(register.ErrSuperseded)

	for timestamp, expected := range map[uint64]error{
		now - 1: register.ErrExpired, now + 61*second: register.ErrInvalidArgument,
	} {
		r = startTrace(t, abd.KindPutAt, "x", timestamp)
		r.SetPlacement(newPlacement(2, 1, now))
		r.answerQuery(abd.ActionReturn, absent, absent, absent)
		r.checkError(expected)
	}
}

func TestR26FenceRestartsAWriteOrLeavesItsOutcomeUnknown(t *testing.T) {
	r := startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	r.checkAction(r.SetPlacement(newPlacement(2, 1, now+second)), abd.ActionSend)
	r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
	r.sendStore()
	r.checkAction(r.SetPlacement(newPlacement(3, 1, now+2*second)), abd.ActionReturn)
	r.checkError(register.ErrUnknownOutcome)
}
