package pacing

import "time"

const (
	// backgroundGain leaves background work at most a fifth of a resource that has a queue.
	backgroundGain = 4
	// maxBackgroundPause lets a transfer finish under any overload: each of its tasks still copies about 5 MB/s.
	maxBackgroundPause = 40 * time.Millisecond
)

// ComputeBackgroundPause returns the wait after a step of background work that may have added delay to the requests of
// clients.
func ComputeBackgroundPause(delay time.Duration) time.Duration {
	return min(backgroundGain*max(delay, 0), maxBackgroundPause)
}

// backgroundStepCount is the number of steps without a delay in which a BackgroundWindow grows to its full size.
const backgroundStepCount = 64

// BackgroundWindow sizes the steps of background work by additive increase and multiplicative decrease. The zero value
// is the smallest window.
type BackgroundWindow struct {
	// level is below backgroundStepCount.
	level int
}

// RecordDelay records the delay of clients' requests after one step.
func (w *BackgroundWindow) RecordDelay(delay time.Duration) {
	if delay > 0 {
		w.level /= 2
	} else {
		w.level = min(w.level+1, backgroundStepCount-1)
	}
}

// ScaleLimit returns the part of limit that the next step may use, rounded down.
func (w *BackgroundWindow) ScaleLimit(limit int) int {
	return limit * (w.level + 1) / backgroundStepCount
}

// Background work waits for other threads for at most maxYieldBurst plus 1/yieldTimeFraction of its duration, so that a
// saturated machine prolongs a recovery only by that much.
const (
	maxYieldBurst     = 200 * time.Millisecond
	yieldTimeFraction = 20
)

// YieldBudget is a token bucket for the time in which background work leaves its CPU to other threads. The zero value
// is full.
type YieldBudget struct {
	// refillTime is the time at which the bucket is full again.
	refillTime time.Duration
}

// PermitsYield reports whether the bucket has any time left at now.
func (b *YieldBudget) PermitsYield(now time.Duration) bool {
	return b.refillTime-now < maxYieldBurst*yieldTimeFraction
}

// RecordYield takes the time from startTime to endTime from the bucket. A longer one than maxYieldBurst was a pause of
// the process.
func (b *YieldBudget) RecordYield(startTime, endTime time.Duration) {
	b.refillTime = max(b.refillTime, startTime) + min(endTime-startTime, maxYieldBurst)*yieldTimeFraction
}
