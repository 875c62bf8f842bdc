package abd_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

var future, aboveFuture = newState(now+50*second, "future"), newState(now+50*second+1, "above future")

// checkConfirmation answers both queries with states, and expects a write-back of highest before the write.
func (r *trace) checkConfirmation(highest memberState, states ...memberState) {
	r.t.Helper()
	r.answerQuery(abd.ActionSend, states...)
	r.answerQuery(abd.ActionSend, states...)
	r.checkStore(highest, abd.ActionAdmitWrite)
	r.checkAction(r.StartWrite(&r.writer, &r.round), abd.ActionSend)
}

func (r *trace) checkOwnStore(expectedCounter uint64, expectedValue string) {
	r.t.Helper()
	if stored := r.acknowledgeStore(abd.ActionReturn); stored.tag.Counter != expectedCounter ||
		stored.value != expectedValue {
		r.t.Errorf("stored state = %+v, expected counter %d and value %q", stored, expectedCounter, expectedValue)
	}
}

func TestF162WriteExceedsAFutureCounterOnlyOnceAQuorumHoldsIt(t *testing.T) {
	for kind, value := range map[abd.Kind]string{abd.KindPut: "x", abd.KindDelete: ""} {
		for _, states := range [][]memberState{
			{future, aboveFuture, future},
			{future, future, future, aboveFuture, aboveFuture},
		} {
			r := startTrace(t, kind, value, 0)
			r.checkConfirmation(aboveFuture, states...)
			r.checkOwnStore(aboveFuture.tag.Counter+1, value)
		}
	}
}

func TestF162WriteNeedsNoWriteBackForAConfirmedOrPastCounter(t *testing.T) {
	r := startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionAdmitWrite, future, future, future)
	r.checkOwnStore(future.tag.Counter+1, "x")

	r = startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionSend, older, future, future)
	r.answerQuery(abd.ActionAdmitWrite, future, future, future)
	r.checkOwnStore(future.tag.Counter+1, "x")

	r = startTrace(t, abd.KindPut, "x", now-second)
	r.answerQuery(abd.ActionAdmitWrite, older, newState(now, "concurrent"), older)
	r.checkOwnStore(now+1, "x")
}

func TestF162FutureCounterIsConfirmedInEveryGroupOfAMove(t *testing.T) {
	for _, states := range [][2]memberState{{future, older}, {older, future}} {
		r := startTrace(t, abd.KindPut, "x", 0)
		r.SetPlacement(newPlacement(2, 2, 0))
		for groupIndex := 0; r.Phase() == abd.PhaseQuery; groupIndex++ {
			r.answerQuery(abd.ActionSend, states[groupIndex], states[groupIndex], states[groupIndex])
		}
		for _, state := range states {
			r.answerQuery(abd.ActionSend, state, state, state)
		}
		r.checkStore(future, abd.ActionSend)
		r.checkStore(future, abd.ActionAdmitWrite)
	}
}

func TestF162WriteThatFailsDuringItsWriteBackIsNotApplied(t *testing.T) {
	r := startTrace(t, abd.KindPut, "x", 0)
	r.answerQuery(abd.ActionSend, older, future, older)
	r.answerQuery(abd.ActionSend, older, future, older)
	r.sendStore()
	r.Fail(register.ErrUnavailable)
	r.checkError(register.ErrUnavailable)
}

func TestF165RepeatedWriteKeepsTheCounterOfItsFirstQuery(t *testing.T) {
	r, later := startTrace(t, abd.KindPut, "x", now-2*second), newState(now, "later")
	r.MinCounter = now - second
	r.answerQuery(abd.ActionAdmitWrite, later, later, later)
	r.checkOwnStore(now-second, "x")
}
