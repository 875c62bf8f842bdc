package pacing

import (
	"slices"
	"time"
)

// baselineLifetime is the least time for which the lowest delay is remembered. A disk or a network that becomes slower
// counts as a queue for at most twice as long.
const baselineLifetime = 10 * time.Second

// The estimate rises at once, and falls by 1/decaySampleCount per sample. That is slower than a window notices a
// queue, so its users do not all stop waiting as soon as it has emptied once.
const decaySampleCount = 4 * windowSampleCount

// maxStandingDelay keeps the requests of one outage from causing waits long after it has ended.
const maxStandingDelay = 10 * time.Millisecond

// queueEstimator separates the standing queue of a resource from the other parts of its delay. The lowest delay of a
// long period, the baseline, is what the resource takes without a queue. Jitter and stolen time leave some samples of
// each short window near the baseline, and a standing queue leaves none. The zero value has no queue.
type queueEstimator struct {
	window      [windowSampleCount]time.Duration
	sampleCount uint64
	// minimums holds the lowest delays of the current period, which ends at periodEndTime, and of the previous one.
	minimums      [2]time.Duration
	periodEndTime time.Duration
	// standingDelay is the time that every request of a recent window has spent in the queue.
	standingDelay time.Duration
}

// recordDelay adds the delay of a request that ended at now.
func (e *queueEstimator) recordDelay(now, delay time.Duration) {
	if e.sampleCount == 0 {
		e.minimums[0] = delay
	}
	if now >= e.periodEndTime {
		e.minimums, e.periodEndTime = [...]time.Duration{delay, e.minimums[0]}, now+baselineLifetime
	}
	e.minimums[0] = min(e.minimums[0], delay)
	e.window[e.sampleCount%windowSampleCount] = delay
	e.sampleCount++
	current := min(slices.Min(e.window[:])-e.getBaseline(), maxStandingDelay)
	e.standingDelay = max(current, e.standingDelay-e.standingDelay/decaySampleCount)
}

func (e *queueEstimator) getBaseline() time.Duration { return slices.Min(e.minimums[:]) }
