package delayed

import (
	"testing"
	"time"
)

func TestBacklogLastsWhileSlowLinkDeliversIt(t *testing.T) {
	const startTime = time.Hour
	for readBytes, expected := range map[int]time.Duration{
		0: CatchUpTime, 100: CatchUpTime, 1448: maxSlowLinkWaitTime, chunkBytes: 1024 * time.Millisecond,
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

func TestPausedInputEndsWhenSenderHasCaughtUp(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		firstBytes          int
		laterBytes          int
		interval, roundTrip time.Duration
		expected            time.Duration
	}{
		{"socket did not fill", 7000, 0, time.Millisecond, 0, 0},
		{"silent client", chunkBytes, 0, 50 * time.Millisecond, 0, CatchUpTime},
		{"client that sends continuously", chunkBytes, 1000, time.Millisecond, 0, CatchUpTime},
		{"distant client", chunkBytes, 0, time.Millisecond, 10 * time.Millisecond, 890 * time.Millisecond},
		{"late gateway", chunkBytes, chunkBytes, 100 * time.Millisecond, 0, 6400 * time.Millisecond},
		{"bulk load", chunkBytes, chunkBytes, time.Microsecond, 0, maxDelayedBytes / chunkBytes * time.Microsecond},
	} {
		const startTime = time.Hour
		paused, now := pausedInput{isActive: true}, startTime
		paused.recordRead(testCase.firstBytes, true, now)
		for !paused.hasCaughtUp(testCase.roundTrip) {
			now += testCase.interval
			paused.recordRead(testCase.laterBytes, true, now)
		}
		if actual := now - startTime; actual != testCase.expected {
			t.Errorf("%s: caught up after %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
