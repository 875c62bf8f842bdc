package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// runWithLargeCalls gives script enough names for a narrow query, once the relays and their round trips are known.
func runWithLargeCalls(t *testing.T, script func(n *hostNetwork, names []string)) {
	runHostScript(t, func(_ *testing.T, n *hostNetwork) {
		n.runCalls(KindGet, n.names[:], 2*time.Second)
		script(n, slices.Repeat(n.names[:], defaultMinNarrowOperationCount/hostNodeCount+1))
	})
}

// countQueryFrames returns the host queries since the last runCalls, and those that ask for values, by host.
func (n *hostNetwork) countQueryFrames() (frameCounts, valueFrameCounts [quorum.MemberCount]int) {
	for index := range n.hosts {
		n.changeHost(index, func(host *scriptedHost) {
			for _, frame := range host.hostFrames {
				if frame.Kind != wire.KindHostQuery {
					continue
				}
				frameCounts[index]++
				if n.listSections(frame)[0].Flags&wire.FlagValues != 0 {
					valueFrameCounts[index]++
				}
			}
		})
	}
	return frameCounts, valueFrameCounts
}

func (n *hostNetwork) checkQueryFrames(expected, expectedWithValues [quorum.MemberCount]int) {
	n.t.Helper()
	if actual, actualWithValues := n.countQueryFrames(); actual != expected || actualWithValues != expectedWithValues {
		n.t.Errorf("the hosts got %v queries and %v with values, expected %v and %v",
			actual, actualWithValues, expected, expectedWithValues)
	}
}

func TestLargeQueriesGoToThreeHostsInTurn(t *testing.T) {
	runWithLargeCalls(t, func(n *hostNetwork, names []string) {
		n.runCalls(KindGet, names, 10*hostCallInterval)
		n.checkQueryFrames([...]int{6, 6, 6, 6, 6}, [...]int{2, 2, 2, 2, 2})
	})
}

func TestSmallQueriesGoToAllHosts(t *testing.T) {
	runWithLargeCalls(t, func(n *hostNetwork, _ []string) {
		n.runCalls(KindGet, n.names[:], 10*hostCallInterval)
		if actual, _ := n.countQueryFrames(); actual != [...]int{10, 10, 10, 10, 10} {
			n.t.Errorf("the hosts got %v queries, expected 10 each", actual)
		}
	})
}

func TestLargeQueriesAvoidPausedHostsAfterOneHedge(t *testing.T) {
	runWithLargeCalls(t, func(n *hostNetwork, names []string) {
		for _, index := range []int{1, 3} {
			n.changeHost(index, func(host *scriptedHost) { host.setAllStates(portPaused) })
		}
		// Any two successive queries include all five hosts.
		for range 2 {
			call := n.startCall(KindGet, names)
			time.Sleep(2 * minHedgeDelay)
			call.checkOutcome(t)
		}
		for range 10 {
			call := n.startCall(KindGet, names)
			time.Sleep(minHedgeDelay / 2)
			call.checkOutcome(t)
		}
	})
}

func TestSlowerHostGetsOnlyOccasionalLargeQueries(t *testing.T) {
	runWithLargeCalls(t, func(n *hostNetwork, names []string) {
		n.changeHost(2, func(host *scriptedHost) { host.extraDelay = minHedgeDelay / 2 })
		n.runCalls(KindGet, names, 3*time.Second)
		n.runCalls(KindGet, names, 2*wideQueryPeriod*hostCallInterval)
		if actual, _ := n.countQueryFrames(); actual[2] != 2 {
			t.Errorf("the hosts got %v queries, expected 2 for host 2", actual)
		}
	})
}

func TestLargeQueriesAvoidAHostThatMissesItsStores(t *testing.T) {
	runWithLargeCalls(t, func(n *hostNetwork, names []string) {
		n.changeHost(2, func(host *scriptedHost) { host.holdsHostFrames = true })
		put := n.startCall(KindPut, n.names[:])
		time.Sleep(hostRoundTrip / 2)
		var query sentFrame
		n.changeHost(2, func(host *scriptedHost) { query = host.hostFrames[len(host.hostFrames)-1] })
		n.combineReplies(query, func(section sentFrame) { n.answerFrames([]sentFrame{section}, nil) })
		time.Sleep(hostCallInterval)
		put.checkOutcome(t)

		n.runCalls(KindGet, names, 2*hostCallInterval)
		if actual, _ := n.countQueryFrames(); actual[2] != 0 {
			t.Errorf("the hosts got %v queries, expected none for host 2", actual)
		}
	})
}
