package transfer

import "time"

const (
	// Each millisecond by which clients' stores are delayed adds pauseFactor milliseconds to the pause.
	pauseFactor = 4
	// maxPause lets a transfer finish under any overload: each task still copies about 5 MB/s.
	maxPause = 40 * time.Millisecond
)

// ComputePause returns the time for which a task of a recovery, a repair or a move waits after a chunk, given the
// wire.TransferReply.StoreDelay that the members have reported.
func ComputePause(storeDelay time.Duration) time.Duration {
	return min(pauseFactor*storeDelay, maxPause)
}
