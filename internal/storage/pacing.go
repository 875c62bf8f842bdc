package storage

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// subtractTransferTime returns the part of the duration of a write of byteCount bytes that is fixed cost or queueing.
func subtractTransferTime(duration time.Duration, byteCount int) time.Duration {
	return max(0, duration-time.Duration(byteCount)*time.Second/nominalBytesPerSecond)
}

// commitPacer is the commit rule: under load, the committer pauses for a multiple of the time that its syncs take.
// Nodes that share a disk see the same queue, so they all write larger batches less often as it nears saturation.
type commitPacer struct {
	// override is Options.CommitInterval.
	override time.Duration
	// meanPause is a moving average of the pauses that the recent syncs call for.
	meanPause, maxPause time.Duration
	// phase is the argument of Store.SetCommitPhase.
	phase atomic.Uint64
	// Pauses are suspended until resumeTime. The last suspension lasted for suspension.
	resumeTime, suspension time.Duration
}

func (p *commitPacer) initialize(options *Options) {
	p.override, p.maxPause = options.CommitInterval, maxCommitPause
	if options.NodesPerDisk >= minSharingNodeCount {
		p.maxPause = maxSharedCommitPause
	}
}

// SetCommitPhase selects the cycles in which the store commits if its pauses exceed platform.CyclePeriod. The members
// of a group pass consecutive numbers. If each commits in every third cycle, three of them do so in any two cycles.
func (s *Store) SetCommitPhase(phase uint64) { s.committer.pacer.phase.Store(phase) }

// scheduleCommit records the write of a batch, and returns the earliest and latest start of the next one.
func (p *commitPacer) scheduleCommit(runtime platform.Runtime, written writtenBatch) (earliest, latest time.Duration) {
	pause := p.override - written.syncDuration
	if p.override == 0 {
		sample := pausesPerSync * subtractTransferTime(written.syncDuration, len(written.buffer))
		p.meanPause += (min(sample, p.maxPause) - p.meanPause) / pauseSampleCount
		pause = max(p.meanPause, minCommitPause)
	}
	if p.meanPause <= platform.CyclePeriod {
		return written.endTime + pause, written.endTime + pause*3/2
	}
	cycleCount := uint64((pause + platform.CyclePeriod - 1) / platform.CyclePeriod)
	cycle, elapsed := platform.GetCycle(runtime, platform.CyclePeriod)
	remainingCount := cycleCount - (cycle+p.phase.Load())%cycleCount
	earliest = runtime.Now() + time.Duration(remainingCount)*platform.CyclePeriod - elapsed
	return earliest, earliest + platform.CyclePeriod
}

// recordStart records the start of a batch whose last request arrived idleTime ago. If no request arrived for a whole
// pause, the writers were all waiting for that batch, and the pause only delayed them. Pauses are then suspended, for
// twice as long each time that this repeats.
func (p *commitPacer) recordStart(now, idleTime time.Duration) {
	if p.override != 0 || p.meanPause > maxCommitPause || idleTime < max(p.meanPause, minCommitPause)*3/4 {
		return
	}
	if now-p.resumeTime > 4*idleTime {
		p.suspension = 0
	} else {
		p.suspension = min(max(4*p.suspension, idleTime), maxSuspension)
	}
	p.resumeTime = now + p.suspension
}

func (p *commitPacer) isSuspended(now time.Duration) bool { return now < p.resumeTime }

// computeBulkPause returns the time from the end of a bulk write to the start of the next.
func computeBulkPause(duration time.Duration, byteCount int) time.Duration {
	queueingDelay := max(0, subtractTransferTime(duration, byteCount)-nominalSyncDuration)
	return min(pausesPerQueueingDelay*queueingDelay, maxBulkPause)
}
