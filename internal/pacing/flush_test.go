package pacing

import (
	"testing"
	"time"
)

const lastFlushTime = time.Second

// newQueuedPolicy returns a policy with a gain of 8 whose round trips exceed the baseline and Tolerance by queueDelay.
func newQueuedPolicy(queueDelay time.Duration) *FlushPolicy {
	policy := &FlushPolicy{Parameters: DefaultParameters}
	policy.RecordRoundTrip(0, time.Millisecond)
	for now := time.Millisecond; now <= lastFlushTime; now += time.Millisecond {
		policy.RecordRoundTrip(now, time.Millisecond+policy.Tolerance+queueDelay)
		policy.RecordFlush(Flush{StartTime: now, EndTime: now + flushCost, ConnectionCount: 1, OperationCount: 1})
	}
	return policy
}

func TestRepliesEndTheWaitForAQueue(t *testing.T) {
	for _, testCase := range []struct {
		queueDelay   time.Duration
		progress     Progress
		expectedWait time.Duration
	}{
		{0, AllAnswered, 0},
		{0, SomeAnswered, 0},
		{0, NoneAnswered, 0},
		{time.Millisecond, AllAnswered, 0},
		{time.Millisecond, SomeAnswered, 16 * time.Millisecond},
		{time.Millisecond, NoneAnswered, 16 * time.Millisecond},
		{time.Minute, AllAnswered, 0},
		{time.Minute, SomeAnswered, 2 * DefaultParameters.MaxWait},
		// The wait is finite even if no reply ever arrives.
		{time.Minute, NoneAnswered, 16 * (maxStandingDelay - DefaultParameters.Tolerance)},
	} {
		actual := newQueuedPolicy(testCase.queueDelay).ComputeFlushTime(testCase.progress) - lastFlushTime
		if expected := 2*flushCost + testCase.expectedWait; actual.Round(flushCost/10) != expected {
			t.Errorf("interval with queueDelay=%v and progress=%d = %v, expected %v",
				testCase.queueDelay, testCase.progress, actual, expected)
		}
	}
}

func TestStoreIntervalDependsOnlyOnTheFlushDuration(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, time.Minute} {
		if actual := newQueuedPolicy(queueDelay).StoreInterval(); actual.Round(time.Microsecond) != 6*flushCost {
			t.Errorf("StoreInterval() with queueDelay=%v = %v, expected %v", queueDelay, actual, 6*flushCost)
		}
	}
}
