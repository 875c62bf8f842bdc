package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// countRefusedBursts ends a congestion of caller, and returns how many bursts of one per second then have a refusal.
func (s *schedule) countRefusedBursts(caller *client) (burstCount int) {
	running := s.startStoreCongestion(caller)
	applyToAll(func(m *machine) { m.disk.latency = s.config.diskLatency }, s.machines...)
	s.RunFor(3 * congestedDiskLatency / 2) // The last slow sync, with its jitter, ends.
	running.interval = time.Hour
	for s.countRefusals(caller, 1000, coordinator.Operation{Kind: coordinator.KindPut, Name: "a"}) > 0 {
		burstCount++
		s.RunFor(time.Second)
	}
	return burstCount
}

func TestF199FirstBurstAfterACongestionIsAdmitted(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		if burstCount := s.countRefusedBursts(s.connectClient()); burstCount > 0 {
			s.t.Errorf("%d bursts had refusals, expected none", burstCount)
		}
	})
}

func TestF201CallsThatAreTooShortForTheRouteRefuseNoOthers(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.delayReplies(caller, 600*time.Millisecond)
		writes := []coordinator.Operation{{Kind: coordinator.KindPut, Name: "a"}, {Kind: coordinator.KindPut, Name: "b"}}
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
		if successCount, failureCount := s.measureLoad(running, 20*time.Second); failureCount > 0 || successCount < 350 {
			s.t.Errorf("%d calls failed and %d succeeded, expected none and at least 350", failureCount, successCount)
		}
	})
}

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
