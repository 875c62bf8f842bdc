package history

import (
	"errors"
	"testing"
)

func TestCheckWithWatches(t *testing.T) {
	const name = "driver"
	deliver := func(value string, timestamp uint64, time int64) Event {
		return Event{Kind: EventPut, Name: name, Value: value, Timestamp: timestamp, Time: time}
	}
	deliverDeletion := func(timestamp uint64, time int64) Event {
		return Event{Kind: EventDelete, Name: name, Timestamp: timestamp, Time: time}
	}
	complete := func(name string, since, time int64) Event {
		return Event{Kind: EventComplete, Name: name, Since: since, Time: time}
	}
	putA, putB, slowPutB := newPut("a", 1, 2), newPut("b", 3, 4), newPut("b", 3, 20)
	deletion := newOperation(KindDelete, true, 5, 6)
	type watchedHistory struct {
		operations []Operation
		events     []Event
	}
	for expected, histories := range map[error]map[string]watchedHistory{
		nil: {
			"late events":           {[]Operation{putA, putB}, []Event{deliver("a", 1, 8), deliver("b", 2, 9)}},
			"skipped version":       {[]Operation{putA, putB}, []Event{deliver("b", 2, 8), complete("", 7, 9)}},
			"event before its ack":  {[]Operation{putA, slowPutB, newGet("b", 6, 7)}, []Event{deliver("b", 2, 5)}},
			"write during snapshot": {[]Operation{putA, putB}, []Event{deliver("a", 1, 8), complete("", 3, 9)}},
			"snapshot of nothing":   {[]Operation{putA, deletion}, []Event{complete("", 7, 9)}},
			"Create after a sweep": {
				[]Operation{putA, deletion, newOperation(KindCreate, false, 7, 8)},
				[]Event{deliver("a", 1, 3), deliverDeletion(2, 7), deliver("", 0, 9), complete(name, 9, 9)},
			},
		},
		ErrNotLinearizable: {
			"ahead of a read":    {[]Operation{putA, slowPutB, newGet("a", 6, 7)}, []Event{deliver("b", 2, 5)}},
			"ahead of its write": {[]Operation{putA, putB}, []Event{deliver("b", 2, 2)}},
			"deletion ahead of a read": {
				[]Operation{putA, newOperation(KindDelete, true, 5, 20), newGet("a", 8, 9)},
				[]Event{deliver("a", 1, 3), deliverDeletion(2, 7), complete(name, 3, 7)},
			},
			"refused write": {[]Operation{setOutcome(putA, OutcomeNotApplied)}, []Event{deliver("a", 1, 5)}},
			"backward with a false timestamp": {
				[]Operation{putA, putB, newPut("c", 5, 6)}, []Event{deliver("c", 1, 8), deliver("a", 2, 9)},
			},
			"invented deletion":     {[]Operation{putA, putB}, []Event{deliver("b", 2, 5), deliverDeletion(3, 6)}},
			"name not in snapshot":  {[]Operation{putA}, []Event{complete("", 3, 9)}},
			"stale snapshot":        {[]Operation{putA, putB}, []Event{deliver("a", 1, 8), complete("", 5, 9)}},
			"undelivered write":     {[]Operation{putA, putB}, []Event{deliver("a", 1, 2), complete(name, 5, 9)}},
			"undelivered deletion":  {[]Operation{putA, deletion}, []Event{deliver("a", 1, 2), complete(name, 7, 9)}},
			"delivery after synced": {[]Operation{putA}, []Event{complete("", 3, 8), deliver("a", 1, 9)}},
		},
		ErrBackwardEvent: {
			"older version":    {[]Operation{putA, putB}, []Event{deliver("b", 2, 8), deliver("a", 1, 9)}},
			"repeated version": {[]Operation{putA}, []Event{deliver("a", 1, 8), deliver("a", 1, 9)}},
			"deleted version":  {[]Operation{putA, deletion}, []Event{deliverDeletion(2, 8), deliver("a", 1, 9)}},
		},
	} {
		for description, watched := range histories {
			for index := range watched.operations {
				watched.operations[index].Name = name
			}
			watch := Watch{IsSelected: func(other string) bool { return other == name }, Events: watched.events}
			if err := CheckWithWatches(watched.operations, []Watch{watch}, 0); !errors.Is(err, expected) {
				t.Errorf("%s: CheckWithWatches = %v, expected %v", description, err, expected)
			}
		}
	}
	stray := Watch{IsSelected: func(string) bool { return false }, Events: []Event{deliverDeletion(1, 2)}}
	if err := CheckWithWatches(nil, []Watch{stray}, 0); err == nil {
		t.Error("CheckWithWatches accepted an event of a name that is not watched")
	}
}
