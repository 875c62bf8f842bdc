package abd_test

import (
	"errors"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Times are in Unix microseconds. now is the clock of the coordinator and of every member.
const (
	second = 1_000_000
	now    = 1_800_000_000 * second
)

// memberState is what one member holds of the name. An empty value is a tombstone.
type memberState struct {
	tag          register.Tag
	value        string
	deadline     uint64
	isMismatched bool
}

var absent memberState

func newState(counter uint64, value string) memberState {
	return memberState{tag: register.Tag{Counter: counter, Sequence: 2}, value: value}
}

// trace passes scripted replies to one operation, and checks the actions and requests that follow.
type trace struct {
	abd.Operation
	t      *testing.T
	round  abd.Round
	writer abd.Writer
	// header is that of the next replies.
	header wire.ReplyHeader
}

func newPlacement(fingerprint uint64, groupCount int, fence uint64) *directory.Placement {
	return &directory.Placement{
		Fingerprint: fingerprint, Groups: make([]directory.GroupID, groupCount),
		Thresholds: register.Thresholds{Floor: fence, Fence: fence},
	}
}

func startTrace(t *testing.T, kind abd.Kind, value string, timestamp uint64) *trace {
	t.Helper()
	r := &trace{
		Operation: abd.Operation{Kind: kind, Name: "driver/1", Value: []byte(value), Timestamp: timestamp},
		t:         t, writer: abd.NewWriter(7), header: wire.ReplyHeader{Flags: wire.FlagExpectedStamp, Clock: now},
	}
	r.checkAction(r.Start(now, register.Hasher{}), abd.ActionSend)
	r.checkAction(r.SetPlacement(newPlacement(1, 1, 0)), abd.ActionSend)
	return r
}

func (r *trace) checkAction(actual, expected abd.Action) {
	r.t.Helper()
	if actual != expected {
		r.t.Fatalf("action = %d with phase %d and error %v, expected %d", actual, r.Phase(), r.Err, expected)
	}
}

func (r *trace) sendRequest() (body []byte) {
	var builder abd.RequestBuilder
	builder.Reset(r.Phase(), 1)
	builder.Add(&r.Operation)
	r.round.Reset(r.Phase(), 1, new(quorum.View), now)
	return builder.AppendBody(nil)
}

// answerQuery is sendQuery that also starts an admitted write.
func (r *trace) answerQuery(expected abd.Action, states ...memberState) {
	r.t.Helper()
	r.sendQuery(expected, states...)
	if expected == abd.ActionAdmitWrite {
		r.checkAction(r.StartWrite(&r.writer, &r.round), abd.ActionSend)
	}
}

// sendQuery sends the next query, which the first len(states) members answer.
func (r *trace) sendQuery(expected abd.Action, states ...memberState) {
	r.t.Helper()
	if r.Phase() == abd.PhaseStore {
		r.t.Fatal("the next request is a store, expected a query")
	}
	query := wire.Query(r.sendRequest())
	for memberIndex, state := range states {
		var flags wire.AnswerFlags
		switch {
		case state.isMismatched:
			flags = wire.AnswerMismatch
		case state.value != "" && query.NeedsValue():
			flags = wire.AnswerExists | wire.AnswerHasValue
		case state.value != "":
			flags = wire.AnswerExists
		}
		answer := wire.AppendAnswer(nil, register.Version{Tag: state.tag}, flags, []byte(state.value))
		if state.deadline != 0 {
			version := register.Version{Tag: state.tag}
			record := register.AppendExpiringRecord(nil, r.Name, version, 0, state.deadline, []byte(state.value))
			answer = wire.AppendRecordAnswer(nil, record, flags&wire.AnswerHasValue)
		}
		testkit.RequireNoError(r.t, r.round.AddReply(memberIndex, &r.header, answer))
	}
	var result abd.QueryResult
	r.round.Select(0, &r.Operation, &result)
	r.checkAction(r.HandleQueryResult(&result, true), expected)
}

// sendStore returns the state in the next store.
func (r *trace) sendStore() memberState {
	r.t.Helper()
	store, err := wire.ParseStore(r.sendRequest())
	testkit.RequireNoError(r.t, err)
	record := register.FirstRecord(store.Records)
	expected := r.Kind.IsDelete() && !r.IsWriteBack()
	if record.IsTombstone() != expected {
		r.t.Fatalf("IsTombstone = %t, expected %t", !expected, expected)
	}
	return memberState{tag: record.Tag(), value: string(record.Value()), deadline: record.Deadline()}
}

// acknowledgeStore sends the next store, which a quorum acknowledges, and returns its state.
func (r *trace) acknowledgeStore(expected abd.Action) memberState {
	r.t.Helper()
	stored := r.sendStore()
	for memberIndex := range quorum.Size {
		r.checkAction(r.HandleStoreResult(r.round.IsAcknowledged(0), false), abd.ActionNone)
		testkit.RequireNoError(r.t, r.round.AddReply(memberIndex, &r.header, nil))
	}
	r.checkAction(r.HandleStoreResult(r.round.IsAcknowledged(0), false), expected)
	return stored
}

func (r *trace) checkStore(expectedState memberState, expectedAction abd.Action) {
	r.t.Helper()
	if actual := r.acknowledgeStore(expectedAction); actual != expectedState {
		r.t.Fatalf("stored state = %+v, expected %+v", actual, expectedState)
	}
}

// checkWriteBack answers both queries with a quorum in which only one member holds latest.
func (r *trace) checkWriteBack(latest memberState) {
	r.t.Helper()
	r.answerQuery(abd.ActionSend, absent, latest, absent)
	r.answerQuery(abd.ActionSend, absent, latest, absent)
	r.checkStore(latest, abd.ActionReturn)
}

func (r *trace) checkValue(expected string) {
	r.t.Helper()
	if r.Err != nil || string(r.Value) != expected || r.Found != (expected != "") {
		r.t.Fatalf("result = %q with Found=%t and error %v, expected %q", r.Value, r.Found, r.Err, expected)
	}
}

// checkError also requires that the error does not claim both an unknown outcome and that the write was not applied.
func (r *trace) checkError(expected error) {
	r.t.Helper()
	isContradictory := errors.Is(r.Err, register.ErrUnknownOutcome) && errors.Is(r.Err, register.ErrUnavailable)
	if !errors.Is(r.Err, expected) || isContradictory {
		r.t.Fatalf("error = %v, expected only %v", r.Err, expected)
	}
}
