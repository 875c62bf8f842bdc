package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const flushCost = 100 * time.Microsecond

// runTrace flushes for duration with the round trips of getRoundTrip, and returns the median interval.
func runTrace(policy *FlushPolicy, duration time.Duration, getRoundTrip func() time.Duration) time.Duration {
	var intervals []time.Duration
	for endTime := policy.NextFlushTime() + duration; policy.NextFlushTime() < endTime; {
		now := policy.NextFlushTime()
		policy.RecordRoundTrip(now, getRoundTrip())
		policy.RecordFlush(Flush{StartTime: now, EndTime: now + flushCost, ConnectionCount: 10, OperationCount: 20})
		intervals = append(intervals, policy.Interval())
	}
	slices.Sort(intervals)
	return intervals[len(intervals)/2]
}

func TestLatencyAndJitterDoNotLengthenTheInterval(t *testing.T) {
	random, policy := rand.New(rand.NewPCG(1, 2)), FlushPolicy{Parameters: DefaultParameters}
	actual := runTrace(&policy, time.Second, func() time.Duration {
		return 30*time.Millisecond + time.Duration(random.IntN(2)*random.IntN(20))*time.Millisecond
	})
	if expected := 2 * flushCost; actual.Round(time.Microsecond) != expected {
		t.Errorf("median interval = %v, expected %v", actual, expected)
	}
}

func TestOneFastReplyOnALongRouteDoesNotLengthenTheInterval(t *testing.T) {
	policy := FlushPolicy{Parameters: DefaultParameters}
	policy.RecordRoundTrip(time.Nanosecond, 31*time.Millisecond)
	actual := runTrace(&policy, time.Second, func() time.Duration { return 34 * time.Millisecond })
	if expected := 2 * flushCost; actual.Round(time.Microsecond) != expected {
		t.Errorf("median interval = %v, expected %v", actual, expected)
	}
}

func TestSlowerNetworkCountsAsAQueueOnlyUntilTheBaselineExpires(t *testing.T) {
	policy := FlushPolicy{Parameters: DefaultParameters}
	expected := runTrace(&policy, time.Second, func() time.Duration { return time.Millisecond })
	getSlowRoundTrip := func() time.Duration { return 50 * time.Millisecond }
	runTrace(&policy, time.Second, getSlowRoundTrip)
	if actual := policy.Interval(); actual != expected+policy.MaxWait {
		t.Errorf("interval after the change = %v, expected %v", actual, expected+policy.MaxWait)
	}
	runTrace(&policy, 3*baselineLifetime, getSlowRoundTrip)
	if actual := policy.Interval(); actual != expected {
		t.Errorf("interval after the expiry = %v, expected %v", actual, expected)
	}
}

// The model is one link that takes writeTime per write. Without a wait, its queue would grow without bound.
func TestSendersKeepASharedQueueBounded(t *testing.T) {
	const writeTime, connectionCount, operationsPerSecond = 10 * time.Microsecond, 10, 2e6
	for _, senderCount := range []int{10, 30, 100} {
		senders := slices.Repeat([]FlushPolicy{{Parameters: DefaultParameters}}, senderCount)
		var now, idleTime, totalDelay, flushCount time.Duration
		for now < 5*time.Second {
			next := &senders[0]
			for index := range senders {
				if senders[index].NextFlushTime() < next.NextFlushTime() {
					next = &senders[index]
				}
			}
			now = next.NextFlushTime()
			if now > 0 {
				idleTime = max(idleTime, now) + connectionCount*writeTime
			}
			next.RecordRoundTrip(now, idleTime-now)
			next.RecordFlush(Flush{
				StartTime: now, EndTime: now + flushCost, ConnectionCount: connectionCount,
				OperationCount: int(next.Interval().Seconds()*operationsPerSecond) / senderCount,
			})
			if now > time.Second {
				totalDelay += idleTime - now
				flushCount++
			}
		}
		if actual, limit := totalDelay/flushCount, maxStandingDelay; actual > limit {
			t.Errorf("mean delay with %d senders = %v, expected at most %v", senderCount, actual, limit)
		}
	}
}

// Four processors take 1.25 cores for a load that two serve with 1.05.
func TestWorkerCountReturnsToTwoAfterABurst(t *testing.T) {
	var policy ConcurrencyPolicy
	actual := 4
	for range windowSampleCount {
		actual = policy.ChooseCount(actual, 8, 1.25/4)
	}
	if actual != 2 {
		t.Errorf("worker count = %d, expected 2", actual)
	}
}

func TestWorkerCountDoublesAtOnceAndHalvesSlowly(t *testing.T) {
	var policy ConcurrencyPolicy
	actual := []int{1}
	for _, demand := range append([]float64{1, 2, 4, 6}, slices.Repeat([]float64{0.6}, 10)...) {
		count := actual[len(actual)-1]
		actual = append(actual, policy.ChooseCount(count, 6, demand/float64(count)))
	}
	if expected := []int{1, 2, 4, 6, 6, 6, 6, 6, 6, 6, 6, 6, 3, 2, 2}; !slices.Equal(actual, expected) {
		t.Errorf("worker counts = %v, expected %v", actual, expected)
	}
}
