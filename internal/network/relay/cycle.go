package relay

import (
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// cycleGate collects the aligned flushes of all senders, so that one write per cycle carries them to a node.
type cycleGate struct {
	mutex sync.Mutex
	cycle uint64
	// flushCounts holds the number of complete flushes in the current cycle, and in the two before it that had any.
	flushCounts [3]int
}

// recordArrival returns how long the aligned frames that have just arrived may wait for those of other senders.
func (g *cycleGate) recordArrival(runtime platform.Runtime, isFlushEnd bool) (holdDuration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	cycle, elapsed := platform.GetCycle(runtime, platform.CyclePeriod)
	if cycle != g.cycle {
		g.cycle, g.flushCounts = cycle, [...]int{0, g.flushCounts[0], g.flushCounts[1]}
	}
	if isFlushEnd {
		g.flushCounts[0]++
	}
	switch {
	case elapsed >= collectionDuration:
		return platform.CyclePeriod - elapsed + collectionDuration
	case isFlushEnd && g.flushCounts[0] >= max(g.flushCounts[1], g.flushCounts[2]):
		return 0
	}
	return collectionDuration - elapsed
}
