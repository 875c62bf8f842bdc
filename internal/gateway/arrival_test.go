package gateway

import (
	"testing"
	"time"
)

func TestF77ClockOfDelayedInputIsBetweenConcurrentWrites(t *testing.T) {
	const timeout = time.Hour
	now := readWallClock()
	for _, testCase := range []struct {
		age, expectedAge time.Duration
		isFromBacklog    bool
	}{
		{timeout / 2, 0, false},
		{timeout / 2, timeout / 2, true},
		{timeout * 3 / 2, timeout / 2, false},
		{timeout * 3, timeout, true},
	} {
		arrival := arrivalInterval{
			earliestTime: now - toMicroseconds(testCase.age), latestTime: now, isFromBacklog: testCase.isFromBacklog,
		}
		actual := time.Duration(now-arrival.computeClock(timeout)) * time.Microsecond
		if actual.Round(time.Minute) != testCase.expectedAge {
			t.Errorf("%+v: age of the clock = %v, expected %v", testCase, actual, testCase.expectedAge)
		}
	}
}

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
