package watch

import "slices"

// shardStride spreads the reads of a walk over the groups, which own consecutive shards. As a prime above
// directory.MaxShardCount, it reaches every shard.
const shardStride = 40_507

// snapshot is the current state of the selectors of one Add. It reads each of their names once, after the Add.
type snapshot struct {
	// remainingCount counts its walks and its waiters.
	remainingCount int
	// markerCount is the number of EventSynced that end it. It includes those of the snapshots that it has replaced.
	markerCount int
	isReplaced  bool
	// unserved holds its single names whose owner has had no quorum of open streams so far. Their reads can succeed
	// although the members refuse every stream, so they delay the EventSynced.
	unserved []*subscription
}

// waiter is one name of a snapshot.
type waiter struct {
	snapshot     *snapshot
	subscription *subscription
	entry        *entry
}

func (w waiter) isObsolete() bool { return w.snapshot.isReplaced || w.subscription.topic == nil }

// walk collects the entries of a prefix, for each shard once its groups have listed them.
type walk struct {
	snapshot     *snapshot
	subscription *subscription
	// isPending has an element for each shard of the topic. pendingCount of them are set.
	isPending    []bool
	pendingCount int
	nextIndex    int
}

// snapshotState is the state of the snapshots of one watcher. It belongs to the engine's task.
type snapshotState struct {
	snapshots fifo[*snapshot]
	walks     []*walk
	// backlog holds the waiters that have no read yet. At most window others have one.
	backlog              fifo[waiter]
	readingCount, window int
	// These report that the watcher is in snapshotter.active or in snapshotter.blocked.
	isActive, isBlocked bool
}

// snapshotter advances each snapshot as fast as its consumer takes the events, so that a snapshot can be larger than
// the limit on pending events.
type snapshotter struct {
	*taskContext
	reader    *reader
	publisher *publisher
	// active holds the watchers that may be able to continue, and blocked those that await a stream or listing.
	active  fifo[*Watcher]
	blocked []*Watcher
	// scannedCount is the work of this iteration.
	scannedCount int
}

// startSnapshot delivers the current state of subscriptions, all of which w has, between two markers.
func (f *snapshotter) startSnapshot(w *Watcher, subscriptions []*subscription) *snapshot {
	f.sequence++
	started := &snapshot{remainingCount: len(subscriptions), markerCount: 1}
	for _, current := range subscriptions {
		current.startSequence = f.sequence
		shared := current.topic
		if !shared.IsPrefix {
			w.backlog.push(waiter{started, current, f.reader.getEntry(f.reader.makeLookup(shared.Name), shared.Name)})
			if !f.isServed(current) {
				started.unserved = append(started.unserved, current)
			}
			continue
		}
		shardCount := shared.lastShard - shared.firstShard + 1
		current.walk = &walk{
			snapshot: started, subscription: current, isPending: slices.Repeat([]bool{true}, shardCount),
			pendingCount: shardCount,
		}
		w.walks = append(w.walks, current.walk)
		shared.requestBarrier(f.sequence)
	}
	w.snapshots.push(started)
	f.publisher.stageDelivery(w, delivery{version: snapshotMarker})
	f.activateWatcher(w)
	return started
}

// restartSnapshots replaces the snapshots of w with one of all its subscriptions.
func (f *snapshotter) restartSnapshots(w *Watcher) {
	markerCount := 0
	for w.snapshots.len() > 0 {
		replaced := w.snapshots.pop()
		replaced.isReplaced, markerCount = true, markerCount+replaced.markerCount
	}
	w.walks, w.backlog = nil, fifo[waiter]{}
	f.startSnapshot(w, w.listSubscriptions()).markerCount += markerCount
}

func (f *snapshotter) activateWatcher(w *Watcher) {
	if !w.isActive {
		w.isActive = true
		f.active.push(w)
	}
}

func (f *snapshotter) blockWatcher(w *Watcher) {
	if !w.isBlocked {
		w.isBlocked, f.blocked = true, append(f.blocked, w)
	}
}

// unblockWatchers follows a change of the streams or of their listed barriers.
func (f *snapshotter) unblockWatchers() {
	for _, w := range f.blocked {
		w.isBlocked = false
		f.activateWatcher(w)
	}
	f.blocked = nil
}

