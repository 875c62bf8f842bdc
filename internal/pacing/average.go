package pacing

import "time"

// windowSampleCount is the number of recent samples that dominate a MovingAverage, and the number of consecutive ones
// that a queue must delay in order to count as standing.
const windowSampleCount = 8

// MovingAverage is an exponentially weighted mean of durations. A conversion sets its initial value.
type MovingAverage time.Duration

// AddSample moves the mean toward sample.
func (a *MovingAverage) AddSample(sample time.Duration) {
	*a += (MovingAverage(sample) - *a) / windowSampleCount
}

// Mean returns the current value.
func (a MovingAverage) Mean() time.Duration { return time.Duration(a) }
