package storage

import "time"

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
}

func newCommitPacer(options *Options) commitPacer {
	maxPause := min(time.Duration(options.NodesPerDisk)*commitPausePerNode, maxSharedCommitPause)
	return commitPacer{override: options.CommitInterval, maxPause: max(maxPause, maxCommitPause)}
}

// computePause records the write of a batch and returns the least time from its end to the start of the next.
func (p *commitPacer) computePause(duration time.Duration, byteCount int) time.Duration {
	if p.override > 0 {
		return max(0, p.override-duration)
	}
	pause := min(pausesPerSync*subtractTransferTime(duration, byteCount), p.maxPause)
	p.meanPause += (pause - p.meanPause) / pauseSampleCount
	return max(p.meanPause, minCommitPause)
}

// computeBulkPause returns the time from the end of a bulk write to the start of the next.
func computeBulkPause(duration time.Duration, byteCount int) time.Duration {
	queueingDelay := max(0, subtractTransferTime(duration, byteCount)-nominalSyncDuration)
	return min(pausesPerQueueingDelay*queueingDelay, maxBulkPause)
}
