package history

import (
	"errors"
	"testing"
)

func newPutAt(value string, timestamp uint64, start, end int64) Operation {
	return Operation{Kind: KindPutAt, Value: value, Timestamp: timestamp, Start: start, End: end}
}

func newSupersededPutAt(value string, timestamp uint64, start, end int64) Operation {
	operation := newPutAt(value, timestamp, start, end)
	operation.IsSuperseded = true
	return operation
}

func newDeleteAt(timestamp uint64, isSuperseded bool, start, end int64) Operation {
	return Operation{Kind: KindDeleteAt, Timestamp: timestamp, IsSuperseded: isSuperseded, Start: start, End: end}
}

func setClock(operation Operation, clock uint64) Operation {
	operation.Timestamp, operation.MaxTimestamp = clock, clock
	return operation
}

func TestCheckVersions(t *testing.T) {
	putAt500 := newPutAt("a", 500, 1, 2)
	deleteAt500, create := newDeleteAt(500, false, 1, 2), newOperation(KindCreate, false, 3, 4)
	unknownPutAt900 := setOutcome(newPutAt("u", 900, 3, 4), OutcomeUnknown)
	abandonedPut := setClock(setOutcome(newPut("u", 1, 2), OutcomeUnknown), 500)
	for expected, histories := range map[error]map[string][]Operation{
		nil: {
			"older is superseded": {putAt500, newSupersededPutAt("b", 300, 3, 4), newGet("a", 5, 6)},
			"repetition":          {putAt500, newGet("a", 3, 4), newPutAt("a", 500, 5, 6), newGet("a", 7, 8)},
			"tie is won":          {putAt500, newPutAt("b", 500, 3, 4), newGet("b", 5, 6)},
			"tie is lost":         {putAt500, newSupersededPutAt("b", 500, 3, 4), newGet("a", 5, 6)},
			"unknown supersedes":  {unknownPutAt900, newSupersededPutAt("b", 700, 5, 6)},
			"unknown is repeated": {unknownPutAt900, newGet("u", 5, 6), newPutAt("u", 900, 7, 8), newGet("u", 9, 10)},
			"unknown is too old":  {newPutAt("a", 950, 1, 2), unknownPutAt900, newSupersededPutAt("b", 920, 5, 6)},
			"slow clock keeps the version": {
				putAt500, setClock(newPut("b", 3, 4), 100), newSupersededPutAt("c", 400, 5, 6), newGet("b", 7, 8),
			},
			"unknown clock": {
				newPut("a", 1, 2), newSupersededPutAt("b", 300, 3, 4), newPutAt("c", 400, 5, 6),
			},
			"abandoned write follows a slow clock": {abandonedPut, setClock(newPut("b", 3, 4), 100), newGet("u", 5, 6)},

			"DeleteAt wins a tie":        {putAt500, newDeleteAt(500, false, 3, 4), newSupersededPutAt("a", 500, 5, 6)},
			"DeleteAt is repeated":       {deleteAt500, newDeleteAt(500, false, 3, 4), newPutAt("a", 501, 5, 6)},
			"create supersedes DeleteAt": {deleteAt500, create, newDeleteAt(500, true, 5, 6)},
		},
		ErrNotLinearizable: {
			"DeleteAt loses a tie":        {putAt500, newDeleteAt(500, true, 3, 4)},
			"PutAt wins against DeleteAt": {deleteAt500, newPutAt("a", 500, 3, 4)},
			"older DeleteAt is applied":   {putAt500, newDeleteAt(499, false, 3, 4)},
			"DeleteAt has no effect":      {putAt500, newDeleteAt(500, false, 3, 4), newGet("a", 5, 6)},
			"DeleteAt supersedes itself":  {deleteAt500, newDeleteAt(500, true, 3, 4)},
			"DeleteAt is applied twice":   {deleteAt500, create, newDeleteAt(500, false, 5, 6)},

			"older is applied":         {putAt500, newPutAt("b", 300, 3, 4)},
			"newer is superseded":      {putAt500, newSupersededPutAt("b", 700, 3, 4)},
			"first is superseded":      {newSupersededPutAt("b", 700, 3, 4)},
			"superseded value is read": {putAt500, newSupersededPutAt("b", 300, 3, 4), newGet("b", 5, 6)},
			"repetition is superseded": {putAt500, newSupersededPutAt("a", 500, 3, 4), newGet("a", 5, 6)},
			"tie has no effect":        {putAt500, newPutAt("b", 500, 3, 4), newGet("a", 5, 6)},
			"tie is reversed": {
				putAt500, newGet("a", 3, 4), newPutAt("b", 500, 5, 6), newPutAt("a", 500, 7, 8), newGet("a", 9, 10),
			},
			"delayed attempt is applied": {unknownPutAt900, newPutAt("b", 950, 5, 6), newGet("u", 7, 8)},
			"superseding write is lost": {
				putAt500, unknownPutAt900, newSupersededPutAt("b", 700, 5, 6), newGet("a", 7, 8),
			},
			"put ignores its clock": {setClock(newPut("a", 1, 2), 500), newPutAt("b", 300, 3, 4)},
			"put exceeds its clock": {setClock(newPut("a", 1, 2), 500), newSupersededPutAt("b", 700, 3, 4)},
			"delete of an absent name ignores its clock": {
				setClock(newOperation(KindDelete, false, 1, 2), 500), newPutAt("b", 300, 3, 4),
			},
			"create lowers the version": {
				putAt500, newOperation(KindDelete, true, 3, 4), newOperation(KindCreate, false, 5, 6),
				newPutAt("b", 300, 7, 8),
			},
			"abandoned write follows a later one": {abandonedPut, setClock(newPut("b", 3, 4), 700), newGet("u", 5, 6)},
		},
	} {
		for name, operations := range histories {
			if actual := Check(operations, 0); !errors.Is(actual, expected) {
				t.Errorf("%s: Check() = %v, expected %v", name, actual, expected)
			}
		}
	}
}
