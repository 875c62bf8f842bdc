package pacing

import (
	"math"
	"time"
)

// nominalBytesPerSecond is the throughput of a slow disk. The time that bytes take at that rate is not queueing.
const nominalBytesPerSecond = 256 << 20

// maxPausePerNode is the time of one sync on a disk that completes 5,000 per second. A pause in which every node can
// sync once empties the queue.
const maxPausePerNode = 200 * time.Microsecond

// CommitPolicy decides how long a store pauses between two syncs. It does not pause unless the disk has a standing
// queue. The gain is the square root of the number of nodes on the disk, so a single node pauses least.
type CommitPolicy struct {
	Parameters
	// SharingNodeCount is the number of nodes that are known to use the disk, or 0.
	SharingNodeCount int
	queue            queueEstimator
}

// Sync describes one durable write.
type Sync struct {
	EndTime, Duration time.Duration
	ByteCount         int
}

// getDelay returns the part of the duration that is fixed cost or queueing.
func (s Sync) getDelay() time.Duration {
	return max(s.Duration-time.Duration(s.ByteCount)*time.Second/nominalBytesPerSecond, 0)
}

// RecordSync returns the time from the end of sync to the start of the next commit.
func (p *CommitPolicy) RecordSync(sync Sync) (pause time.Duration) {
	p.queue.recordDelay(sync.EndTime, sync.getDelay())
	nodeCount := float64(max(p.SharingNodeCount, 1))
	return min(p.computeQueueWait(&p.queue, math.Sqrt(nodeCount)), scaleDuration(maxPausePerNode, nodeCount))
}

// ComputeBulkPause returns the time from the end of sync, which wrote a transfer or a compaction, to the start of the
// next such write.
func (p *CommitPolicy) ComputeBulkPause(sync Sync) time.Duration {
	return min(ComputeBackgroundPause(sync.getDelay()-p.queue.getBaseline()-p.Tolerance), p.MaxWait)
}
