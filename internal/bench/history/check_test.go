package history

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func newPut(value string, start, end int64) Operation {
	return Operation{Kind: KindPut, Value: value, Start: start, End: end}
}

func newGet(value string, start, end int64) Operation {
	return Operation{Kind: KindGet, Value: value, Found: true, Start: start, End: end}
}

func newOperation(kind Kind, found bool, start, end int64) Operation {
	return Operation{Kind: kind, Found: found, Start: start, End: end}
}

func setOutcome(operation Operation, outcome Outcome) Operation {
	operation.Outcome = outcome
	return operation
}

func TestCheck(t *testing.T) {
	putA := newPut("a", 1, 2)
	unknownPut := setOutcome(newPut("u", 3, 4), OutcomeUnknown)
	unknownDelete := setOutcome(newOperation(KindDelete, false, 3, 4), OutcomeUnknown)
	for expected, histories := range map[error]map[string][]Operation{
		nil: {
			"empty history":          {},
			"concurrent write":       {putA, newPut("b", 3, 9), newGet("a", 4, 5), newGet("b", 6, 7)},
			"late unknown write":     {unknownPut, newPut("b", 5, 6), newGet("b", 7, 8), newGet("u", 9, 10)},
			"unapplied unknown":      {putA, unknownPut, unknownDelete, newGet("a", 9, 10)},
			"unknown write exists":   {unknownPut, newOperation(KindExists, true, 9, 10)},
			"unknown delete applies": {putA, unknownDelete, newOperation(KindGet, false, 9, 10)},
			"two deletes find": {
				putA, newOperation(KindDelete, true, 3, 6), newOperation(KindDelete, true, 4, 7),
			},
			"two creates miss": {
				newOperation(KindCreate, false, 1, 4), newOperation(KindCreate, false, 2, 5), newGet("", 6, 7),
			},
			"found is unreported": {
				putA, {Kind: KindCreate, IsFoundUnreported: true, Start: 3, End: 4}, newGet("a", 5, 6),
			},
			"independent names": {putA, {Kind: KindGet, Name: "other", Start: 3, End: 4}},
		},
		ErrNotLinearizable: {
			"stale read":             {putA, newPut("b", 3, 4), newGet("a", 5, 6)},
			"regressing read":        {putA, newPut("b", 3, 20), newGet("b", 4, 5), newGet("a", 6, 7)},
			"lost write":             {putA, newOperation(KindGet, false, 3, 4)},
			"unwritten value":        {newGet("a", 1, 2)},
			"refused write is read":  {setOutcome(putA, OutcomeNotApplied), newGet("a", 3, 4)},
			"unknown write is early": {newGet("u", 1, 2), unknownPut},
			"unknown write repeats":  {unknownPut, newGet("u", 5, 6), newPut("b", 7, 8), newGet("u", 9, 10)},
			"unknown delete repeats": {
				putA, unknownDelete, newOperation(KindGet, false, 5, 6), newPut("b", 7, 8),
				newOperation(KindGet, false, 9, 10),
			},
			"deleted value returns": {putA, newOperation(KindDelete, true, 3, 4), newGet("a", 5, 6)},
			"delete misses a value": {putA, newOperation(KindDelete, false, 3, 4)},
			"store precedes query":  {newPut("a", 1, 4), newOperation(KindDelete, true, 1, 4), newGet("a", 5, 6)},
			"create erases a put":   {newOperation(KindCreate, false, 0, 4), putA, newGet("", 5, 6)},
			"lost create":           {newOperation(KindCreate, false, 1, 2), newOperation(KindExists, false, 3, 4)},
		},
	} {
		for name, operations := range histories {
			if actual := Check(operations, 0); !errors.Is(actual, expected) {
				t.Errorf("%s: Check() = %v, expected %v", name, actual, expected)
			}
		}
	}
}

func TestReportMarksStaleReadAmongManyUnknownOutcomes(t *testing.T) {
	var recorder Recorder
	for index := range int64(40) {
		recorder.Record(setOutcome(newPut(fmt.Sprint(index), index, index), OutcomeUnknown))
	}
	for _, operation := range []Operation{
		newOperation(KindExists, true, 50, 51), newPut("a", 52, 53), newPut("b", 54, 55), newGet("a", 56, 57),
	} {
		recorder.Record(operation)
	}
	const expected = `> [56, 57] client 0: Get -> "a"`
	if err := recorder.Check(time.Minute); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("Check() = %v, expected a report with %s", err, expected)
	}
}

func TestTimeoutIsAnError(t *testing.T) {
	operations := []Operation{newGet("never written", 3, 4)}
	for index := range 60 {
		operations = append(operations, newPut(fmt.Sprint(index), 1, 2))
	}
	if err := Check(operations, time.Millisecond); !errors.Is(err, ErrCheckTimeout) {
		t.Fatalf("Check() = %v, expected %v", err, ErrCheckTimeout)
	}
}

func TestClassifyError(t *testing.T) {
	for err, expected := range map[error]Outcome{
		nil: OutcomeSuccess, register.ErrNotFound: OutcomeSuccess, register.ErrOverloaded: OutcomeNotApplied,
		io.EOF: OutcomeUnknown, errors.Join(register.ErrClosed, register.ErrUnknownOutcome): OutcomeUnknown,
	} {
		if actual := ClassifyError(err); actual != expected {
			t.Errorf("ClassifyError(%v) = %d, expected %d", err, actual, expected)
		}
	}
}
