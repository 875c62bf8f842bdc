package transfer

import "time"

const (
	// A write consists of two round trips and one commit. Its p99 stays below 20 ms while the mean time from the
	// arrival of a store to its acknowledgement is below maxStoreLatency.
	maxStoreLatency = 8 * time.Millisecond
	// Each millisecond above maxStoreLatency adds pauseFactor milliseconds to the pause.
	pauseFactor = 8
	// maxPause lets a transfer finish on a disk that is always slow: each task still copies about 4 MB/s.
	maxPause = 50 * time.Millisecond
)

// ComputePause returns the time for which a task of a recovery, a repair or a move waits after a chunk, given the
// latency of client stores that the members have reported.
func ComputePause(storeLatency time.Duration) time.Duration {
	return min(max(pauseFactor*(storeLatency-maxStoreLatency), 0), maxPause)
}
