package gateway

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// bulkSlice is the start of an iteration, in which connections with much input get their turns while others are using
// the gateway. Leases do not cover reading ahead or commands without names, so an iteration could otherwise take a
// millisecond for each such connection. The slice lasts for at least one of their turns.
type bulkSlice struct {
	endTime atomic.Int64 // endTime is 0 if the slice is unlimited.
	isUsed  atomic.Bool
}

func (s *bulkSlice) startIteration(now time.Duration, isLimited bool) {
	s.isUsed.Store(false)
	if isLimited {
		s.endTime.Store(int64(now + bulkSliceTime))
	} else {
		s.endTime.Store(0)
	}
}

func (s *bulkSlice) hasEnded() bool {
	if !s.isUsed.Load() {
		return false
	}
	endTime := time.Duration(s.endTime.Load())
	return endTime != 0 && platform.System{}.Now() > endTime
}

// runOrPostponeTurn is a turn of the dispatcher. For R24, a postponed turn is like a late one of a long iteration.
func (c *connection) runOrPostponeTurn() {
	dispatcher := c.server.dispatcher
	hasQueuedBulk := c.receiver.countUnparsedBytes() >= minBulkInputBytes
	if c.phase == phaseOpen && dispatcher.slice.hasEnded() &&
		(c.isPostponed || hasQueuedBulk || c.socket.CountUnreadBytes() >= minBulkInputBytes) {
		c.isPostponed = true
		dispatcher.postponeConnection(c)
		return
	}
	c.isPostponed = false
	if hasQueuedBulk {
		dispatcher.slice.isUsed.Store(true)
	}
	c.runTurn()
}
