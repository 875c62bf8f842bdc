package reclamation_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// The clocks step across the deadline in both directions, so some reads mark a value while others expire it.
func TestR33RandomSchedulesWithExpiry(t *testing.T) {
	replacer := strings.NewReplacer("put1 ", "put1! ", "put2 ", "put2! ", "putat115 ", "putat115! ",
		"putat135 ", "putat115! ", "restore1 ", "restore1! ", "delete1 ", "get3 ")
	for seed := range *scheduleCount / 3 {
		random := rand.New(rand.NewPCG(seed, 2))
		statements := strings.Split(replacer.Replace(drawSchedule(random)), "; ")
		if seed%4 == 0 { // A Restore stores only for an unwritten name.
			statements[0] = strings.Replace(statements[0], "put1!", "restore3!", 1)
		}
		for index := range statements {
			statements[index] += []string{"; overdue", "; rewind", "", "", "", "", "", ""}[random.IntN(8)]
		}
		schedule := strings.Join(statements, "; ")
		if _, err := runSchedule(schedule); err != nil {
			t.Fatalf("%v, in the schedule: %s", err, schedule)
		}
	}
}

func TestR33CycleSweepsOnlyTheOldProvisionalTombstones(t *testing.T) {
	c := newQuietCluster()
	for _, mark := range []uint64{testThreshold - 1, testThreshold} {
		tombstone := register.Record(c.encodeTombstone(3, mark))
		provisionalTag := tombstone.Tag().Successor()
		c.table.Merge(register.AppendRecord(nil, tombstone.Name(), provisionalTag, tombstone.Flags(), nil), 0)
	}
	c.runCycles(t, reclamation.Result{CycleCount: 1, SweptShardCount: 1, ReclaimedCount: 1, RecentCount: 1})
	c.table.VisitRange(allHashes, 1<<10, func(record register.Record) {
		if isRecent := record.Mark() == testThreshold; record.IsProvisional() != isRecent {
			t.Errorf("IsProvisional = %t at mark %d, expected %t", !isRecent, record.Mark(), isRecent)
		}
	})
}

// The value expires between the first scan and the floor, so its tombstone has an old mark and is not remembered.
func TestR33ExpiryDoesNotStopACycle(t *testing.T) {
	c := newCluster()
	c.runStatements("put1! ABCDE*; cycle1 ABC; overdue; get1 ABC*; cycle1 ABC*")
	if sweep := c.members[0][0].directory.GetPlacement(0).Sweep; sweep == 0 || c.violation != nil {
		t.Errorf("reclamation is starved: sweep = %d with error %v, expected a sweep", sweep, c.violation)
	}
}
