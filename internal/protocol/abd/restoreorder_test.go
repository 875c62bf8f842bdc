package abd_test

import (
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Each Restore misses the earlier ones, as it does if they have reached only two members.
func TestF84RestoreOutranksAnEarlierRestore(t *testing.T) {
	for _, sweep := range []uint64{0, 40} {
		previous := register.Tag{Counter: sweep}.Successor()
		lowestPut := register.Tag{Counter: max(sweep, 1), Sequence: 2}
		for index := range uint64(20) {
			r, placement := startTrace(t, abd.KindRestore, fmt.Sprint("backup ", index), 0), newPlacement(2, 1, sweep)
			r.AllowsReclaimed, placement.Sweep, r.header.Clock = true, sweep, now+index*second/1000
			r.SetPlacement(placement)
			r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
			tag := r.acknowledgeStore(abd.ActionReturn).tag
			if !previous.Less(tag) || !tag.Less(lowestPut) || tag.WriterID%2 != 0 {
				t.Fatalf("tag = %v, expected a tag above %v and below %v, with an even writer ID",
					tag, previous, lowestPut)
			}
			previous = tag
		}
	}
}

// restoreAt runs a Restore of value whose members report clock and hold held, and returns the state that it stores.
func restoreAt(t *testing.T, value string, sweep, clock uint64, held memberState) memberState {
	t.Helper()
	r, placement := startTrace(t, abd.KindRestore, value, 0), newPlacement(2, 1, sweep)
	r.AllowsReclaimed, placement.Sweep, r.header.Clock = held == absent, sweep, clock
	r.SetPlacement(placement)
	r.answerQuery(abd.ActionAdmitWrite, held, held, held)
	stored := r.acknowledgeStore(abd.ActionReturn)
	if r.Err != nil || r.Found {
		t.Fatalf("error = %v with Found=%t, expected no error and no conflict", r.Err, r.Found)
	}
	return stored
}

func TestF84RepeatedRestoreOutranksAnAbandonedRestore(t *testing.T) {
	for _, sweep := range []uint64{0, 40} {
		first := restoreAt(t, "newer", sweep, now, absent)
		abandoned := restoreAt(t, "older", sweep, now+second, absent)
		repeated := restoreAt(t, "newer", sweep, now+2*second, first)
		lowestPut := register.Tag{Counter: max(sweep, 1), Sequence: 2}
		if !abandoned.tag.Less(repeated.tag) || !repeated.tag.Less(lowestPut) || repeated.value != "newer" {
			t.Errorf("stored state = %v, expected a tag above %v and below %v", repeated, abandoned.tag, lowestPut)
		}
		if stored := restoreAt(t, "newer", sweep, now-second, first); stored != first {
			t.Errorf("stored state with earlier clocks = %v, expected %v", stored, first)
		}
	}
}
