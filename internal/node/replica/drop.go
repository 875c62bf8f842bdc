package replica

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// maxDropsPerCommit delays the next commit by about 1.2 ms, at 600 ns per record. While the node has clients, the
	// limit is pacedDropsPerCommit, which keeps up with a paced move.
	maxDropsPerCommit   = 2048
	pacedDropsPerCommit = 384
	// dropPause is the least time between two such commits.
	dropPause = 3 * time.Millisecond
)

// DropForeignShards removes the records of the shards whose placement does not name the group (R11), and leaves those
// beyond maxDropsPerCommit to later commits. It must run on the commit task, which publishes placements, so no request
// that matches another placement can see a removal.
func (r *Replica) DropForeignShards() {
	maxCount := maxDropsPerCommit
	if r.hasClients.Load() {
		maxCount = pacedDropsPerCommit
	}
	if !r.isDropScheduled && r.dropForeignRecords(maxCount) == maxCount {
		r.isDropScheduled = true
		r.Runtime.Go(r.continueDrop)
	}
}

// PaceDrops makes the steps of DropForeignShards shorter while the node has clients.
func (r *Replica) PaceDrops(hasClients bool) { r.hasClients.Store(hasClients) }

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
	for firstShard, lastShard := range current.Directory.Runs() {
		if !current.Directory.GetPlacement(firstShard).Contains(current.Target.Group) {
			hashes := current.Directory.GetHashRange(firstShard, lastShard)
			droppedCount += r.Store.Table().DropRange(hashes, maxCount-droppedCount)
		}
	}
	return droppedCount
}
