package platform

import (
	"time"

	"github.com/korimo/quoreg/internal/experiment"
	"github.com/korimo/quoreg/internal/pacing"
)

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
	Names                                   *[5]string
	queue                                   pacing.QueueEstimator
}

// RecordFlush records a flush that ran from startTime to endTime.
func (p *Pacer) RecordFlush(startTime, endTime time.Duration) {
	p.lastFlushTime = startTime
	experiment.RecordHop(p.Names[4], endTime-startTime)
	p.flushCost += (min(endTime-startTime, maxCostInterval) - p.flushCost) / smoothingFactor
}

// RecordQueueingDelay records the time that the frames of one flush spent in the queues of their receivers.
func (p *Pacer) RecordQueueingDelay(delay time.Duration) {
	p.queue.RecordDelay(System{}.Now(), delay)
	experiment.RecordHop(p.Names[2], p.queue.GetStandingDelay())
	p.queueingDelay += (min(delay, maxQueueingDelay) - p.queueingDelay) / smoothingFactor
}

// Interval returns the time between the starts of two flushes.
func (p *Pacer) Interval() time.Duration {
	costInterval := min(experiment.Scale(p.Names[0], 8, p.flushCost), maxCostInterval)
	return max(costInterval, experiment.Scale(p.Names[1], 0, p.queueingDelay), min(experiment.GetDuration("qmax", 10), experiment.Scale(p.Names[2], 0, p.queue.GetStandingDelay())), experiment.GetDuration(p.Names[3], 0))
}

// NextFlushTime returns the earliest start of the next flush. It is in the past after an idle period.
func (p *Pacer) NextFlushTime() time.Duration { return p.lastFlushTime + p.Interval() }

// IsLoaded reports whether Interval is long enough to wait for with a timer. Otherwise flushing at once is cheaper.
func (p *Pacer) IsLoaded() bool { return p.Interval() >= experiment.GetDuration("mt", 0.5) }
