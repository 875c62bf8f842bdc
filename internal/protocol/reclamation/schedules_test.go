package reclamation_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var scheduleCount = flag.Uint64("schedule-count", 1500, "number of random schedules")

// directedSchedules maps the name of a patch in scripts/mutations to a schedule that the patch makes fail.
var directedSchedules = map[string]string{
	"sweep-keeps-values": "put1 ABCDE*; delete1 ABC*; cycle1 ABC*; get1 CDE*",

	"write-back-marks-tombstone": "put1 ABCDE*; delete1 ABC*; cycle1 ABC ABC ABC; get1 CDE E; cycle1 ABC*; " +
		"create1 ABC*; get2 CDE*",

	"move-raises-marks": "put1 ABCDE*; delete1 ABC*; cycle1 ABC ABC ABC; move1 ABC E; cycle1 ABC*; create1 ABC*; " +
		"get1 CDE*",

	"cycle-marks-new-tombstone": "put1 ABCDE*; cycle2+ ABC; delete1 ABC*; cycle1 ABC ABC ABC; cycle2+ ABC ABC E; " +
		"cycle1 ABC*; create1 ABC*; get1 CDE*",

	"create-above-sweep": "put1 ABC E; cycle1 ABC ABC ABC; get1 CDE E; cycle1 ABC*; create1 ABC; get2 CDE*; " +
		"create1 ABC*; get3 ABC*",

	"expiry-mark-from-deadline": "put1! ABCDE*; overdue; get1 ABC; delete1 ABC*; get1 E; cycle1 ABC*; create1 ABC*; " +
		"get2 CDE*",

	"create-takes-final-tag": "put1! ABCDE*; overdue; get1 ABCDE*; create1 ABC; cycle1 ABC ABC; create1 ABC*; get2 ABC*",

	"no-first-scan": "put1 ABC*; delete1 ABC E; cycle1 ABC ABC; get1 ABD A; cycle1 CDE*; get2 CDE*; get3 ABC*",

	"cycle-reuses-floor": "put1 ABC*; delete1 ABC E; cycle1 ABC ABC; get1 ABD A; get2 CDE*; cycle2= CDE*; " +
		"get3 ABC*",

	"scans-compare-tags-only": "put1 ABC A; delete1 ABC E; cycle1 BCD BCD BCD; get1 ABC; get2 CDE*; cycle2 CDE; " +
		"get1 AC; cycle1 ABCDE*; get3 ABD*; cycle2 ABC; get4 ABE A; cycle2 CDE*; get5 CDE*; get6 ABC*",

	"lower-tag-adds-no-mark": "put1 ABC E; cycle1 ABC ABC ABC; create1 ABC CDE; cycle1 ABC*; get1 ABE*",

	"higher-tag-replaces-mark": "put1 ABC*; put2 ABC E; cycle1 ABC ABC ABC ABC ABC; repairEC; cycle1 ABC*; " +
		"get1 CDE*",

	"merge-before-sweep": "put1 ABCDE*; delete1 ABC*; cycle1 ABC*; create1 ABC*; repairAE; get1 CDE*",

	"no-fence-for-write-backs": "put1 ABC E; get1 CDE; cycle1 ABC ABC ABC; get1 ABC*; cycle1 ABC*; get2 ABC*",

	"no-requery-for-tombstone": "put1 ABCDE*; delete1 ABC E; cycle1 ABC ABC ABC; get1 CDE; cycle1 ABC ABC; " +
		"get1 CDE*; cycle1 ABC*; get2 ABD*",

	"no-requery-for-value": "put1 ABCDE*; delete1 ABC E; cycle1 ABC ABC ABC; get1 CDE*; cycle1 ABC*; get2 ABD*",

	"groups-may-differ-in-mark": "put1 ABCDE*; delete1 ABC E; move1 ABC ABC; cycle1 ABC ABC; get1 ABD; " +
		"get2 CDE*; get1 0CDE 1A; cycle1 CDE*; move1 ABCDE*; get3 ABC*",

	"restore-at-counter-zero": "put1 ABCDE*; delete1 ABCDE*; cycle1 ABC ABC ABC; create1 ABC; cycle1 ABC*; " +
		"restore1 ABC*; get1 ABC*; create1 ABC*; get2 ABC*",

	"restore-at-floor": "put1 ABC; cycle1 ABC ABC; restore1 ABC; put1 ABC*; get1 ABC*; restore1 ABC*; get2 ABC*",

	"restore-at-fence": "put1 ABC E; cycle1 ABC ABC ABC; restore1- ABC; get1 CDE*; restore1- ABC*; get2 ABC*",

	"no-fence-for-writes": "put1 ABC E; cycle1 ABC ABC ABC; put1 ABC*; cycle1 ABC*; get1 ABC*",

	"log-omits-combined-record": "put1 ABC*; put2 ABC E; cycle1 ABC ABC ABC ABC ABC; repairEA; repairEB; repairEC; " +
		"get1 ABC*; cycle1 ABC*; restartA; restartB; restartC; get2 ABC*",

	"replay-merges-void-record": "put1 ABCDE*; delete1 ABC*; cycle1 ABC*; create1 CDE*; restartE; get1 CDE*",

	"replay-forgets-returned-shard": "put1 ABC*; put2 ABC; cycle1 ABC ABC; get1 ADE A; put2 BCD*; " +
		"move1 BCD BCD ABCDE; move2 BCD ABC ABCDE; restartA; get2 ADE*",
}

