package pacing

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/experiment"
)

const (
	// windowSampleCount is the number of consecutive samples that a queue must delay in order to count as standing.
	windowSampleCount = 8
	// baselineLifetime is the least time for which the lowest delay is remembered. A disk or a network that becomes
	// slower counts as a queue for at most twice as long.
	baselineLifetime = 10 * time.Second
)

// QueueEstimator separates the standing queue of a resource from the other parts of its delay. The lowest delay of a
// long period, the baseline, is what the resource takes without a queue. Jitter and stolen time leave some samples of
// each short window near the baseline, and a standing queue leaves none. The zero value has no queue.
type QueueEstimator struct {
	window      [windowSampleCount]time.Duration
	sampleCount int
	// minimums holds the lowest delays of the current period, which ends at periodEndTime, and of the previous one.
	minimums      [2]time.Duration
	periodEndTime time.Duration
}

// RecordDelay adds the delay of a request that ended at now.
func (e *QueueEstimator) RecordDelay(now, delay time.Duration) {
	if e.sampleCount == 0 {
		e.minimums[0] = delay
	}
	if now >= e.periodEndTime {
		e.minimums, e.periodEndTime = [...]time.Duration{delay, e.minimums[0]}, now+baselineLifetime
	}
	e.minimums[0] = min(e.minimums[0], delay)
	e.window[e.sampleCount%windowSampleCount] = delay
	e.sampleCount++
}

// GetStandingDelay returns the time that every request of the last window has spent in the queue.
func (e *QueueEstimator) GetStandingDelay() time.Duration {
	return max(0, slices.Min(e.window[:])-slices.Min(e.minimums[:])-experiment.GetDuration("qt", 0))
}
