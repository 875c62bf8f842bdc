package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

func TestF214LongRouteSoonPassesTheLimitOfAnEndedCongestion(t *testing.T) {
	for _, roundTrip := range []time.Duration{520 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) { checkCongestionEndsOnRoute(t, roundTrip) })
	}
}

func checkCongestionEndsOnRoute(t *testing.T, roundTrip time.Duration) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.delayReplies(caller, roundTrip)
		writes := []coordinator.Operation{
			{Kind: coordinator.KindPut, Name: "a"}, {Kind: coordinator.KindPut, Name: "b"},
		}
		running := s.startOpenLoad([]*client{caller}, 20*time.Millisecond, writes)
		s.RunFor(5 * time.Second)
		applyToAll(func(m *machine) { m.disk.latency = 1200 * time.Millisecond }, s.machines...)
		s.RunFor(12 * time.Second)
		applyToAll(func(m *machine) { m.disk.latency = s.config.diskLatency }, s.machines...)
		if caller.coordinator.Stats().OverloadCount == 0 {
			s.t.Errorf("no call was refused, expected a congestion")
		}
		s.RunFor(10 * time.Second)
		if successCount, failureCount := s.measureLoad(running, 5*time.Second); failureCount > 0 || successCount < 200 {
			s.t.Errorf("%d calls failed and %d succeeded, expected none and at least 200", failureCount, successCount)
		}
	})
}
