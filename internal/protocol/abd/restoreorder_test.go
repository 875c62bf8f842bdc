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
