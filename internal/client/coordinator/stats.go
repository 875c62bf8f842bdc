package coordinator

import (
	"math/bits"
	"time"
)

const (
	latencyBucketCount = 18
	firstBucketBits    = 16
)

// LatencyHistogram counts successful operations by their time from submission to completion.
type LatencyHistogram struct {
	// Counts[i] counts the latencies below GetUpperBound(i) that are in no earlier bucket. The last bucket is unbounded.
	Counts [latencyBucketCount]uint64
	// SumSeconds is the sum of all latencies.
	SumSeconds float64
}

// GetUpperBound returns the limit of a bucket: about 66 us for the first, and twice that of the previous one for the others.
func (*LatencyHistogram) GetUpperBound(bucketIndex int) time.Duration {
	return 1 << (firstBucketBits + bucketIndex)
}

func (h *LatencyHistogram) record(latency time.Duration) {
	h.Counts[min(bits.Len64(uint64(latency)>>firstBucketBits), latencyBucketCount-1)]++
	h.SumSeconds += float64(latency) * 1e-9
}

func (h *LatencyHistogram) add(other *LatencyHistogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}

// Stats holds cumulative counters.
type Stats struct {
	// ReadCount counts successful Gets and Lookups.
	ReadCount uint64
	// OneRoundReadCount counts those that finished in one round trip.
	OneRoundReadCount uint64
	// WriteCount counts successful Puts, Deletes and Creates.
	WriteCount uint64
	// WriteBackCount counts the reads that had to store their result.
	WriteBackCount uint64
	// ErrorCount counts failed operations, and OverloadCount those among them that were refused for overload.
	ErrorCount, OverloadCount uint64
	// BatchCount counts query and store batches, and BatchedOperationCount the operations in them.
	BatchCount, BatchedOperationCount uint64
	// FrameCount counts the query and store frames sent to nodes.
	FrameCount uint64
	// HedgeCount counts the times that a batch was sent to further members.
	HedgeCount uint64
	// QueueDropCount counts the frames dropped because a member's queue was full or its connection was down.
	QueueDropCount uint64

	ReadLatency, WriteLatency LatencyHistogram
}

// Add adds the counters of other to s.
func (s *Stats) Add(other *Stats) {
	s.ReadCount += other.ReadCount
	s.OneRoundReadCount += other.OneRoundReadCount
	s.WriteCount += other.WriteCount
	s.WriteBackCount += other.WriteBackCount
	s.ErrorCount += other.ErrorCount
	s.OverloadCount += other.OverloadCount
	s.BatchCount += other.BatchCount
	s.BatchedOperationCount += other.BatchedOperationCount
	s.FrameCount += other.FrameCount
	s.HedgeCount += other.HedgeCount
	s.QueueDropCount += other.QueueDropCount
	s.ReadLatency.add(&other.ReadLatency)
	s.WriteLatency.add(&other.WriteLatency)
}

// Stats returns the counters since Connect.
func (c *Coordinator) Stats() (total Stats) {
	total.OverloadCount = c.refusedCount.Load()
	total.ErrorCount = total.OverloadCount
	for _, current := range c.routes.Load().lanes {
		current.mutex.Lock()
		total.Add(&current.stats)
		current.mutex.Unlock()
	}
	return total
}
