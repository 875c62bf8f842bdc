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
