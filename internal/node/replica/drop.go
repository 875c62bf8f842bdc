package replica

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// maxDropsPerCommit delays the next commit by about 1.4 ms, at 700 ns per record.
	maxDropsPerCommit = 2048
	// dropPause is the least time between two such commits.
	dropPause = 3 * time.Millisecond
)

// DropForeignShards removes the records of the shards whose placement does not name the group (R11), and leaves those
// beyond maxDropsPerCommit to later commits. It must run on the commit task, which publishes placements, so no request
// that matches another placement can see a removal.
func (r *Replica) DropForeignShards() {
	if !r.isDropScheduled && r.dropForeignRecords(maxDropsPerCommit) == maxDropsPerCommit {
		r.isDropScheduled = true
		r.Runtime.Go(r.continueDrop)
	}
}

// continueDrop calls DropForeignShards in a later commit, unless the store is closed or has failed.
func (r *Replica) continueDrop() {
	for err := register.ErrOverloaded; errors.Is(err, register.ErrOverloaded); {
		platform.Sleep(r.Runtime, dropPause)
		err = r.Commit(nil, func() {
			r.isDropScheduled = false
			r.DropForeignShards()
		})
	}
}

// dropForeignRecords removes up to maxCount records under the current placements. It runs on the commit task.
func (r *Replica) dropForeignRecords(maxCount int) (droppedCount int) {
	current := r.Snapshot()
	if !r.areDropsEnabled || current.State == wire.StateRetired {
		return 0
	}
	for firstShard := 0; firstShard < current.Directory.Manifest.ShardCount; {
		lastShard := current.Directory.GetLastShardOfRun(firstShard)
		if !current.Directory.GetPlacement(firstShard).Contains(current.Target.Group) {
			hashes := current.Directory.GetHashRange(firstShard, lastShard)
			droppedCount += r.Store.Table().DropRange(hashes, maxCount-droppedCount)
		}
		firstShard = lastShard + 1
	}
	return droppedCount
}
