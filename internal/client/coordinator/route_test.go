package coordinator

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// hostProbeDuration suffices to probe the members of a host one at a time.
const hostProbeDuration = probeInterval + 2*hostNodeCount*relayProbeInterval

// runWithKnownRelays runs script for reads and for writes, when only the first group has direct connections.
func runWithKnownRelays(t *testing.T, script func(n *hostNetwork, kind Kind)) {
	for name, kind := range map[string]Kind{"Get": KindGet, "Put": KindPut} {
		t.Run(name, func(t *testing.T) {
			runHostScript(t, func(_ *testing.T, n *hostNetwork) {
				n.runCalls(kind, n.names[:1], 5*hostCallInterval)
				script(n, kind)
			})
		})
	}
}

// runAfterFault runs script when fault has changed the first host, which had served all groups through its relay.
func runAfterFault(t *testing.T, fault func(host *scriptedHost), script func(n *hostNetwork, kind Kind)) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], time.Second)
		n.changeHost(0, fault)
		script(n, kind)
	})
}

func pauseHost(host *scriptedHost) { host.setAllStates(portPaused) }
func killHost(host *scriptedHost)  { host.setAllStates(portRefusing) }

func TestFurtherGroupOnAKnownHostNeedsNoDirectConnection(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.runCalls(kind, n.names[:], 2*probeInterval)
		n.checkDirectTraffic(0, 0)
		n.checkRoutes(kind)
	})
}

func TestDirectorySyncUsesTheRelay(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		n.restartFirstHost(firstRelayPort)
		n.runCalls(kind, n.names[1:], time.Second)
		n.checkDirectTraffic(0, 0)
		n.runCalls(kind, n.names[:1], time.Second)
		for shard := range hostNodeCount {
			expected := n.directory.Load().GetGroup(n.getOwner(shard))
			if actual := n.coordinator.Cluster().Directory().GetGroup(expected.ID).View; actual != expected.View {
				n.t.Errorf("view of shard %d = %v, expected %v", shard, actual, expected.View)
			}
		}
	})
}

func TestPausedHostIsProbedOneMemberAtATime(t *testing.T) {
	runAfterFault(t, pauseHost, func(n *hostNetwork, kind Kind) {
		const duration = 10 * time.Second
		n.runCalls(kind, n.names[:], duration)
		// The probed member is also asked for its relay port, at most once per probeInterval.
		n.checkDirectTraffic(1, int(duration/relayProbeInterval+duration/probeInterval))
		n.changeHost(0, func(host *scriptedHost) { host.setAllStates(portServing) })
		n.runCalls(kind, n.names[:], 2*hostCallInterval)
		n.checkDirectTraffic(0, 0)
		n.checkRoutes(kind)
	})
}

func TestKilledHostIsProbedOneMemberAtATime(t *testing.T) {
	for name, relayPort := range map[string]int{"same port": firstRelayPort, "other port": otherRelayPort, "none": 0} {
		t.Run(name, func(t *testing.T) {
			runAfterFault(t, killHost, func(n *hostNetwork, kind Kind) {
				const probeCount = 20
				n.runCalls(kind, n.names[:], probeCount*relayProbeInterval)
				n.checkDirectTraffic(probeCount+1, 2*(probeCount+1)) // A request for the relay port can follow a probe.
				n.restartFirstHost(relayPort)
				n.runCalls(kind, n.names[:], probeInterval+2*relayProbeInterval)
				n.checkRoutes(kind)
			})
		})
	}
}

func TestFailedMemberDoesNotTakeEveryProbeOfItsHost(t *testing.T) {
	for name, state := range map[string]portState{"killed": portRefusing, "paused": portPaused} {
		fault := func(host *scriptedHost) {
			host.states[firstRelayPort], host.states[1], host.states[2] = portRefusing, state, state
		}
		t.Run(name, func(t *testing.T) {
			runAfterFault(t, fault, func(n *hostNetwork, kind Kind) {
				n.runCalls(kind, n.names[:], hostProbeDuration)
				n.checkRoutes(kind)
			})
		})
	}
}

func TestWrongGuessOfARelayIsCorrected(t *testing.T) {
	for name, relayPort := range map[string]int{"second supervisor": otherRelayPort, "no relay": 0} {
		t.Run(name, func(t *testing.T) {
			runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
				n.changeHost(0, func(host *scriptedHost) {
					host.setRelayPort(hostNodeCount/2, relayPort)
					host.states[hostNodeCount/2] = portPaused
				})
				n.runCalls(kind, n.names[:hostNodeCount/2], time.Second)
				n.runCalls(kind, n.names[:], hostProbeDuration)
				n.checkRoutes(kind)
			})
		})
	}
}

func TestFirewalledRelayIsUsedOnceItAnswers(t *testing.T) {
	runHostScript(t, func(_ *testing.T, n *hostNetwork) {
		for _, state := range []portState{portPaused, portServing} {
			n.changeHost(0, func(host *scriptedHost) { host.states[firstRelayPort] = state })
			n.runCalls(KindPut, n.names[:1], time.Second)
			n.checkRoutes(KindPut)
			n.runCalls(KindPut, n.names[:], time.Second)
			n.checkRoutes(KindPut)
		}
	})
}

func TestQuorumDoesNotWaitForProbes(t *testing.T) {
	for name, state := range map[string]portState{"killed relays": portRefusing, "paused relays": portPaused} {
		t.Run(name, func(t *testing.T) {
			runAfterFault(t, pauseHost, func(n *hostNetwork, kind Kind) {
				n.changeHost(1, killHost)
				for memberIndex := 2; memberIndex < quorum.MemberCount; memberIndex++ {
					n.changeHost(memberIndex, func(host *scriptedHost) { host.states[firstRelayPort] = state })
				}
				n.runCalls(kind, n.names[:], time.Second)
			})
		})
	}
}

func TestF173DirectorySyncDoesNotWaitForAPausedRelay(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		names := n.names[1:2] // Its group has no direct connection.
		n.runCalls(kind, names, time.Second)
		n.restartFirstHost(firstRelayPort)
		n.coordinator.Submit(&Call{Operations: []Operation{{Kind: KindGet, Name: names[0]}}, Done: func() {}})
		time.Sleep(3 * hostRoundTrip / 2) // The replies have started the syncs.
		for index := range n.hosts {
			n.changeHost(index, func(host *scriptedHost) { host.states[firstRelayPort] = portPaused })
		}
		n.runCalls(kind, names, 500*time.Millisecond)
		current := n.directory.Load()
		expected := current.GetGroup(n.getOwner(current.GetShard(register.HashNameString(names[0]))))
		if actual := n.coordinator.Cluster().Directory().GetGroup(expected.ID).View; actual != expected.View {
			n.t.Errorf("view = %v, expected %v", actual, expected.View)
		}
	})
}
