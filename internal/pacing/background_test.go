package pacing

import (
	"testing"
	"time"
)

func TestYieldsProlongBackgroundWorkByABoundedTime(t *testing.T) {
	const stepDuration, timeSlice = 100 * time.Microsecond, 3 * time.Millisecond
	var budget YieldBudget
	now := time.Hour
	for _, workDuration := range []time.Duration{100 * time.Millisecond, 10 * time.Second} {
		now += time.Minute
		startTime := now
		for range workDuration / stepDuration { // Every yield loses a whole time slice, as on a saturated machine.
			if now += stepDuration; budget.PermitsYield(now) {
				budget.RecordYield(now, now+timeSlice)
				now += timeSlice
			}
		}
		minDelay := maxYieldBurst + workDuration/yieldTimeFraction
		if delay := now - startTime - workDuration; delay < minDelay || delay > minDelay*11/10 {
			t.Errorf("work of %v was delayed by %v, expected %v to %v", workDuration, delay, minDelay, minDelay*11/10)
		}
	}
}
