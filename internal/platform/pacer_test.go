package platform

import (
	"testing"
	"time"
)

func TestPacerIntervalFollowsTheLoadWithinItsLimit(t *testing.T) {
	const now, sampleCount = time.Hour, 1000
	for name, testCase := range map[string]struct {
		recordSample func(*Pacer, time.Duration)
		maxInterval  time.Duration
	}{
		"flush cost":     {func(p *Pacer, cost time.Duration) { p.RecordFlush(now, now+cost) }, maxCostInterval},
		"queueing delay": {(*Pacer).RecordQueueingDelay, maxQueueingDelay},
	} {
		var pacer Pacer
		pacer.RecordFlush(now, now)
		for _, sample := range []time.Duration{0, time.Minute, time.Microsecond} {
			for range sampleCount {
				testCase.recordSample(&pacer, sample)
			}
			interval, isLoadExpected := pacer.NextFlushTime()-now, sample == time.Minute
			if pacer.IsLoaded() != isLoadExpected || interval != pacer.Interval() || interval > testCase.maxInterval {
				t.Errorf("%s of %v: IsLoaded = %t with the next flush in %v, expected %t and at most %v",
					name, sample, pacer.IsLoaded(), interval, isLoadExpected, testCase.maxInterval)
			}
		}
	}
}
