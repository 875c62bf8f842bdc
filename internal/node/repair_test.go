package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

func TestSamplingIsDeferredOnlyAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state repairState
		var storeCount uint64
		runtime := platform.System{}
		runIntervals := func(intervalCount int, storesPerInterval uint64) {
			for range intervalCount {
				time.Sleep(heartbeatInterval)
				storeCount += storesPerInterval
				state.recordStoreCount(runtime, storeCount)
			}
		}
		expectDeferral := func(event string) {
			for _, expected := range []bool{true, true, false} {
				if actual := state.isDeferred(runtime.Now()); actual != expected {
					t.Errorf("isDeferred after %s and %d stores = %t, expected %t", event, storeCount, actual, expected)
				}
				runIntervals(4, 1)
			}
		}
		runIntervals(2, 0)
		expectDeferral("two intervals without stores")
		time.Sleep(3 * heartbeatInterval)
		expectDeferral("a pause")
	})
}
