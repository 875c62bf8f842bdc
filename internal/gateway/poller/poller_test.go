package poller

import "testing"

func TestEmptyTimePrecedesEventsThatAPollHasLeftUnreported(t *testing.T) {
	for _, testCase := range []struct {
		name       string
		eventCount int // eventCount is the result of the second of three polls, which start at the times 1, 2 and 3.
		expected   uint64
	}{
		{"empty poll", 0, 2},
		{"complete poll", maxEventCount - 1, 2},
		{"full poll", maxEventCount, 1},
		{"failed poll", -1, 1},
	} {
		var clock pollClock
		clock.recordPoll(1, 0)
		clock.recordPoll(2, testCase.eventCount)
		clock.recordPoll(3, 1)
		if clock.emptyTime != testCase.expected {
			t.Errorf("emptyTime after one %s = %d, expected %d", testCase.name, clock.emptyTime, testCase.expected)
		}
	}
}
