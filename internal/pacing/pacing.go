// Package pacing decides how long work waits in order to be batched, and how many workers share it. It performs no
// I/O, takes no lock and reads no clock. Its decisions affect latency and CPU time, never a result.
//
// A wait has one purpose: to take load from a resource that has a queue. docs/internals/pacing.md derives the rules.
package pacing

import "time"

// Parameters are the constants of the policies. Only tests use others than DefaultParameters.
type Parameters struct {
	// CostFactor is the interval between flushes in units of their duration. It leaves the flushing task the remainder
	// of its time for the replies.
	CostFactor float64
	// QueueFactor scales every wait for a standing queue.
	QueueFactor float64
	// Tolerance is the standing delay that does not count as a queue.
	Tolerance time.Duration
	// MaxWait bounds a wait for a standing queue, unless a reply can end that wait.
	MaxWait time.Duration
}

// DefaultParameters were chosen by the measurements of journal/pacing.md.
var DefaultParameters = Parameters{
	CostFactor:  2,
	QueueFactor: 1,
	// On an idle machine, cold caches and sleeping processors keep every delay 0.1 to 0.3 ms above the lowest one.
	Tolerance: 300 * time.Microsecond,
	// At this pause, 200 nodes sync 13,000 times per second, and a virtual disk can do about 22,000.
	MaxWait: 15 * time.Millisecond,
}

// computeQueueWait returns the wait for the standing delay of queue, which gain multiplies.
func (p Parameters) computeQueueWait(queue *queueEstimator, gain float64) time.Duration {
	return min(p.computeUnboundedWait(queue, gain), p.MaxWait)
}

func (p Parameters) computeUnboundedWait(queue *queueEstimator, gain float64) time.Duration {
	return scaleDuration(max(queue.standingDelay-p.Tolerance, 0), p.QueueFactor*gain)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
