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
		queueDelay       time.Duration
		hasQueryInFlight bool
		expectedWait     time.Duration
	}{
		{0, false, 0},
		{0, true, 0},
		{time.Millisecond, false, 0},
		{time.Millisecond, true, 16 * time.Millisecond},
		{time.Minute, false, 0},
		// The wait is finite even if no reply ever arrives.
		{time.Minute, true, 2 * DefaultParameters.MaxWait},
	} {
		actual := newQueuedPolicy(testCase.queueDelay).ComputeFlushTime(testCase.hasQueryInFlight) - lastFlushTime
		if expected := 2*flushCost + testCase.expectedWait; actual.Round(flushCost/10) != expected {
			t.Errorf("interval with queueDelay=%v and hasQueryInFlight=%t = %v, expected %v",
				testCase.queueDelay, testCase.hasQueryInFlight, actual, expected)
		}
	}
}

func TestStoreIntervalDependsOnlyOnTheFlushDuration(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, time.Minute} {
		if actual := newQueuedPolicy(queueDelay).StoreInterval(false); actual.Round(time.Microsecond) != 6*flushCost {
			t.Errorf("StoreInterval(false) with queueDelay=%v = %v, expected %v", queueDelay, actual, 6*flushCost)
		}
		if actual := newQueuedPolicy(queueDelay).StoreInterval(true); actual.Round(time.Microsecond) != 3*flushCost {
			t.Errorf("StoreInterval(true) with queueDelay=%v = %v, expected %v", queueDelay, actual, 3*flushCost)
		}
	}
}

func TestSectionsLengthenTheFlushInterval(t *testing.T) {
	for sectionCount, expected := range map[int]time.Duration{
		0: 200 * time.Microsecond, 500: 1600 * time.Microsecond, 5000: 2 * time.Millisecond,
	} {
		policy := FlushPolicy{Parameters: DefaultParameters}
		for range 200 {
			policy.RecordFlush(Flush{EndTime: 100 * time.Microsecond, ConnectionCount: 5, SectionCount: sectionCount})
		}
		if actual := policy.Interval().Round(time.Microsecond); actual != expected {
			t.Errorf("interval with %d sections = %v, expected %v", sectionCount, actual, expected)
		}
	}
}
