package reclamation_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/reclamation"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestR30DeleteAt(t *testing.T) {
	superseded, expired := register.ErrSuperseded.Error(), register.ErrExpired.Error()
	for name, testCase := range map[string]struct{ schedule, expected string }{
		"equal timestamp": {"putat50 ABC*; deleteat50 CDE*; get1 ABC*", absent},
		"absent name":     {"deleteat60 ABC*; putat50 CDE*", superseded},
		"below the fence": {"putat40 ABC*; cycle1 ABC*; deleteat50 CDE*", expired},
		"value is marked at one member": {
			"putat40 BCD*; deleteat50 CDE; cycle1 CDE CDE; get1 ABC A; deleteat50 CDE*; cycle1 CDE*; get2 ABC*", absent,
		},
		"repetition overlaps a sweep": {
			"deleteat50 ABCDE*; cycle1 ABC ABC; deleteat50= ABC; cycle1 ABC*; deleteat50= E; create1 ABC*; get1 CDE*",
			"",
		},
		"repetition spans a cycle": {
			"deleteat50 ABCDE*; deleteat50= ABC; cycle1 ABC*; deleteat50= E; create1 ABC*; get1 CDE*", "",
		},
		"repetition follows a Create": {"deleteat50 ABC*; create1 ABC*; deleteat50= CDE*", superseded},
	} {
		actual, err := runSchedule(testCase.schedule)
		if actual != testCase.expected && !strings.HasPrefix(actual, testCase.expected+":") || err != nil {
			t.Errorf("safety violation: %s: result = %q, %v, expected %q", name, actual, err, testCase.expected)
		}
	}
}

// The write queries under the floor, and would store after the fence has passed it.
func TestF133TimestampBelowTheFloorHasExpired(t *testing.T) {
	for _, write := range []string{"putat50", "deleteat50"} {
		actual, err := runSchedule("cycle1 ABC ABC; " + write + " ABC; cycle1 ABC*; " + write + " ABC*")
		if expected := register.ErrExpired.Error(); !strings.HasPrefix(actual, expected) || err != nil {
			t.Errorf("%s: result = %q, %v, expected %q", write, actual, err, expected)
		}
	}
}

func TestF131RestoredTombstoneBelowTheFence(t *testing.T) {
	const fence, sweep = "cycle1 ABC ABC ABC; ", "cycle1 ABC*; "
	for name, testCase := range map[string]struct{ schedule, expected string }{
		"stops a Restore":      {fence + "deleteat50- CDE*; restore1- ABC*; get1 ABC*", absent},
		"keeps its timestamp":  {fence + "deleteat50- CDE*; putat110 ABC*; get1 ABC*", "putat110"},
		"outlasts the sweep":   {fence + "deleteat50- CDE*; " + sweep + "restore1 ABC*; get1 ABC*", absent},
		"is stored at a sweep": {fence + "deleteat50- CDE; " + sweep + "deleteat50- CDE*", "<nil>"},
		"expires after one":    {sweep + "deleteat50- CDE*", register.ErrExpired.Error()},
	} {
		actual, err := runSchedule(testCase.schedule)
		if actual != testCase.expected && !strings.HasPrefix(actual, testCase.expected+":") || err != nil {
			t.Errorf("safety violation: %s: result = %q, %v, expected %q", name, actual, err, testCase.expected)
		}
	}
}

// The name starts unwritten or with a value at a minority, because a restored tombstone stores only then.
func TestF131RandomSchedulesWithRestoredTombstones(t *testing.T) {
	replacer := strings.NewReplacer("delete1 ", "deleteat50- ", "delete2 ", "deleteat50=- ")
	for seed := range *scheduleCount / 3 {
		statements := strings.Split(replacer.Replace(drawSchedule(rand.New(rand.NewPCG(seed, 1)))), "; ")
		schedule := fmt.Sprint([]string{"", "putat40 ABC E; "}[seed%2], strings.Join(statements[1:], "; "))
		if _, err := runSchedule(schedule); err != nil {
			t.Fatalf("%v, in the schedule: %s", err, schedule)
		}
	}
}

// backfilledCluster gets a DeleteAt with a timestamp just above the fence after each rise of its floor.
type backfilledCluster struct {
	*quietCluster
	lastTimestamp uint64
}

func (c *backfilledCluster) StoreThresholds(registers []directory.Register, groups []directory.GroupID) error {
	if registers[0].Key.Kind == directory.KindFloor {
		c.lastTimestamp = max(c.lastTimestamp, c.directory.GetPlacement(0).Fence) + 1
		c.table.Merge(c.encodeTombstone(0, c.lastTimestamp), 0)
	}
	return c.quietCluster.StoreThresholds(registers, groups)
}

func TestR30OldDeleteAtsDoNotStarveReclamation(t *testing.T) {
	const interval = 100
	c := &backfilledCluster{quietCluster: newQuietCluster()}
	for mark := uint64(interval); mark < 10*interval; mark += interval {
		c.table.Merge(c.encodeTombstone(0, mark), 0)
		_, err := reclamation.Run(c, []int{0}, mark+interval/2)
		testkit.RequireNoError(t, err)
		if actual := c.directory.GetPlacement(0).Sweep; actual < mark-interval {
			t.Fatalf("sweep = %d, expected at least the previous mark %d", actual, mark-interval)
		}
	}
}
