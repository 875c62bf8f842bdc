package replica

import (
	"cmp"
	"math"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// mirrorReservationBytes is the growth of the table that the relay may grant between two commits of the node: about 200
// new records of 100 bytes.
const mirrorReservationBytes = 32 << 10

// ComputeMirrorLimit returns the memory that the table and the mirror of a node with options may use together. It
// leaves half of the physical memory to queues and buffers, as the default limit of the table does.
func ComputeMirrorLimit(options *storage.Options) int64 {
	const unlimitedBytes = math.MaxInt64 / 2
	return mirror.MinMemoryBytes +
		min(cmp.Or(options.MaxMemoryBytes, unlimitedBytes), cmp.Or(options.PhysicalMemoryBytes, unlimitedBytes)/2)
}

// publishSnapshot replaces previous with next. The relay answers nothing meanwhile (R31).
func (r *Replica) publishSnapshot(previous, next *Snapshot) {
	if r.Mirror == nil {
		r.storeSnapshot(previous, next)
		return
	}
	r.Mirror.Suspend()
	r.storeSnapshot(previous, next)
	if next.State == wire.StateServing {
		r.Mirror.Resume(next.StampHash, next.Directory, next.Target.Group)
	}
}

// LimitMirror follows each commit, and is also due periodically, because other programs can fill the volume. The mirror
// gets the memory that the table leaves, and none while the node's replies need wire.FlagNearLimit.
func (r *Replica) LimitMirror() {
	if r.Mirror == nil {
		return
	}
	r.mutex.Lock() // It keeps an earlier usage from replacing a later one.
	stats := r.Store.Table().Stats()
	usage := mirror.Usage{RecordCount: stats.RecordCount + stats.TombstoneCount, RecordBytes: stats.RecordBytes}
	if r.Snapshot().State == wire.StateServing && !r.Store.IsNearLimit() {
		usage.MaxBytes = max(ComputeMirrorLimit(&r.Storage)-stats.MemoryBytes, mirror.MinMemoryBytes)
	}
	r.Mirror.SetUsage(usage)
	r.mutex.Unlock()
	r.RenewMirrorReservation()
}

// RenewMirrorReservation replaces the reserved growth that the relay has granted.
func (r *Replica) RenewMirrorReservation() {
	r.Mirror.RenewReservation(mirrorReservationBytes, r.Store.ReserveGrowth)
}
