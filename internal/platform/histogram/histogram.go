// Package histogram counts durations on the data path, without a lock or an allocation.
package histogram

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// unitBits gives the first buckets a width of about 16 us.
	unitBits = 14
	// precisionBits gives each doubling of the duration four buckets, so a bucket is at most 25% above the previous
	// one.
	precisionBits = 2
	// BucketCount makes the last bucket, which is unbounded, start at about 0.54 s.
	BucketCount = 57
)

// Histogram counts durations. Its zero value is empty, and any goroutine may use it.
type Histogram struct {
	counts          [BucketCount]atomic.Uint64
	sumMicroseconds atomic.Uint64
}

// Snapshot holds the cumulative content of a Histogram.
type Snapshot struct {
	// Counts[i] counts the durations below GetUpperBound(i) that are in no earlier bucket.
	Counts     [BucketCount]uint64
	SumSeconds float64
}

// GetUpperBound returns the exclusive limit of a bucket other than the last.
func GetUpperBound(bucketIndex int) time.Duration {
	next := bucketIndex + 1
	shift := max(next>>precisionBits-1, 0)
	return time.Duration(next-shift<<precisionBits) << (shift + unitBits)
}

// Record adds count samples of duration. A negative duration counts as 0.
func (h *Histogram) Record(duration time.Duration, count int) {
	duration = max(duration, 0)
	units := uint64(duration) >> unitBits
	shift := max(bits.Len64(units)-precisionBits-1, 0)
	h.counts[min(shift<<precisionBits+int(units>>shift), BucketCount-1)].Add(uint64(count))
	h.sumMicroseconds.Add(uint64(duration.Microseconds()) * uint64(count))
}

// TakeSnapshot returns the samples so far.
func (h *Histogram) TakeSnapshot() (snapshot Snapshot) {
	for index := range h.counts {
		snapshot.Counts[index] = h.counts[index].Load()
	}
	snapshot.SumSeconds = float64(h.sumMicroseconds.Load()) / 1e6
	return snapshot
}
