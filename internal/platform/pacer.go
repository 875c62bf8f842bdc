package platform

import "time"

const (
	// intervalsPerFlushCost makes flushing take an eighth of the time. The receivers of a flush spend several times
	// as much as its sender, mostly on wakeups.
	intervalsPerFlushCost = 8
	// maxCostInterval bounds the latency that is traded for CPU time. A write waits for two flushes of a coordinator
	// and four of a relay, and has 20 ms in all.
	maxCostInterval = 2 * time.Millisecond
	// maxQueueingDelay bounds one sample, so that a pause does not lengthen the interval long after it has ended.
	maxQueueingDelay = 40 * time.Millisecond
	// minTimerInterval is the shortest interval that is worth a timer. Go rounds the wait of an idle process up to 1
	// ms.
	minTimerInterval = 500 * time.Microsecond
	// smoothingFactor is the number of recent samples that dominate a moving average.
	smoothingFactor = 8
)

// Pacer is the rule for when to flush a queue of frames. A flush has a fixed cost in system calls and wakeups, so the
// interval grows with the measured cost of a flush and with the measured queueing delay. A saturated processor or
// network thus leads to larger batches, and not to more of them. The zero value flushes at once.
type Pacer struct {
	lastFlushTime, flushCost, queueingDelay time.Duration
}

// RecordFlush records a flush that ran from startTime to endTime.
func (p *Pacer) RecordFlush(startTime, endTime time.Duration) {
	p.lastFlushTime = startTime
	p.flushCost += (min(endTime-startTime, maxCostInterval) - p.flushCost) / smoothingFactor
}

// RecordQueueingDelay records the time that the frames of one flush spent in the queues of their receivers.
func (p *Pacer) RecordQueueingDelay(delay time.Duration) {
	p.queueingDelay += (min(delay, maxQueueingDelay) - p.queueingDelay) / smoothingFactor
}

// Interval returns the time between the starts of two flushes.
func (p *Pacer) Interval() time.Duration {
	costInterval := min(intervalsPerFlushCost*p.flushCost, maxCostInterval)
	return max(costInterval, p.queueingDelay/2)
}

// NextFlushTime returns the earliest start of the next flush. It is in the past after an idle period.
func (p *Pacer) NextFlushTime() time.Duration { return p.lastFlushTime + p.Interval() }

// IsLoaded reports whether Interval is long enough to wait for with a timer. Otherwise flushing at once is cheaper.
func (p *Pacer) IsLoaded() bool { return p.Interval() >= minTimerInterval }
