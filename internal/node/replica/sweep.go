package replica

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A void value has either been deleted, or been marked at three other members. If those lose their disks, it is the
// only copy. A node therefore frees it only after merging the tables of a quorum (R28), and R19 can still use it.

// dropSliceDuration is the time for which a pass over the table works, and then sleeps, so that requests are not
// delayed.
const dropSliceDuration = 500 * time.Microsecond

func isSweep(entry directory.Register) bool { return entry.Key.Kind == directory.KindSweep }

// storeSnapshot makes next the current snapshot, and at the same instant applies its sweeps to the table (R28).
func (r *Replica) storeSnapshot(previous, next *Snapshot) {
	if next.Directory == previous.Directory || next.Directory.GetHighestSweep() == 0 {
		r.snapshot.Store(next)
		return
	}
	r.Store.Table().SetSweeps(next.Directory, func() { r.snapshot.Store(next) })
}

// restoreFreedSweeps follows the replay, which restores freed records because drops are not logged. A disk that has
// lost data may lack the marks of its sweeps, and so counts as having freed none.
func (r *Replica) restoreFreedSweeps(hasLostData bool) {
	current := r.Directory()
	if current == nil || current.GetHighestSweep() == 0 {
		return
	}
	r.dropVoidRecords(nil, r.getFreedSweeps(), func() {})
	if hasLostData {
		r.local.FreedSweeps = &sweepRuns{}
	}
}

// getFreedSweeps returns the sweeps whose void records the node has freed. The caller holds the mutex.
func (r *Replica) getFreedSweeps() sweepRuns {
	if r.local.FreedSweeps != nil {
		return *r.local.FreedSweeps
	}
	return sweepRuns{}.mergeDirectory(r.Directory())
}

// GetFreedSweep returns the mark below which the node has freed the records of the shards from firstShard to lastShard.
func (r *Replica) GetFreedSweep(firstShard int) (sweep uint64, lastShard int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run := r.getFreedSweeps().findRun(firstShard)
	return run.Sweep, min(run.LastShard, r.Directory().Manifest.ShardCount-1)
}

// ReadUnderFreedSweep calls read until GetFreedSweep returns the same before and after it, and returns that result. The
// records that read has found then have the marks of that sweep, and it covers every record that they lack.
func (r *Replica) ReadUnderFreedSweep(firstShard int, read func()) (sweep uint64, lastShard int) {
	for {
		previousSweep, previousLastShard := r.GetFreedSweep(firstShard)
		read()
		if sweep, lastShard = r.GetFreedSweep(firstShard); sweep == previousSweep && lastShard == previousLastShard {
			return sweep, lastShard
		}
	}
}

// RetainsVoidRecords reports whether the directory has a sweep that FreeVoidRecords has not covered.
func (r *Replica) RetainsVoidRecords() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.local.FreedSweeps != nil
}

// startSweepCommit is startCommit for directory registers that include a sweep. The same commit records that the
// sweep has freed nothing yet.
func (r *Replica) startSweepCommit(records []byte, apply func(), done func(error)) error {
	r.mutex.Lock()
	r.local.FreedSweeps = new(r.getFreedSweeps())
	r.pendingSweepCount++
	localRecord, err := r.encodeLocal()
	r.mutex.Unlock()
	finishCommit := func() {
		r.mutex.Lock()
		r.pendingSweepCount--
		r.mutex.Unlock()
		r.Runtime.Go(r.freeVoidTombstones)
	}
	if err == nil {
		err = r.startCommit(append(localRecord, records...), apply, func(err error) {
			finishCommit()
			done(err)
		})
	}
	if err != nil {
		finishCommit()
	}
	return err
}

// freeVoidTombstones frees the void records of a serving node at once, unless one of them is a value.
func (r *Replica) freeVoidTombstones() {
	if current := r.Snapshot(); current.State == wire.StateServing && !r.HasVoidValues() {
		_ = r.FreeVoidRecords(current.Directory) // Without its commit, the next recovery frees them again.
	}
}

// HasVoidValues reports whether the node retains a void record that is not a tombstone.
func (r *Replica) HasVoidValues() bool {
	r.mutex.Lock()
	current, freed := r.Directory(), r.getFreedSweeps()
	r.mutex.Unlock()
	sleepIfDue := r.newThrottle()
	for shard := range current.Manifest.ShardCount {
		if freed.findRun(shard).Sweep < current.GetPlacement(shard).Sweep &&
			r.Store.Table().HasVoidValue(current.GetHashRange(shard, shard), sleepIfDue) {
			return true
		}
	}
	return false
}

// FreeVoidRecords frees the records that are void under swept, a directory that the node has published. The caller has
// since merged the tables of a quorum, or found that none of those records is a value.
func (r *Replica) FreeVoidRecords(swept *directory.Directory) error {
	var previous, next sweepRuns
	record, err := r.updateLocal(func(local *localState) {
		if local.FreedSweeps == nil {
			return
		}
		previous, next = *local.FreedSweeps, local.FreedSweeps.mergeDirectory(swept)
		if r.pendingSweepCount == 0 && slices.Equal(next, next.mergeDirectory(r.Directory())) {
			local.FreedSweeps = nil
		} else if !slices.Equal(previous, next) {
			local.FreedSweeps = &next
		}
	})
	if record == nil || err != nil {
		return err
	}
	r.dropVoidRecords(previous, next, r.newThrottle())
	return r.Commit(record, nil) // It also makes the store recompute its space limits.
}

// dropVoidRecords frees the records below the sweeps that have risen from previous to next.
func (r *Replica) dropVoidRecords(previous, next sweepRuns, beforeStep func()) {
	layout := r.Directory()
	for shard := range layout.Manifest.ShardCount {
		if sweep := next.findRun(shard).Sweep; sweep > previous.findRun(shard).Sweep {
			r.Store.Table().DropVoid(layout.GetHashRange(shard, shard), sweep, beforeStep)
		}
	}
}

// newThrottle returns a function that sleeps for dropSliceDuration if that much time has passed since its last sleep.
func (r *Replica) newThrottle() (sleepIfDue func()) {
	sliceStartTime := r.Runtime.Now()
	return func() {
		if r.Runtime.Now()-sliceStartTime > dropSliceDuration {
			platform.Sleep(r.Runtime, dropSliceDuration)
			sliceStartTime = r.Runtime.Now()
		}
	}
}
