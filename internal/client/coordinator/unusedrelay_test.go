package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

// The number of relays decides whether flushes are relayed.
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
