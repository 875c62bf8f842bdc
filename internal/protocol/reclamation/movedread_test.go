package reclamation_test

import "testing"

// The move has copied put1, and only its change of the owner remains. Repair then spreads put2, which was abandoned
// before the target existed, to a quorum of the owner. A read that returns it must therefore write it to the target.
func TestF101ReadWritesBackToATargetAlthoughTheOwnerConfirms(t *testing.T) {
	actual, err := runSchedule("put1 ABCDE*; put2 ABC E; move1 ABC ABC; repairEA; repairEB; get1 ABE*; move1 ABC*; " +
		"get2 ABC*")
	if expected := "put2"; actual != expected || err != nil {
		t.Fatalf("safety violation: Get = %q, %v, expected %q", actual, err, expected)
	}
}
