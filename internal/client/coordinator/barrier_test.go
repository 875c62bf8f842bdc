package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

// A query overtakes a store that waits for its sync, so the last reply of a relay can follow an unanswered request.
func TestF215RequestBypassesRelayThatStopsAfterALaterReply(t *testing.T) {
	runWithKnownRelays(t, func(n *hostNetwork, kind Kind) {
		names := n.names[:1]
		setRelayState := func(state portState) {
			n.changeHost(2, func(host *scriptedHost) {
				host.states[firstRelayPort], n.pausedFrames = state, nil // The earlier requests stay unanswered.
			})
		}
		submitCall := func(kind Kind) *scriptedCall {
			call := new(scriptedCall)
			call.Operations, call.Done = []Operation{{Kind: kind, Name: names[0]}}, func() { call.doneCount.Add(1) }
			n.coordinator.Submit(&call.Call)
			time.Sleep(3 * hostRoundTrip)
			synctest.Wait()
			return call
		}
		n.changeHost(0, pauseHost)
		n.changeHost(1, pauseHost)
		n.runCalls(kind, names, time.Second)
		setRelayState(portPaused)
		overtaken := submitCall(kind)
		setRelayState(portServing)
		submitCall(KindGet).checkOutcome(n.t)
		setRelayState(portPaused)
		time.Sleep(DefaultTimeout)
		overtaken.checkOutcome(n.t)
	})
}
