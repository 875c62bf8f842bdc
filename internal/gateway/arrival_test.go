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
