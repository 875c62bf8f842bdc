package history

import (
	"errors"
	"testing"
)

func setExpiry(write Operation, earliestTime int64) Operation {
	write.IsExpiring, write.EarliestExpiry = true, earliestTime
	return write
}

func TestCheckExpiry(t *testing.T) {
	put, putAt := setExpiry(newPut("a", 1, 2), 10), setExpiry(newPutAt("a", 500, 1, 2), 10)
	newMiss := func(start, end int64) Operation { return newOperation(KindGet, false, start, end) }
	unknownPut := setOutcome(setExpiry(newPut("u", 3, 4), 10), OutcomeUnknown)
	unreportedCreate := func(start, end int64) Operation {
		return Operation{Kind: KindCreate, IsFoundUnreported: true, Start: start, End: end}
	}
	for expected, histories := range map[error]map[string][]Operation{
		nil: {
			"expires at the deadline":    {put, newGet("a", 3, 4), newMiss(9, 10)},
			"expires late":               {put, newGet("a", 20, 21), newMiss(22, 23)},
			"concurrent reads differ":    {put, newMiss(11, 12), newGet("a", 11, 15)},
			"precedes a concurrent Put":  {put, newPut("b", 5, 20), newMiss(6, 11), newGet("b", 21, 22)},
			"Create follows":             {put, newOperation(KindCreate, false, 11, 12), newGet("", 13, 14)},
			"unreported Create follows":  {put, unreportedCreate(11, 12), newGet("", 13, 14)},
			"unreported Create precedes": {put, unreportedCreate(11, 12), newGet("a", 13, 14), newMiss(15, 16)},
			"Delete misses":              {put, newOperation(KindDelete, false, 11, 12)},
			"unknown write expires":      {newPut("b", 1, 2), unknownPut, newMiss(11, 12)},
			"repetition is superseded": {
				putAt, newGet("a", 3, 4), setExpiry(newSupersededPutAt("a", 500, 11, 12), 10),
			},
		},
		ErrNotLinearizable: {
			"expires early":               {put, newMiss(8, 9)},
			"returns after its expiry":    {put, newMiss(11, 12), newGet("a", 13, 14)},
			"exists after its expiry":     {put, newMiss(11, 12), newOperation(KindExists, true, 13, 14)},
			"removes a newer write":       {put, newPut("b", 3, 4), newMiss(11, 12)},
			"removes a refresh":           {put, setExpiry(newPut("b", 3, 4), 20), newMiss(11, 12)},
			"precedes a timely refresh":   {put, newMiss(3, 12), newPut("b", 4, 9)},
			"removes a Create":            {put, newOperation(KindCreate, false, 11, 12), newMiss(13, 14)},
			"Create precedes it":          {put, unreportedCreate(3, 4), newGet("", 13, 14)},
			"unknown write expires early": {newPut("b", 1, 2), unknownPut, newMiss(8, 9)},
			"lowers the version":          {putAt, newMiss(11, 12), newPutAt("b", 400, 13, 14)},
			"repetition is applied": {
				putAt, newGet("a", 3, 4), newMiss(11, 12), setExpiry(newPutAt("a", 500, 13, 14), 10),
			},
			"repetition is superseded early": {
				putAt, newGet("a", 3, 4), setExpiry(newSupersededPutAt("a", 500, 5, 6), 10),
			},
		},
	} {
		for name, operations := range histories {
			if err := Check(operations, 0); !errors.Is(err, expected) {
				t.Errorf("%s: Check = %v, expected %v", name, err, expected)
			}
		}
	}
}
