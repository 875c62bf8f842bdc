package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestOnlyConcurrentCallsWaitForTheNextCycle(t *testing.T) {
	runScript(t, Config{MinRelayedGroupCount: 1, MinAlignedMemberCount: 1}, func(t *testing.T, n *scriptedNetwork) {
		runSequentialCalls := func() {
			for range groupCountSmoothingFactor {
				call := n.submitCall(KindGet, 1, nil)
				n.answerAll(wire.KindQuery)
				call.checkOutcome(t)
			}
		}
		runSequentialCalls()
		first := n.coordinator.loops[0]
		first.post(func() { first.openQueues[0].links[0].relayRoute.relay = first.getRelay("127.0.0.1:99") })
		runSequentialCalls()

		_, elapsed := platform.GetCycle(testkit.VirtualClockRuntime{}, platform.CyclePeriod)
		time.Sleep(2*platform.CyclePeriod - elapsed - time.Millisecond)
		n.submitCall(KindGet, 1, nil)
		concurrent := n.submitCall(KindGet, 1, nil)
		n.answerAll(wire.KindQuery)
		time.Sleep(time.Millisecond - 1)
		n.answerAll(wire.KindQuery)
		concurrent.checkDoneCount(t, 0)
		time.Sleep(time.Nanosecond)
		frames := n.takeFrames(wire.KindQuery, quorum.AllMembers)
		if len(frames) == 0 || frames[len(frames)-1].Flags&wire.FlagAligned == 0 {
			t.Fatalf("queries at the start of the cycle = %+v, expected some with FlagAligned", frames)
		}
		n.answerFrames(frames, nil)
		concurrent.checkOutcome(t)

		time.Sleep(concurrencyLifetime + time.Millisecond)
		runSequentialCalls()
	})
}

// The number of relays decides whether flushes are relayed and aligned.
func TestRelayWithoutARouteIsForgotten(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		n.submitCall(KindGet, 1, nil)
		first := n.coordinator.loops[0]
		first.post(func() {
			first.getRelay("127.0.0.1:98")
			first.openQueues[0].links[0].relayRoute.relay = first.getRelay("127.0.0.1:99")
		})
		time.Sleep(2 * diagnosisInterval)
		first.post(func() {
			if len(first.relays) != 1 || first.relays[0].address != "127.0.0.1:99" {
				t.Errorf("the loop has %d relays, expected only 127.0.0.1:99", len(first.relays))
			}
		})
		synctest.Wait()
	})
}