func TestDirectedSchedule(t *testing.T) {
	for name, schedule := range directedSchedules {
		t.Run(name, func(t *testing.T) {
			if _, err := runSchedule(schedule); err != nil {
				t.Fatalf("%v, in the schedule: %s", err, schedule)
			}
		})
	}
}

func TestWriteOutranksAbandonedWrites(t *testing.T) {
	actual, err := runSchedule("put1 ABC E; put2 CDE E; put3 ABC*; get1 CDE*")
	if expected := "put3"; actual != expected || err != nil {
		t.Fatalf("safety violation: Get = %q, %v, expected %q", actual, err, expected)
	}
}

// get1 returns the abandoned Put between the query and the store of the Restore. R5 documents this case.
func TestRestoreOutranksAbandonedPutBelowTheSweep(t *testing.T) {
	actual, err := runSchedule("put1 ABC E; cycle1 ABC ABC ABC; get1 CDE E; cycle1 ABC*; restore1 ABC; get1 CDE*; " +
		"restore1 ABC*; get2 ABC*")
	if expected := "restore1"; actual != expected || err != nil {
		t.Fatalf("Get = %q, %v, expected %q", actual, err, expected)
	}
}

func TestRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		schedule := drawSchedule(rand.New(rand.NewPCG(seed, 0)))
		if _, err := runSchedule(schedule); err != nil {
			t.Fatalf("%v, in the schedule: %s", err, schedule)
		}
	}
}

// drawSchedule interleaves the phases of a few tasks with complete Gets, repairs and restarts.
func drawSchedule(random *rand.Rand) string {
	drawMembers := func(count int) (letters string) {
		for _, index := range random.Perm(5)[:count] {
			letters += "ABCDE"[index : index+1]
		}
		return letters
	}
	candidates := strings.Fields(
		"put2 delete1 delete2 create1 create2 restore1 restore2- get1 get2 cycle2 cycle3+ cycle4= move1 move2 " +
			"cycle5~ putat115 putat135 deleteat115 deleteat115= deleteat125 deleteat125=",
	)
	names := []string{"cycle1", "cycle1", "delete1"}
	for range 2 + random.IntN(6) {
		names = append(names, candidates[random.IntN(len(candidates))])
	}
	statements := []string{"put1 ABC " + drawMembers(1+random.IntN(5))}
	for index := range 40 {
		var statement string
		switch choice := random.IntN(20); {
		case choice < 2 || index >= 38:
			statement = fmt.Sprintf("get%d %s*", 10+index, drawMembers(3+random.IntN(3)*random.IntN(2)))
		case choice == 2:
			statement = "repair" + drawMembers(2)
		case choice == 3:
			statement = "restart" + drawMembers(1)
		default:
			statement = names[random.IntN(len(names))] + " " + drawMembers(
				[]int{1, 1, 3, 3, 3, 3, 4, 5}[random.IntN(8)],
			)
		}
		statements = append(statements, statement)
	}
	return strings.Join(statements, "; ")
}
