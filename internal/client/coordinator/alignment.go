package coordinator

import (
	"math"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// alignment decides whether a loop flushes at the start of each platform.CyclePeriod.
type alignment struct {
	isAligned bool
	// meanGroupCount is a moving average of the number of groups in a flush.
	meanGroupCount float64
	// concurrencyTime is the last turn with several calls in progress.
	concurrencyTime time.Duration
	// cycleTime is the start of the cycle for which operations wait, or 0 if none wait.
	cycleTime time.Duration
}

// updateAlignment precedes each decision to flush.
func (l *loop) updateAlignment() {
	if len(l.calls) > 1 {
		l.concurrencyTime = l.now
	}
	memberCount := int(math.Round(l.meanGroupCount)) * quorum.MemberCount
	l.isAligned = len(l.relays) > 0 && memberCount >= l.config.MinAlignedMemberCount*len(l.relays) &&
		l.now-l.concurrencyTime < concurrencyLifetime
	switch {
	case !l.isAligned || len(l.readyQueues) == 0:
		l.cycleTime = 0
	case l.cycleTime == 0:
		l.scheduleCycle()
	}
}

// scheduleCycle sets cycleTime. A pacer that calls for a longer interval makes the loop skip cycles.
func (l *loop) scheduleCycle() {
	period := l.pacer.Interval().Truncate(platform.CyclePeriod) + platform.CyclePeriod
	_, elapsed := platform.GetCycle(l.config.Runtime, period)
	l.cycleTime = l.config.Runtime.Now() + period - elapsed
}

// recordGroupCount records a flush to groupCount groups.
func (a *alignment) recordGroupCount(groupCount int) {
	a.meanGroupCount += (float64(groupCount) - a.meanGroupCount) / groupCountSmoothingFactor
}

// markFlushEnd tells the relays of an aligned flush that they have all its requests.
func (l *loop) markFlushEnd() {
	for _, relay := range l.relays {
		if l.isAligned && relay.isUnflushed {
			relay.peer.Send(wire.RequestHeader{Flags: wire.FlagFlushEnd}, nil, l.now)
		}
	}
}
