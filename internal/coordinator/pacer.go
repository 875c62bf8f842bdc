package coordinator

import (
	"os"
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

var tickAlignment = os.Getenv("QUOREG_EXPERIMENT_TICKS")

// reserveSlot returns the earliest time for the lane's next batch of queries.
func (l *lane) reserveSlot() time.Duration {
	interval := l.coordinator.config.BatchInterval
	if interval == 0 {
		return l.coordinator.pacer.reserveSlot(l.now)
	}
	var offset time.Duration
	switch tickAlignment {
	case "lane":
		offset = time.Duration(l.index) * interval * 309 / 1000
	case "wall":
		offset = (time.Duration(l.coordinator.config.Runtime.WallClock()) - l.coordinator.config.Runtime.Now()) % interval
	}
	return (l.flushedAt + offset).Truncate(interval) + interval - offset
}
