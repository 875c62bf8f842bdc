package replica

import "github.com/korimo/quoreg/internal/protocol/wire"

// publishSnapshot replaces previous with next. The relay answers nothing meanwhile (R31).
func (r *Replica) publishSnapshot(previous, next *Snapshot) {
	if r.Mirror == nil {
		r.storeSnapshot(previous, next)
		return
	}
	r.Mirror.Suspend()
	r.storeSnapshot(previous, next)
	if next.State != wire.StateServing {
		r.Mirror.Resume(0, false)
		return
	}
	r.Mirror.Resume(next.StampHash,
		previous.State == wire.StateServing && next.Directory.SharesPlacements(previous.Directory, next.Target.Group))
}

// limitMirror follows each commit. It leaves the queries to the node while its replies need wire.FlagNearLimit, and
// while the table is so large that the mirror would rarely hold all names of a request.
func (r *Replica) limitMirror() {
	stats := r.Store.Table().Stats()
	canHold := r.Mirror.CanHold(stats.RecordCount+stats.TombstoneCount, stats.RecordBytes)
	r.Mirror.SetDisabled(!canHold || r.Store.IsNearLimit())
}
