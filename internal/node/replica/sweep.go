package replica

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// dropSliceDuration is the time for which dropVoidRecords works, and then sleeps, so that requests are not delayed.
const dropSliceDuration = 500 * time.Microsecond

// storeSnapshot makes next the current snapshot, and at the same instant applies its sweeps to the table (R28).
func (r *Replica) storeSnapshot(previous, next *Snapshot) {
	if next.Directory == previous.Directory || next.Directory.GetHighestSweep() == 0 {
		r.snapshot.Store(next)
		return
	}
	r.Store.Table().SetSweeps(next.Directory, func() { r.snapshot.Store(next) })
	if previous.Directory != nil {
		r.Runtime.Go(func() { r.dropVoidRecords(previous.Directory, next.Directory) })
	}
}

// dropVoidRecords frees the records that are void under the sweeps that have risen from previous to next.
func (r *Replica) dropVoidRecords(previous, next *directory.Directory) {
	sliceStartTime := r.Runtime.Now()
	sleepIfDue := func() {
		if r.Runtime.Now()-sliceStartTime > dropSliceDuration {
			platform.Sleep(r.Runtime, dropSliceDuration)
			sliceStartTime = r.Runtime.Now()
		}
	}
	for shard := range next.Manifest.ShardCount {
		if next.GetPlacement(shard).Sweep != previous.GetPlacement(shard).Sweep {
			r.Store.Table().DropVoid(next.GetHashRange(shard, shard), sleepIfDue)
		}
	}
	// A commit makes the store recompute its space limits. If it is refused, others are queued or none can follow.
	_ = r.Commit(nil, nil)
}
