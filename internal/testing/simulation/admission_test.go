package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// One call of each client takes the link longer than the timeout.
func TestF95OverloadByHundredsOfLowRateClientsCompletesWork(t *testing.T) {
	const duration = 8 * time.Second
	runLimitedLoads(t, 200, []int{150}, func(s *schedule, running *openLoad) {
		s.RunFor(2 * duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
		running.interval = 2 * callTransmissionTime
		s.RunFor(duration)
		if successCount, failureCount := s.measureLoad(running, duration); failureCount > 0 || successCount == 0 {
			s.t.Errorf("%d calls failed and %d succeeded afterwards, expected only successes", failureCount, successCount)
		}
	})
}

// The successes come in waves, whose phase depends on the order of events. No trough may approach zero.
func TestF95OverloadByDozensOfClientsCompletesWorkThroughout(t *testing.T) {
	const step = 4 * time.Second
	runOneSeed(t, 1, func(s *schedule) {
		running := s.startLimitedLoad(coordinator.KindGet, 32, 200)
		s.RunFor(3 * step)
		previousCount, _ := s.measureLoad(running, step)
		for range 8 {
			successCount, _ := s.measureLoad(running, step)
			if actual, capacity := previousCount+successCount, int(2*step/callTransmissionTime); actual < capacity/5 {
				s.t.Errorf("%d calls succeeded in %v, expected a fifth of the capacity of %d", actual, 2*step, capacity)
			}
			previousCount = successCount
		}
	})
}

// requireProbes lets Gets of caller time out before their replies, so that its next calls wait for a pause or a probe.
func (s *schedule) requireProbes(caller *client) {
	s.runOperation(caller, coordinator.KindPut, testName)
	s.delayRepliesFor(caller, 5*caller.timeout/4, 6*caller.timeout)
	for endTime := s.Now() + 6*caller.timeout; s.Now() < endTime; s.RunFor(caller.timeout / 4) {
		s.countRefusals(caller, 1, coordinator.Operation{Kind: coordinator.KindGet, Name: testName})
	}
	if caller.coordinator.Stats().OverloadCount == 0 {
		s.t.Fatal("OverloadCount = 0, expected refused calls")
	}
}

// delayRepliesFor adds delay to the replies for caller that are sent within duration.
func (s *schedule) delayRepliesFor(caller *client, delay, duration time.Duration) {
	const step = 20 * time.Millisecond
	for offset := time.Duration(0); offset < duration; offset += step {
		s.Schedule(offset, func() {
			held := s.holdPackets(hasFrame, func(packet *network.Packet) bool { return packet.Destination == caller.Address })
			s.Schedule(step, func() {
				held.Deactivate()
				for _, packet := range held.Packets {
					packet.Destination = "" // It passes the later rules.
				}
				s.Schedule(delay, held.Release)
			})
		})
	}
}

func TestF95ProbesDoNotWaitForPausedMembers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.requireProbes(caller)
		applyToAll(func(m *machine) { m.host.Pause() }, s.machines[:2]...)
		s.RunFor(5 * caller.timeout)
		for range 4 {
			startTime := s.Now()
			s.runOperation(caller, coordinator.KindPut, testName)
			if elapsed := s.Now() - startTime; elapsed > caller.timeout/4 {
				s.t.Errorf("a Put took %v, expected at most %v", elapsed, caller.timeout/4)
			}
			s.RunFor(200 * time.Millisecond)
		}
	})
}

// A delay that fits the timeout may last, and refusals do not shorten it.
func TestF95RefusalsEndUnderAStandingDelay(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				caller := s.connectClient()
				s.requireProbes(caller)
				s.delayReplies(caller, delay)
				writes := []coordinator.Operation{
					{Kind: coordinator.KindPut, Name: "a"}, {Kind: coordinator.KindPut, Name: "b"},
				}
				running := s.startOpenLoad([]*client{caller}, time.Second, writes)
				if s.RunFor(5 * caller.timeout); delay > caller.timeout/4 {
					s.RunFor(9 * caller.timeout)
				}
				successCount, failureCount := s.measureLoad(running, 10*time.Second)
				if failureCount > 0 || successCount == 0 {
					s.t.Errorf("%d calls failed and %d succeeded, expected only successes", failureCount, successCount)
				}
			})
		})
	}
}

// One of the members that have answered since a call began is paused when that call's late replies arrive.
func TestF95MovingPausesRefuseNothing(t *testing.T) {
	for _, outageCount := range []int{1, 2} {
		t.Run(fmt.Sprint("outages=", outageCount), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				caller, m := s.connectClient(), s.machines
				pause, resume := func(m *machine) { m.host.Pause() }, func(m *machine) { m.host.Resume() }
				for range outageCount {
					applyToAll(resume, m[3])
					applyToAll(pause, m[:3]...)
					s.countRefusals(caller, 1, coordinator.Operation{Kind: coordinator.KindGet, Name: testName})
					applyToAll(pause, m[3])
					applyToAll(resume, m[0], m[1])
					s.RunFor(50 * time.Millisecond)
				}
				for index := range 100 {
					if index == 80 {
						applyToAll(resume, m[2], m[3])
					}
					s.runOperation(caller, coordinator.KindGet, testName)
					s.RunFor(30 * time.Millisecond)
				}
			})
		})
	}
}

// The queue exceeds the silence timeout of a connection, so the clients get few late replies.
func TestF95OverloadThatSilencesConnectionsCompletesWork(t *testing.T) {
	const duration = 8 * time.Second
	runOneSeed(t, 1, func(s *schedule) {
		running := s.startLimitedLoad(coordinator.KindGet, 150, 200)
		running.link.HasSingleQueue = true
		s.RunFor(4 * duration)
		successCount, _ := s.measureLoad(running, duration)
		if capacity := int(duration / callTransmissionTime); successCount < capacity/5 {
			s.t.Errorf("%d calls succeeded under overload, expected a fifth of the capacity of %d", successCount, capacity)
		}
	})
}
