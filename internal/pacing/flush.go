package pacing

import (
	"os"
	"strconv"
	"time"
)

const (
	// unitGainSpacing is the time between two operations on a connection at which a sender waits for as long as the
	// queue delays it. maxSpacing bounds that gain to 8.
	unitGainSpacing = 100 * time.Microsecond
	maxSpacing      = 8 * unitGainSpacing
	// storeCostFactor is the cost of a direct store to its receivers, each of which syncs, in units of that of a query.
	storeCostFactor = 3
	// relayedStoreCostFactor leaves the stores out of every second flush under load. They wait for a relay's cycle
	// anyway, and a flush without them goes to only three hosts.
	relayedStoreCostFactor = 1.5
	// sectionCost is the time that a section of a host frame takes its relay, its node and the sender's reader.
	// Unlike an ordinary frame, it adds almost nothing to the duration of the flush (journal/host-sets.md).
	sectionCost = 1400 * time.Nanosecond
	// From minBusyUtilization to maxBusyUtilization, the interval grows by up to busyCostFactor times the cost of an
	// empty flush, and at most maxBusyWait. Larger batches are cheaper than a second thread (journal/gateway-speed.md).
	minBusyUtilization = 0.6
	maxBusyUtilization = 0.85
	busyCostFactor     = 3
	maxBusyWait        = time.Millisecond
	// connectionCost is the time of one write to a socket, without that of its bytes.
	connectionCost = 10 * time.Microsecond
)

// FlushPolicy decides when a sender writes its queued frames. The interval between two flushes is a multiple of their
// cost, plus a multiple of the standing queue on the way to the receivers.
//
// The second multiple, the gain, is proportional to the time between two operations on one connection. A given queue
// thus makes every sender collect the same number of operations per write, however many senders share the load.
type FlushPolicy struct {
	Parameters
	lastFlushTime, interval, queueWait time.Duration
	cost, spacing                      MovingAverage
	queue                              queueEstimator
}

// Flush describes one flush.
type Flush struct {
	StartTime, EndTime time.Duration
	// ConnectionCount is the number of connections that were written to.
	ConnectionCount, OperationCount int
	// SectionCount is the number of sections in all host frames.
	SectionCount int
	// Utilization is that of the sender's thread if it also has other work, and otherwise 0.
	Utilization float64
}

// computeBusyWait ignores the time for the bytes of f, which a larger batch would not save.
func (f *Flush) computeBusyWait() time.Duration {
	fixedCost := time.Duration(f.ConnectionCount)*connectionCost + time.Duration(f.SectionCount)*sectionCost
	busyShare := (f.Utilization - minBusyUtilization) / (maxBusyUtilization - minBusyUtilization)
	return scaleDuration(min(busyCostFactor*fixedCost, maxBusyWait), min(max(busyShare, 0), 1))
}

// RecordFlush starts the next interval.
func (p *FlushPolicy) RecordFlush(flush Flush) {
	elapsed := min(flush.StartTime-p.lastFlushTime, p.MaxWait)
	spacing := elapsed * time.Duration(flush.ConnectionCount) / time.Duration(max(flush.OperationCount, 1))
	p.spacing.AddSample(min(spacing, maxSpacing))
	p.cost.AddSample(min(flush.EndTime-flush.StartTime+time.Duration(flush.SectionCount)*sectionCost, p.MaxCost))
	gain := float64(p.spacing.Mean()) / float64(unitGainSpacing) * gainScale
	p.queueWait = p.computeQueueWait(&p.queue, gain)
	p.interval = scaleDuration(p.cost.Mean(), p.CostFactor) + flush.computeBusyWait() + p.queueWait
	p.lastFlushTime = flush.StartTime
}

// RecordRoundTrip records the fastest round trip of one flush, which ended at now.
func (p *FlushPolicy) RecordRoundTrip(now, roundTrip time.Duration) {
	p.queue.recordDelay(now, roundTrip)
}

// Interval returns the time between the starts of two flushes.
func (p *FlushPolicy) Interval() time.Duration { return p.interval }

// NextFlushTime returns the earliest start of the next flush. It is in the past after an idle period.
func (p *FlushPolicy) NextFlushTime() time.Duration { return p.lastFlushTime + p.interval }

// ComputeFlushTime is NextFlushTime for a sender that receives replies. Once it has them all, the queue holds nothing
// of its own and its stores are ready, so the wait for the queue ends. Until then that wait lasts twice as long.
func (p *FlushPolicy) ComputeFlushTime(hasQueryInFlight bool) time.Duration {
	if hasQueryInFlight {
		return p.NextFlushTime() + scaleDuration(p.queueWait, flightScale)
	}
	return p.NextFlushTime() - p.queueWait
}

// StoreInterval returns the least time between two flushes with stores.
func (p *FlushPolicy) StoreInterval(isRelayed bool) time.Duration {
	if isRelayed {
		return scaleDuration(p.cost.Mean(), relayedStoreCostFactor*p.CostFactor)
	}
	return scaleDuration(p.cost.Mean(), storeCostFactor*p.CostFactor)
}

// ReplyHold returns the time for which a relay may keep the replies of nodes, in order to send them with its answers to
// the next flush. That saves a packet, so it is 0 unless the wait for a queue exceeds the duration of a flush.
func (p *FlushPolicy) ReplyHold() time.Duration {
	if p.queueWait <= p.cost.Mean() || holdScale == 0 {
		return 0
	}
	return 2 * p.interval
}

var gainScale, holdScale, flightScale = readScale("QX_GAIN"), readScale("QX_HOLD"), readScale("QX_FLIGHT")

func readScale(name string) float64 {
	if scale, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return scale
	}
	return 1
}
