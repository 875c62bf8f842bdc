package coordinator

import (
	"sync/atomic"
	"time"
)

const (
	// pacerSpacing is the mean time between two batches of queries of a loaded coordinator. A batch costs 100 to 400 us
	// of CPU across the coordinator and five members, whatever its size.
	pacerSpacing = 100 * time.Microsecond
	// maxPacerDelay bounds both the wait for a slot and the burst after an idle period.
	maxPacerDelay = 4 * time.Millisecond
)

// pacer is a token bucket on the batches of queries of all lanes. With one group it rarely delays anything. With many,
// it lets each group's operations accumulate, where sending at once would leave one or two per frame.
type pacer struct {
	nextSlot atomic.Int64
}

// reserveSlot returns the earliest time for one more batch. It is in the past while the coordinator is lightly loaded.
func (p *pacer) reserveSlot(now time.Duration) time.Duration {
	for {
		next := p.nextSlot.Load()
		slot := min(max(time.Duration(next), now-maxPacerDelay), now+maxPacerDelay)
		if p.nextSlot.CompareAndSwap(next, int64(slot+pacerSpacing)) {
			return slot
		}
	}
}

// reserveSlot returns the earliest time for the lane's next batch of queries. With a Config.BatchInterval, all lanes use
// the same instants, so a call for many groups waits for half an interval on average (journal/scale.md).
func (l *lane) reserveSlot() time.Duration {
	if interval := l.coordinator.config.BatchInterval; interval > 0 {
		// Congestion skips instants, and so leads to larger batches.
		return (l.flushedAt.Truncate(interval) + max(interval, l.roundTrip/2)).Truncate(interval)
	}
	return l.coordinator.pacer.reserveSlot(l.now)
}
