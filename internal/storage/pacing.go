package storage

import (
	"cmp"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// diskPacer derives the pace of one task's writes from their queueing delay. Nodes that share a disk see the same
// delay, so they all write larger batches less often as it nears saturation.
type diskPacer struct {
	platform.Pacer
	// minDurations holds the shortest write of the current and of the previous window, or 0.
	minDurations [2]time.Duration
	writeCount   int
}

// measureQueueingDelay returns the part of duration that a write of byteCount bytes would not take on an idle disk.
func (p *diskPacer) measureQueueingDelay(duration time.Duration, byteCount int) time.Duration {
	p.writeCount++
	if p.writeCount%baselineWindowLength == 0 {
		p.minDurations = [2]time.Duration{0, p.minDurations[0]}
	}
	p.minDurations[0] = min(cmp.Or(p.minDurations[0], duration), duration)
	return max(0, duration-p.getBaseline()-time.Duration(byteCount)*time.Second/nominalBytesPerSecond)
}

func (p *diskPacer) getBaseline() time.Duration {
	return min(p.minDurations[0], cmp.Or(p.minDurations[1], platform.NoTimeout))
}

// computeCommitInterval records the write of a batch and returns the least time from its start to that of the next.
func (p *diskPacer) computeCommitInterval(duration time.Duration, byteCount int) time.Duration {
	if p.Override > 0 {
		return p.Override
	}
	interval := min(intervalsPerQueueingDelay*p.measureQueueingDelay(duration, byteCount), maxCommitInterval)
	p.RecordQueueingDelay(2 * interval) // The interval of a Pacer is half of its queueing delay.
	p.RecordFlush(0, p.getBaseline())
	return p.Interval()
}

// computeBulkPause records a bulk write and returns the time from its end to the start of the next.
func (p *diskPacer) computeBulkPause(duration time.Duration, byteCount int) time.Duration {
	return min(pausesPerQueueingDelay*p.measureQueueingDelay(duration, byteCount), maxBulkPause)
}
