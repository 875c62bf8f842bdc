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

// closedLoopDetector ends a pause when all writers wait for the batch, because no further request can then arrive.
// It takes the size of two batches that the timer had to start as the number of writers, while commits confirm it.
type closedLoopDetector struct {
	writerCount int
	// score rises with each commit that confirms writerCount, and falls with any other. At 0, writerCount is unknown.
	score int
}

// recordTimeout records a batch that the timer has started. At a low rate, an open loop causes some too, but they
// rarely repeat a size other than 1.
func (d *closedLoopDetector) recordTimeout(recordCount int) {
	switch recordCount {
	case 0, 1:
		d.score = 0
	case d.writerCount:
		d.score = max(d.score, 1)
	}
	d.writerCount = recordCount
}

// recordCommit follows the sync of recordCount records. hasSuccessor reports that a request arrived during that sync.
func (d *closedLoopDetector) recordCommit(recordCount int, hasSuccessor bool) {
	switch {
	case d.score == 0:
	case recordCount == d.writerCount && !hasSuccessor:
		d.score = min(d.score+1, maxClosedLoopScore)
	default:
		d.score--
	}
}

// isComplete reports whether a batch of recordCount records probably has those of all writers.
func (d *closedLoopDetector) isComplete(recordCount int) bool {
	return d.score > 0 && recordCount >= d.writerCount
}

// computeBulkPause returns the time from the end of a bulk write to the start of the next.
func computeBulkPause(duration time.Duration, byteCount int) time.Duration {
	queueingDelay := max(0, subtractTransferTime(duration, byteCount)-nominalSyncDuration)
	return min(pausesPerQueueingDelay*queueingDelay, maxBulkPause)
}
