package simulation

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const year = 365 * 24 * time.Hour

// clockRange holds the lowest and the highest offset that a clock has had.
type clockRange struct{ lowest, highest time.Duration }

// getTimestamp returns the time in Unix microseconds on a clock that is wrong by offset.
func (c *cluster) getTimestamp(offset time.Duration) uint64 {
	return uint64((scheduler.WallClockOrigin + c.Now() + offset).Microseconds())
}

// sampleNodeClocks records the offset of each machine. It returns bounds on the median offset of any quorum so far,
// which one wrong clock cannot move (R2).
func (c *cluster) sampleNodeClocks() clockRange {
	lowest, highest := []time.Duration{0, 0}, []time.Duration{0, 0}
	for _, m := range c.machines {
		previous, wasWrong := c.wrongClocks[m]
		if wasWrong || m.clockOffset != 0 {
			current := clockRange{min(previous.lowest, m.clockOffset), max(previous.highest, m.clockOffset)}
			c.wrongClocks[m] = current
			lowest, highest = append(lowest, current.lowest), append(highest, current.highest)
		}
	}
	slices.Sort(lowest)
	slices.Sort(highest)
	return clockRange{lowest[1], highest[len(highest)-2]}
}

func injectClockJump(minOffset, maxOffset time.Duration) func(*run, func()) {
	return func(r *run, count func()) {
		offset := r.DrawDuration(minOffset, maxOffset) * time.Duration(drawElement(r.Scheduler, -1, 1))
		if victim := drawElement(r.Scheduler, r.machines...); victim.host != nil && r.DrawBool(0.5) {
			victim.setClockOffset(offset)
		} else {
			drawElement(r.Scheduler, r.clients...).setClockOffset(offset)
		}
		count()
	}
}

func (c *client) setClockOffset(offset time.Duration) {
	c.ClockOffset, c.lowestClockOffset = offset, min(offset, c.lowestClockOffset)
}

func (m *machine) setClockOffset(offset time.Duration) {
	m.clockOffset = offset
	if m.host != nil {
		m.host.ClockOffset = offset
	}
	m.cluster.sampleNodeClocks()
}
