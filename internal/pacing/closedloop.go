package pacing

import (
	"sync/atomic"
	"time"
)

// concurrencyLifetime is the time with one call at a time after which no other caller is expected.
const concurrencyLifetime = 20 * time.Millisecond

// ClosedLoopDetector ends a flush interval when every caller waits for it, because the batch can then grow no further.
// It takes the number of calls at the end of a whole interval as the number of callers, until that is exceeded.
// Only RecordCall and ExpectsOtherCallers may be called concurrently with other methods.
type ClosedLoopDetector struct {
	// callerCount is 0 while the number of callers is unknown.
	callerCount atomic.Int64
	// timeoutCallCounts holds the numbers of calls at the ends of the last two whole intervals.
	timeoutCallCounts [2]int64
	// concurrencyTime is the last time at which several calls were in progress.
	concurrencyTime time.Duration
}

// RecordCall records a call that has raised the number in progress to callCount, and reports whether it is the last one
// that is expected.
func (d *ClosedLoopDetector) RecordCall(callCount int64) (isLast bool) {
	callerCount := d.callerCount.Load()
	if callerCount != 0 && callCount > callerCount {
		d.callerCount.Store(0)
	}
	return callCount == callerCount
}

// RecordState precedes each decision to flush. hasWaited reports that the calls have waited for a whole interval, and
// isLoaded that they would have to.
func (d *ClosedLoopDetector) RecordState(now time.Duration, callCount int64, hasWaited, isLoaded bool) {
	if callCount > 1 {
		d.concurrencyTime = now
	}
	if hasWaited {
		d.callerCount.Store(callCount)
		d.timeoutCallCounts = [...]int64{callCount, d.timeoutCallCounts[0]}
	} else if !isLoaded || now-d.concurrencyTime > concurrencyLifetime {
		d.callerCount.Store(0)
	}
}

// ComputeExtension returns the time by which the callers of a closed loop may exceed interval to wait for each other.
// With an interval below the round trip, they would otherwise form two batches that take turns.
func (d *ClosedLoopDetector) ComputeExtension(interval time.Duration) time.Duration {
	if !d.ExpectsOtherCallers() || d.timeoutCallCounts[0] != d.timeoutCallCounts[1] {
		return 0
	}
	return min(interval, DefaultParameters.MaxCost)
}

// ExpectsOtherCallers reports whether a single call should wait for further ones.
func (d *ClosedLoopDetector) ExpectsOtherCallers() bool { return d.callerCount.Load() > 1 }

// IsComplete reports whether callCount calls are probably those of all callers.
func (d *ClosedLoopDetector) IsComplete(callCount int64) bool {
	return callCount == d.callerCount.Load()
}
