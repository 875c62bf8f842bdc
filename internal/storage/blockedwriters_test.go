package storage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedWritersDoNotWaitForThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, writeCount, roundTrip = 4, 200, 200 * time.Microsecond
		disk := sharedDisk{serviceTime: time.Millisecond}
		h := disk.startStore(t, 1)
		startTime := time.Now()
		for range writeCount {
			h.sendRequests(h.store.Commit, roundTrip/writerCount, roundTrip)
		}
		expected := (roundTrip + disk.serviceTime) * 11 / 10
		if actual := time.Since(startTime) / writeCount; actual > expected {
			t.Errorf("mean latency of %d blocking writers = %v, expected at most %v", writerCount, actual, expected)
		}
	})
}
