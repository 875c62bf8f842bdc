package coordinator

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRelayWithoutARouteIsForgotten(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		n.submitCall(KindGet, 1, nil)
		first := n.coordinator.loops[0]
		first.inbox.postEvent(func() {
			first.relays.getRelay("127.0.0.1:98")
			first.groups.all[0].members.byIndex[0].route.relay = first.relays.getRelay("127.0.0.1:99")
		})
		time.Sleep(2 * diagnosisInterval)
		first.inbox.postEvent(func() {
			if relays := first.relays.connections; len(relays) != 1 || relays[0].address != "127.0.0.1:99" {
				t.Errorf("the loop has %d relays, expected only 127.0.0.1:99", len(relays))
			}
		})
		synctest.Wait()
	})
}
