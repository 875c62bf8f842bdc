// Package pacing decides how long work waits in order to be batched, and how many workers share it. It performs no
// I/O, takes no lock and reads no clock. Its decisions affect latency and CPU time, never a result.
//
// A wait has one purpose: to take load from a resource that has a queue. docs/internals/pacing.md derives the rules.
package pacing

import "time"

// Parameters are the constants of the policies. Only tests use others than DefaultParameters and RelayParameters.
type Parameters struct {
	// CostFactor is the interval between flushes in units of their duration. It leaves the flushing task the remainder
	// of its time for the replies.
	CostFactor float64
	// MaxCost bounds one sample of the duration of a flush. A longer one was preempted, or spent its time on bytes,
	// which a longer interval does not save.
	MaxCost time.Duration
	// QueueFactor scales every wait for a standing queue.
	QueueFactor float64
	// Tolerance is the standing delay that does not count as a queue.
	Tolerance time.Duration
	// MaxWait bounds every wait for a standing queue. A wait that a reply can end lasts up to twice as long.
	MaxWait time.Duration
}

// DefaultParameters were chosen by the measurements of journal/pacing.md and journal/store-phase.md.
var DefaultParameters = Parameters{
	CostFactor:  2,
	MaxCost:     time.Millisecond,
	QueueFactor: 1,
	// On an idle machine, cold caches and sleeping processors keep every delay 0.1 to 0.3 ms above the lowest one.
	Tolerance: 300 * time.Microsecond,
	// At this pause, 200 nodes sync 13,000 times per second, and a virtual disk can do about 22,000.
	MaxWait: 15 * time.Millisecond,
}

// RelayParameters space a relay's writes of its nodes' replies. Those nodes preempt the relay on a busy host, so a long
// flush there shows a cost that a longer interval does save.
var RelayParameters = Parameters{CostFactor: 4, MaxCost: 4 * time.Millisecond}

// On a long route, every delay of a window can exceed the lowest one by 1/jitterDivisor without a queue.
const jitterDivisor = 8

// computeQueueWait returns the wait for the standing delay of queue, which gain multiplies.
func (p Parameters) computeQueueWait(queue *queueEstimator, gain float64) time.Duration {
	excess := max(queue.standingDelay-max(p.Tolerance, queue.getBaseline()/jitterDivisor), 0)
	return min(scaleDuration(excess, p.QueueFactor*gain), p.MaxWait)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
