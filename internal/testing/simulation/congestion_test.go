package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// delayReplies adds delay, with a jitter of at most 20 ms, to the replies for caller.
func (s *schedule) delayReplies(caller *client, delay time.Duration) {
	held := s.holdPackets(hasFrame, func(packet *network.Packet) bool { return packet.Destination == caller.Address })
	var releaseFrames func()
	releaseFrames = func() {
		delayed := s.network.Hold(func(*network.Packet) bool { return false })
		delayed.Packets, held.Packets = held.Packets, nil
		for _, packet := range delayed.Packets {
			packet.Destination = "" // It passes held the second time.
		}
		s.Schedule(delay, delayed.Release)
		s.Schedule(20*time.Millisecond, releaseFrames)
	}
	releaseFrames()
}

func TestF148PausedMemberFailsNoWriteOverALongRoundTrip(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		caller.timeout = time.Second
		s.delayReplies(caller, 280*time.Millisecond)
		for _, paused := range s.machines {
			for range 30 {
				s.runOperation(caller, coordinator.KindGet, testName)
			}
			paused.host.Pause()
			s.runOperation(caller, coordinator.KindPut, testName)
			paused.host.Resume()
		}
	})
}

// startStoreCongestion slows all disks until the returned load of caller is refused.
func (s *schedule) startStoreCongestion(caller *client) *openLoad {
	applyToAll(func(m *machine) { m.disk.latency = 3 * time.Second }, s.machines...)
	writes := []coordinator.Operation{{Kind: coordinator.KindPut, Name: "a"}, {Kind: coordinator.KindPut, Name: "b"}}
	running := s.startOpenLoad([]*client{caller}, 50*time.Millisecond, writes)
	s.RunFor(20 * time.Second)
	if caller.coordinator.Stats().OverloadCount == 0 {
		s.t.Fatal("OverloadCount = 0, expected refused writes")
	}
	return running
}

// countRefusals submits callCount calls of operation at once, and returns the number of those refused for overload.
func (s *schedule) countRefusals(caller *client, callCount int, operation coordinator.Operation) (refusalCount int) {
	endedCount := 0
	for range callCount {
		call := &coordinator.Call{Operations: []coordinator.Operation{operation}}
		call.Done = func() {
			endedCount++
			if errors.Is(call.Operations[0].Err, register.ErrOverloaded) {
				refusalCount++
			}
		}
		caller.coordinator.Submit(call)
	}
	s.waitUntil("the calls to end", func() bool { return endedCount == callCount })
	return refusalCount
}

func TestF149SlowDisksRefuseNoReads(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.startStoreCongestion(caller)
		for _, name := range listNames("unchanged", 30) {
			s.runOperation(caller, coordinator.KindGet, name)
			s.RunFor(100 * time.Millisecond)
		}
	})
}

func TestF150SupersededWritesEndTheCongestionLimit(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		replay := coordinator.Operation{Kind: coordinator.KindPutAt, Name: "a", Timestamp: s.getTimestamp(0)}
		s.startStoreCongestion(caller).interval = time.Hour
		s.RunFor(coordinator.DefaultTimeout / 2)
		applyToAll(func(m *machine) { m.disk.latency = s.config.diskLatency }, s.machines...)
		refusalCount := 0
		for range 100 {
			refusalCount = s.countRefusals(caller, 100, replay)
			s.RunFor(100 * time.Millisecond)
		}
		if refusalCount > 0 {
			s.t.Errorf("%d writes were refused long after the congestion, expected none", refusalCount)
		}
	})
}

// A hedge that follows the other members' replies costs one round trip. The load keeps replies of the paused member in
// transit, which must not postpone it.
func TestF95SlowGroupDoesNotWaitForAPausedMember(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for _, interval := range []time.Duration{50 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint("interval=", interval), func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				caller := s.connectClient()
				s.delayReplies(caller, roundTrip)
				reads := []coordinator.Operation{{Kind: coordinator.KindGet, Name: "a"}, {Kind: coordinator.KindGet, Name: "b"}}
				running := s.startOpenLoad([]*client{caller}, interval, reads)
				for index, first := range s.machines {
					s.RunFor(12 * time.Second)
					second := s.machines[(index+1)%len(s.machines)]
					applyToAll(func(m *machine) { m.host.Pause() }, first, second)
					successCount, failureCount := s.measureLoad(running, 3*time.Second)
					if minCount := int(2 * time.Second / interval); successCount < minCount {
						s.t.Errorf("%d calls succeeded during the pause, expected at least %d", successCount, minCount)
					}
					if limit := 5 * roundTrip / 2; failureCount > 0 || running.maxLatency > limit {
						s.t.Errorf("with %s and %s paused, %d calls failed and one took %v, expected at most %v",
							first.address, second.address, failureCount, running.maxLatency, limit)
					}
					applyToAll(func(m *machine) { m.host.Resume() }, first, second)
				}
			})
		})
	}
}

func TestF95ExemptReadsDoNotKeepWritesRefused(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.delayReplies(caller, 50*time.Millisecond) // Reads are always in progress, and are not slow.
		reads := []coordinator.Operation{{Kind: coordinator.KindGet, Name: "c"}, {Kind: coordinator.KindGet, Name: "d"}}
		s.startOpenLoad([]*client{caller}, 10*time.Millisecond, reads)
		writes := s.startStoreCongestion(caller)
		applyToAll(func(m *machine) { m.disk.latency = s.config.diskLatency }, s.machines...)
		s.RunFor(10 * time.Second)
		if successCount, failureCount := s.measureLoad(writes, time.Second); failureCount > 0 || successCount < 15 {
			s.t.Errorf("%d writes failed and %d succeeded after the congestion, expected none and at least 15",
				failureCount, successCount)
		}
	})
}

// Stalls are no overload, even if no call succeeds between them.
func TestF95RepeatedStallsRefuseNothing(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		for _, kind := range []coordinator.Kind{coordinator.KindGet, coordinator.KindPut, coordinator.KindGet} {
			for range 3 {
				applyToAll(func(m *machine) { m.host.Pause() }, s.machines[:3]...)
				s.countRefusals(caller, 1, coordinator.Operation{Kind: kind, Name: "a"})
				applyToAll(func(m *machine) { m.host.Resume() }, s.machines[:3]...)
				s.RunFor(100 * time.Millisecond)
			}
			s.countRefusals(caller, 10, coordinator.Operation{Kind: kind, Name: "a"})
			s.RunFor(time.Second)
		}
		if actual := caller.coordinator.Stats().OverloadCount; actual > 0 {
			s.t.Errorf("OverloadCount = %d, expected 0", actual)
		}
	})
}
