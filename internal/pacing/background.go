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