// finishWaiter passes the result of its read to ended. result is nil if the read has failed.
func (f *snapshotter) finishWaiter(ended waiter, result *version) {
	w := ended.subscription.watcher
	w.readingCount--
	f.activateWatcher(w)
	switch {
	case ended.isObsolete():
	case result == nil:
		w.backlog.push(ended)
		return
	case result.kind == EventPut && ended.entry.changeSequence < ended.subscription.startSequence:
		w.window = max(snapshotBytes/result.countBytes(), 1)
		if !f.publisher.hasRoom(w, maxSnapshotBytes) {
			w.backlog.push(ended)
			return
		}
		f.publisher.stageDelivery(w, delivery{ended.subscription, result})
	}
	ended.snapshot.remainingCount--
}

// advanceWatchers requests the next reads of the active watchers, and ends their complete snapshots.
func (f *snapshotter) advanceWatchers() {
	f.scannedCount = 0
	for remainingCount := f.active.len(); remainingCount > 0 && f.scannedCount < maxScannedCount; remainingCount-- {
		w := f.active.pop()
		w.isActive = false
		f.advanceWatcher(w)
		for w.snapshots.len() > 0 && f.canEndSnapshot(w, *w.snapshots.peek(0)) {
			for range w.snapshots.pop().markerCount {
				f.publisher.stageDelivery(w, delivery{version: syncedMarker})
			}
		}
	}
	if f.active.len() > 0 {
		f.wakeAt(f.now)
	}
}

// canEndSnapshot reports whether current, a snapshot of w, is complete. It blocks w if only streams are missing.
func (f *snapshotter) canEndSnapshot(w *Watcher, current *snapshot) bool {
	if current.remainingCount > 0 {
		return false
	}
	if current.unserved = slices.DeleteFunc(current.unserved, f.isServed); len(current.unserved) > 0 {
		f.blockWatcher(w)
	}
	return len(current.unserved) == 0
}

// isServed reports whether a subscription to a single name has been removed, or has a quorum of open streams.
func (f *snapshotter) isServed(current *subscription) bool {
	return current.topic == nil || f.reader.groups.owners[current.topic.firstShard].hasOpenQuorum()
}

func (f *snapshotter) advanceWatcher(w *Watcher) {
	if w.backlog.len() == 0 && len(w.walks) == 0 {
		return
	}
	w.needsRoom.Store(true) // It precedes the check, so that a concurrent Take is not missed.
	if !f.publisher.hasRoom(w, snapshotBytes) {
		return
	}
	w.needsRoom.Store(false)
	w.walks = slices.DeleteFunc(w.walks, func(current *walk) bool { return f.advanceWalk(w, current) })
	isInterrupted := !f.canCollect(w)
	for ; w.backlog.len() > 0 && w.readingCount < w.window; f.scannedCount++ {
		if next := w.backlog.pop(); next.isObsolete() || next.entry.has(flagRemoved) {
			next.snapshot.remainingCount--
		} else {
			w.readingCount++
			f.reader.addWaiter(next)
		}
	}
	switch {
	case len(w.walks) == 0:
	case isInterrupted && w.readingCount < w.window:
		f.activateWatcher(w)
	default:
		f.blockWatcher(w)
	}
}

func (f *snapshotter) canCollect(w *Watcher) bool {
	return w.backlog.len() < w.window && f.scannedCount < maxScannedCount
}

// advanceWalk collects the listed shards of current until w has a window of waiters.
func (f *snapshotter) advanceWalk(w *Watcher, current *walk) (hasEnded bool) {
	owner := current.subscription
	for range current.isPending {
		if owner.topic == nil || current.pendingCount == 0 || !f.canCollect(w) {
			break
		}
		index := current.nextIndex
		current.nextIndex = (index + shardStride) % len(current.isPending)
		shard, barrier := owner.topic.firstShard+index, max(owner.startSequence, owner.topic.barrier)
		if current.isPending[index] && f.reader.groups.hasListed(shard, barrier) {
			current.isPending[index] = false
			current.pendingCount--
			f.collectShard(current, shard)
		}
	}
	hasEnded = owner.topic == nil || current.pendingCount == 0
	if hasEnded {
		owner.walk = nil
		current.snapshot.remainingCount--
	}
	return hasEnded
}

func (f *snapshotter) collectShard(current *walk, shard int) {
	owner := current.subscription
	f.scannedCount += 1 + f.reader.table.shards[shard].entryCount
	for candidate := range f.reader.table.entries(shard) {
		if owner.selector.Matches(candidate.getName()) {
			owner.watcher.backlog.push(waiter{current.snapshot, owner, candidate})
			current.snapshot.remainingCount++
		}
	}
}
