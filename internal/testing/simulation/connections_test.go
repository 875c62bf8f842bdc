package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// lowRateInterval separates the calls of a client that earns no credit for dials.
	lowRateInterval = 500 * time.Millisecond
	// idleCloseDuration covers the idle timeouts of the connections to seeds and to members.
	idleCloseDuration = 12 * time.Second
	// A client of the simulator has one event loop or maxLoopCount, each with its own connections and the calls whose
	// hashes have one remainder.
	maxLoopCount = 3
)

// lowRateClient calls on one name at a time, and on each group in turn.
type lowRateClient struct {
	*client
	s         *schedule
	names     []string
	callCount int
}

// runWithLowRateClient runs steps on five hosts with relays and eight groups, with a client whose seeds are on seedCount hosts.
func runWithLowRateClient(t *testing.T, seedCount int, steps func(s *schedule, caller *lowRateClient)) {
	const groupCount = 8
	t.Parallel()
	config := newTestConfig()
	config.relayCount, config.shardCount = quorum.MemberCount, groupCount
	for seed := range uint64(4) {
		runSeed(t, seed, config, func(s *schedule) {
			s.formCluster(groupCount)
			s.RunFor(time.Second)
			s.seeds = listAddresses(s.machines[:seedCount])
			steps(s, &lowRateClient{client: s.connectClient(), s: s, names: s.listNamePerShard()})
		})
	}
}

func (c *lowRateClient) startPut() *operation {
	c.callCount++
	return c.startOperation(coordinator.KindPut, c.names[c.callCount%len(c.names)])
}

// runPuts returns the highest latency of the calls in duration, which must succeed.
func (c *lowRateClient) runPuts(duration time.Duration) (slowest time.Duration) {
	c.s.t.Helper()
	for range duration / lowRateInterval {
		startTime := c.s.Now()
		c.s.expectResult(nil, c.startPut())
		slowest = max(slowest, c.s.Now()-startTime)
		c.s.RunFor(lowRateInterval)
	}
	return slowest
}

// checkNodeConnections bounds the nodes to which the client has a connection of their own.
func (c *lowRateClient) checkNodeConnections(stage string, maxCount int) {
	c.s.t.Helper()
	isRelay := func(address string) bool { return c.s.byAddress[address] == nil }
	actual := slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(c.ListRemoteAddresses(), isRelay))))
	if len(actual) > maxCount {
		c.s.t.Errorf("%s, the client has connections to %v, expected at most %d nodes", stage, actual, maxCount)
	}
}

func (s *schedule) setRelaysPaused(isPaused bool, relays ...*relayProcess) {
	for _, process := range relays {
		if isPaused {
			process.host.Pause()
		} else {
			process.host.Resume()
		}
	}
}

func TestNewClientLearnsRelaysFromItsSeeds(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		s.requireSuccess(caller.client, newOperations(coordinator.KindPut, caller.names))
		caller.checkNodeConnections("after the first call", len(s.seeds))
	})
}

func TestNewClientAsksOneNodePerHostForItsRelay(t *testing.T) {
	runWithLowRateClient(t, 1, func(s *schedule, caller *lowRateClient) {
		startTime := s.Now()
		s.requireSuccess(caller.client, newOperations(coordinator.KindPut, caller.names))
		if actual, limit := s.Now()-startTime, settleDuration; actual > limit {
			s.t.Errorf("the first call took %v of virtual time, expected at most %v", actual, limit)
		}
		caller.checkNodeConnections("after the first call", quorum.MemberCount)
		s.RunFor(idleCloseDuration)
		caller.checkNodeConnections("without further calls", 0)
	})
}

func TestLowRateClientDialsNoNodeWhileRelaysAreBrieflyLate(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		caller.runPuts(idleCloseDuration)
		for range caller.names {
			s.setRelaysPaused(true, s.relays...)
			put := caller.startPut()
			s.RunFor(30 * time.Millisecond)
			s.setRelaysPaused(false, s.relays...)
			s.expectResult(nil, put)
			caller.checkNodeConnections("after a stall", 0)
			s.RunFor(lowRateInterval)
		}
	})
}

// Every reply takes more than half of the timeout, as on saturated hosts. Only the first calls cannot know that.
func TestLowRateClientStopsDialingWhileAllHostsAreSlow(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		caller.runPuts(idleCloseDuration)
		s.network.Conditions.Latency = 600 * time.Millisecond
		for index := range 100 {
			if name := fmt.Sprint("driver/", index); uint32(register.HashNameString(name))%maxLoopCount == 0 {
				s.waitUntil("the Get to end", caller.startOperation(coordinator.KindGet, name).hasEnded)
			}
		}
		caller.checkNodeConnections("under overload", 0)
	})
}

func TestLowRateClientDialsNoNodeWhileThreeRelaysAnswer(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		caller.runPuts(idleCloseDuration)
		s.setRelaysPaused(true, s.relays[:2]...)
		caller.runPuts(2 * time.Second)
		caller.checkNodeConnections("with two paused relays", 0)
	})
}

func TestLowRateClientBypassesFailedRelaysAndThenClosesItsConnections(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		const maxLatency = 100 * time.Millisecond
		caller.runPuts(idleCloseDuration)
		s.setRelaysPaused(true, s.relays[:2]...)
		s.relays[2].crash()
		if actual := caller.runPuts(4 * time.Second); actual > maxLatency {
			s.t.Errorf("the slowest call took %v of virtual time, expected at most %v", actual, maxLatency)
		}
		s.setRelaysPaused(false, s.relays[:2]...)
		s.relays[2].start()
		caller.runPuts(2 * idleCloseDuration)
		caller.checkNodeConnections("after the outage", 0)
	})
}

func TestLowRateClientReturnsToTheRelaysOfRestartedHosts(t *testing.T) {
	runWithLowRateClient(t, quorum.MemberCount, func(s *schedule, caller *lowRateClient) {
		caller.runPuts(idleCloseDuration)
		restarted := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool {
			return !slices.Contains(s.relays[:2], m.getRelay())
		})
		applyToAll((*machine).crash, restarted...)
		s.relays[0].crash()
		s.relays[1].crash()
		caller.runPuts(4 * time.Second)
		s.relays[0].start()
		s.relays[1].start()
		applyToAll((*machine).start, restarted...)
		s.waitUntilServing(restarted...)
		caller.runPuts(4 * time.Second)
		caller.checkNodeConnections("after the restart", 2*maxLoopCount)
	})
}
