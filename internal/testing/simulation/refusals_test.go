package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

// endStoreCongestion restores the latency of the disks, and returns the time at which the last slow sync ends.
func (s *schedule) endStoreCongestion() (syncEndTime time.Duration) {
	for _, restored := range s.machines {
		restored.disk.latency, syncEndTime = s.config.diskLatency, max(syncEndTime, restored.disk.syncEndTime)
	}
	return syncEndTime
}

// countRefusedBursts returns how many bursts of one per second have a refusal, until one has none.
func (s *schedule) countRefusedBursts(caller *client) (burstCount int) {
	for s.countRefusals(caller, 1000, coordinator.Operation{Kind: coordinator.KindPut, Name: "a"}) > 0 {
		burstCount++
		s.RunFor(time.Second)
	}
	return burstCount
}

// The first burst follows the first successful write, and can still wait for a slow sync.
func TestF199BurstsSoonPassTheLimitOfAnEndedCongestion(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.startStoreCongestion(caller).interval = time.Hour
		s.endStoreCongestion()
		for caller.coordinator.Stats().WriteCount == 0 {
			s.countRefusals(caller, 10, coordinator.Operation{Kind: coordinator.KindPut, Name: "a"})
			s.RunFor(100 * time.Millisecond)
		}
		if burstCount := s.countRefusedBursts(caller); burstCount > 1 {
			s.t.Errorf("%d bursts had refusals, expected at most 1", burstCount)
		}
	})
}

func TestF199FirstBurstAfterACongestionIsAdmitted(t *testing.T) {
	for _, keepsLoad := range []bool{false, true} {
		t.Run(fmt.Sprint("keepsLoad=", keepsLoad), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				caller := s.connectClient()
				if running := s.startStoreCongestion(caller); !keepsLoad {
					running.interval = time.Hour
				}
				s.RunFor(s.endStoreCongestion() - s.Now())
				if burstCount := s.countRefusedBursts(caller); burstCount > 0 {
					s.t.Errorf("%d bursts had refusals, expected none", burstCount)
				}
			})
		})
	}
}

// startLoadWithShortCalls starts a load of writes, and 5 s later adds calls that time out on a route of 600 ms.
func (s *schedule) startLoadWithShortCalls(caller *client) *openLoad {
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
	return running
}

func (s *schedule) expectLoadToSucceed(running *openLoad) {
	if successCount, failureCount := s.measureLoad(running, 20*time.Second); failureCount > 0 || successCount < 350 {
		s.t.Errorf("%d calls failed and %d succeeded, expected none and at least 350", failureCount, successCount)
	}
}

func TestF201CallsThatAreTooShortForTheRouteRefuseNoOthers(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.delayReplies(caller, 600*time.Millisecond)
		s.expectLoadToSucceed(s.startLoadWithShortCalls(caller))
	})
}

func TestF201CallsThatAreTooShortForALongerRouteRefuseNoOthers(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		running := s.startLoadWithShortCalls(caller)
		s.delayReplies(caller, 600*time.Millisecond)
		s.RunFor(time.Minute)
		s.expectLoadToSucceed(running)
	})
}
