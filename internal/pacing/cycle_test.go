package pacing

import (
	"testing"
	"time"
)

func TestStepIntervalFollowsLoadAndNodeCount(t *testing.T) {
	const microsecond = time.Microsecond
	for name, testCase := range map[string]struct {
		nodeCount                           int
		isConcurrent                        bool
		duration, minInterval, lowest, most time.Duration
	}{
		"one node":        {nodeCount: 1, isConcurrent: true, duration: 500 * microsecond},
		"one caller":      {nodeCount: 40, duration: 40 * microsecond, lowest: 70 * microsecond, most: 80 * microsecond},
		"idle processors": {40, true, 40 * microsecond, 0, 39 * minWakeupSpacing, 39 * minWakeupSpacing},
		"busy processors": {40, true, 2000 * microsecond, 0, 3500 * microsecond, 4000 * microsecond},
		"stalled nodes":   {40, true, time.Second, 0, maxStepInterval, maxStepInterval},
		"fixed interval":  {40, true, 40 * microsecond, time.Second, time.Second, time.Second},
	} {
		policy, now := StepPolicy{MinInterval: testCase.minInterval}, time.Hour
		for range 200 {
			now += 2 * time.Second
			policy.RecordStart(now, testCase.nodeCount, testCase.isConcurrent)
			policy.RecordEnd(now + testCase.duration)
		}
		if actual := policy.NextStartTime() - now; actual < testCase.lowest || actual > testCase.most {
			t.Errorf("%s: interval = %v, expected %v to %v", name, actual, testCase.lowest, testCase.most)
		}
	}
}
