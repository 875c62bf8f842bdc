//go:build knownissues

package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

func TestF201CallsThatAreTooShortForALongerRouteRefuseNoOthers(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		writes := []coordinator.Operation{
			{Kind: coordinator.KindPut, Name: "a"}, {Kind: coordinator.KindPut, Name: "b"},
		}
		running := s.startOpenLoad([]*client{caller}, 50*time.Millisecond, writes)
		s.RunFor(5 * time.Second)
		var submitShortCall func()
		submitShortCall = func() {
			caller.coordinator.Submit(&coordinator.Call{
				Operations: []coordinator.Operation{{Kind: coordinator.KindPut, Name: "c"}},
				Deadline:   caller.Now() + 1100*time.Millisecond, Done: func() {},
			})
			s.Schedule(100*time.Millisecond, submitShortCall)
		}
		submitShortCall()
		s.delayReplies(caller, 600*time.Millisecond)
		s.RunFor(time.Minute)
		if successCount, failureCount := s.measureLoad(running, 20*time.Second); failureCount > 0 || successCount < 350 {
			s.t.Errorf("%d calls failed and %d succeeded, expected none and at least 350", failureCount, successCount)
		}
	})
}
