package simulation

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

func (c *cluster) countRelayedRequests() (frameCount uint64) {
	for _, counted := range c.relays {
		frameCount += counted.relay.Stats().Requests.FrameCount + counted.relay.Stats().AnswerCount
	}
	return frameCount
}

// measureSlowestCall writes and reads one name of each shard for duration.
func (s *schedule) measureSlowestCall(caller *client, duration time.Duration) (slowest time.Duration) {
	names := s.listNamePerShard()
	for endTime := s.Now() + duration; s.Now() < endTime && s.Err() == nil; s.RunFor(5 * time.Millisecond) {
		startTime := s.Now()
		kind := drawElement(s.Scheduler, coordinator.KindPut, coordinator.KindGet)
		s.requireSuccess(caller, newOperations(kind, names))
		slowest = max(slowest, s.Now()-startTime)
	}
	return slowest
}

func TestFailedRelayIsNotAFailedMember(t *testing.T) {
	t.Parallel()
	checkFailedRelays(t, newTestConfig())
}

func TestFailedRelayDoesNotStallANarrowQuery(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.minNarrowOperationCount = 3
	checkFailedRelays(t, config)
}

func checkFailedRelays(t *testing.T, config clusterConfig) {
	memberFaults := map[string]func(*machine){
		"paused members": func(m *machine) { m.host.Pause() }, "crashed members": (*machine).crash,
	}
	relayOutages := map[string]struct{ begin, end func(*relayProcess) }{
		"paused relays":  {func(p *relayProcess) { p.host.Pause() }, func(p *relayProcess) { p.host.Resume() }},
		"crashed relays": {(*relayProcess).crash, (*relayProcess).start},
	}
	config.relayCount = quorum.MemberCount
	for memberFaultName, failMember := range memberFaults {
		for outageName, outage := range relayOutages {
			t.Run(memberFaultName+" and "+outageName, func(t *testing.T) {
				for seed := range uint64(config.relayCount) {
					runSeed(t, seed, config, func(s *schedule) {
						s.formCluster(2)
						for _, members := range s.groups {
							applyToAll(failMember, members[:2]...)
						}
						s.checkRelayOutage(s.relays[seed:], outage.begin, outage.end)
					})
				}
			})
		}
	}
}

// checkRelayOutage requires calls to use the relays before and after an outage of victims, and to stay fast during it.
func (s *schedule) checkRelayOutage(victims []*relayProcess, begin, end func(*relayProcess)) {
	const maxLatency, minFrameCount = 20 * time.Millisecond, 30
	caller := s.connectClient()
	expectRelayedRequests := func(stage string) {
		s.measureSlowestCall(caller, time.Second)
		previousCount := s.countRelayedRequests()
		s.measureSlowestCall(caller, 50*time.Millisecond)
		if actual := s.countRelayedRequests() - previousCount; actual < minFrameCount {
			s.t.Fatalf("%d relayed requests %s the outage, expected at least %d", actual, stage, minFrameCount)
		}
	}
	expectRelayedRequests("before")
	for _, victim := range victims {
		begin(victim)
	}
	if actual := s.measureSlowestCall(caller, time.Second); actual > maxLatency {
		s.t.Errorf("the slowest call took %v of virtual time, expected at most %v", actual, maxLatency)
	}
	for _, victim := range victims {
		end(victim)
	}
	expectRelayedRequests("after")
}

func TestBypassOfPausedRelaysDoesNotAwaitPausedMembers(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.relayCount = quorum.MemberCount
	for seed := range uint64(30) {
		runSeed(t, seed, config, func(s *schedule) {
			s.formCluster(2)
			for _, members := range s.groups {
				applyToAll(func(m *machine) { m.host.Pause() }, members[:2]...)
			}
			s.checkRelayOutage(s.relays, func(p *relayProcess) { p.host.Pause() }, func(p *relayProcess) { p.host.Resume() })
		})
	}
}

func TestRecoveredNodeHasAMirrorIfItsPeersDo(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.relayCount = quorum.MemberCount
	for seed := range uint64(scheduleSeedCount) {
		runSeed(t, seed, config, func(s *schedule) {
			s.formCluster(2)
			restarted := s.machines[0]
			for _, expected := range []bool{false, true} {
				restarted.restart()
				s.waitUntilServing(restarted)
				s.RunFor(time.Second)
				if actual := restarted.node.Status().MirrorBytes; (actual > 0) != expected {
					s.t.Errorf("MirrorBytes = %d after a restart, expected a mirror = %t", actual, expected)
				}
				caller := s.connectClient()
				s.measureSlowestCall(caller, time.Second)
				caller.Crash()
			}
		})
	}
}
