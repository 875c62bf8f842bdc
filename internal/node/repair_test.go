package node

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

type manualClock struct {
	platform.System
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func TestRepairIsDeferredOnlyAfterAnOutageUnderLoad(t *testing.T) {
	var deferral repairDeferral
	var tableDigest uint64
	runtime := &manualClock{}
	runHeartbeats := func(heartbeatCount int, changesPerInterval uint64) {
		for range heartbeatCount {
			runtime.now += heartbeatInterval
			tableDigest += changesPerInterval
			deferral.recordHeartbeat(runtime, tableDigest, false)
		}
	}
	expectActive := func(event string, hasStores, expected bool) {
		t.Helper()
		if actual := deferral.isActive(runtime.Now(), hasStores); actual != expected {
			t.Errorf("isActive(hasStores=%t) %s = %t, expected %t", hasStores, event, actual, expected)
		}
	}
	for _, outage := range []string{"the start", "a gap"} {
		runHeartbeats(5, 1)
		expectActive("4 s after "+outage, true, true)
		expectActive("4 s after "+outage+", while the peer's table changes", false, true)
		runHeartbeats(2, 1)
		expectActive("6 s after "+outage, true, false)
		runtime.now += 3 * heartbeatInterval
		expectActive("during a gap", true, true)
	}
	runHeartbeats(1, 0)
	expectActive("after a gap, while the peer's table is constant", true, true)
	expectActive("after a gap, while the peer's table is constant", false, false)
}
