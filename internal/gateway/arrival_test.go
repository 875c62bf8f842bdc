package gateway

import (
	"testing"
	"time"
)

func TestF77BacklogLastsWhileSlowLinkDeliversIt(t *testing.T) {
	const startTime = time.Hour
	for readBytes, expected := range map[int]time.Duration{
		0: catchUpTime, 100: catchUpTime, 1448: maxSlowLinkWaitTime, chunkBytes: 1024 * time.Millisecond,
	} {
		meter, now := newBacklogMeter(), startTime
		meter.recordRead(chunkBytes, true, now)
		for !meter.hasCaughtUp(0) {
			now += time.Millisecond
			meter.recordRead(readBytes, true, now)
		}
		if actual := now - startTime; actual != expected {
			t.Errorf("%d bytes per millisecond: caught up after %v, expected %v", readBytes, actual, expected)
		}
	}
}
