package simulation

import (
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// The member receives stores throughout, so its repair only takes samples.
func TestF186MemberReportsARefusalWhileItLacksTheRecord(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		small, writer := s.groups[0][0], s.connectClient()
		small.disk.SetCapacity(8 * smallVolumeBytes) // Its table then takes 32 samples, which last over a minute.
		small.restart()
		s.waitUntilServing(small)
		s.runOperation(writer, coordinator.KindDelete, testName)
		for index := 0; small.node.Status().Failure == ""; index++ {
			if index == 8*smallVolumeBytes/10_000 {
				s.t.Fatalf("the member reports no failure after %d values, which exceed its volume", index)
			}
			s.expectResult(nil, s.runPaddedPut(writer, strconv.Itoa(index), 10_000))
			s.RunFor(20 * time.Millisecond)
		}
		overwriteAndCheckFailure := func() (hasFailure bool) {
			s.expectResult(nil, s.runOperation(writer, coordinator.KindDelete, testName))
			s.RunFor(time.Second / 2)
			return small.node.Status().Failure != ""
		}
		for stepCount := range 400 {
			if !overwriteAndCheckFailure() {
				s.t.Fatalf("the member reports no failure after %d s, expected its refusal", stepCount/2)
			}
		}
		small.disk.SetCapacity(32 * smallVolumeBytes)
		for stepCount := 0; overwriteAndCheckFailure(); stepCount++ {
			if stepCount == 400 {
				s.t.Fatalf("failure = %q with enough space, expected none", small.node.Status().Failure)
			}
		}
		actual, expected := small.node.Status().RecordCount, s.groups[0][1].node.Status().RecordCount
		if actual != expected {
			s.t.Errorf("RecordCount = %d without a failure, expected %d", actual, expected)
		}
	})
}
