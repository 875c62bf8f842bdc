package watch

import (
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// chunkLength is the number of entries whose cache misses overlap.
const chunkLength = 32

// readQueue holds the entries of one group that need a read of one priority. It may hold an entry that no longer does.
type readQueue struct {
	entries       fifo[*entry]
	isUrgent      bool
	inFlightCount int
	retryTime     time.Duration
}

// readBatch is a call that reads entries of one readQueue.
type readBatch struct {
	coordinator.Call
	queue   *readQueue
	entries []*entry
	// waiters holds the snapshots that waited for each entry when the batch started. It may be shorter than entries.
	waiters [][]waiter
	// cluster is the one that the engine knew at that time.
	cluster       directory.ClusterID
	reservedBytes atomic.Int64
}

type timedEntry struct {
	*entry
	dueTime time.Duration
}

// reader turns hints into reads. A name has one read at a time, so its results are in the order of its versions.
type reader struct {
	*taskContext
	groups *groupTable
	topics *topicTable
	table  table
	// delayed holds the entries that fewer than three members may have hinted, and unreached those whose last read has
	// stayed below their hint.
	delayed, unreached fifo[timedEntry]
	// waiters holds the snapshots that need the next read of an entry.
	waiters     map[*entry][]waiter
	freeBatches []*readBatch
	resultBytes atomic.Int64
}

func (r *reader) makeLookup(name string) lookup {
	hash := r.directory.Manifest.Hasher.HashNameString(name)
	return lookup{hash: hash, shard: r.directory.GetShard(hash)}
}

// getEntry returns the entry of name, which it adds if a topic selects it. Otherwise it returns nil.
func (r *reader) getEntry(key lookup, name string) *entry {
	if found := r.table.findEntry(key, name); found != nil {
		return found
	}
	topics := r.topics.matchTopics(name)
	if len(topics) == 0 {
		return nil
	}
	added := r.table.addEntry(key, name)
	if !isCovered(topics, key.shard) {
		added.flags = flagUnread
	}
	return added
}

func (r *reader) removeEntry(removed *entry) {
	r.table.removeEntry(removed, r.directory.Manifest.Hasher.HashNameString(removed.getName()))
}

// applyHints records the hints of one frame from the member with memberIndex.
func (r *reader) applyHints(hints []byte, memberIndex int) {
	var chunk [chunkLength]wire.Hint
	var lookups [chunkLength]lookup
	for len(hints) > 0 {
		length := 0
		for ; length < chunkLength && len(hints) > 0; length++ {
			chunk[length], hints = wire.CutHint(hints)
			lookups[length] = r.makeLookup(chunk[length].Name())
		}
		r.table.prefetchEntries(lookups[:length])
		for index, hint := range chunk[:length] {
			if target := r.getEntry(lookups[index], hint.Name()); target != nil {
				r.applyHint(target, hint.Tag(), quorum.SetOf(memberIndex))
			}
		}
		r.stats.HintCount += uint64(length)
	}
}

func (r *reader) applyHint(target *entry, tag register.Tag, member quorum.Set) {
	if !target.tag.Less(tag) {
		return
	}
	if comparison := tag.Compare(target.hint); comparison > 0 {
		target.hint, target.highestHinters = tag, member
	} else if comparison == 0 {
		target.highestHinters |= member
	}
	target.hinters |= member
	target.flags |= flagHinted
	if !target.has(flagUnread | flagReading) {
		r.scheduleHintedRead(target)
	}
}

// scheduleHintedRead reads at once if three members have hinted a newer version, because the read must then return one.
// Otherwise it waits for hintDelay. The first hint of a write usually precedes its completion, so a read at that time
// would often return the old version, and have to be repeated.
func (r *reader) scheduleHintedRead(target *entry) {
	if target.hinters.IsQuorum() {
		r.requestRead(target, flagUrgent)
	} else if !target.has(flagDelayed) {
		target.flags |= flagDelayed
		r.delayed.push(timedEntry{target, r.now + hintDelay})
	}
}

// requestRead makes a read of target start, after its current one. priority is flagUrgent or 0.
func (r *reader) requestRead(target *entry, priority entryFlags) {
	isQueued := target.flags&(flagNeedsRead|priority) == flagNeedsRead|priority
	target.flags |= flagNeedsRead | priority
	if !isQueued && !target.has(flagReading) {
		r.queueEntry(target)
	}
}

func (r *reader) queueEntry(target *entry) {
	if owner := r.groups.owners[target.shard]; target.has(flagUrgent) {
		owner.changeReads.entries.push(target)
	} else {
		owner.backgroundReads.entries.push(target)
	}
}

// addWaiter passes the result of a read that has yet to start to waiting.
func (r *reader) addWaiter(waiting waiter) {
	r.waiters[waiting.entry] = append(r.waiters[waiting.entry], waiting)
	waiting.entry.flags |= flagHasWaiters
	r.requestRead(waiting.entry, 0)
}

// recheckEntry discards the hints of target, asks the members to hint its current record, and reads it again. It
// repeats for as long as a member holds a version that reads do not reach. If the engine stopped after one read:
//  1. It has streams from A, B and C. A write reaches only A, which sends a hint.
//  2. The read asks B, C and D, and returns the old version.
//  3. The write completes at D and E. No further hint arrives, and the watcher never learns of it.
//
// The repetition ends when that member has lost or swept its record. The entry stays in the table until the read has
// ended.
func (r *reader) recheckEntry(target *entry) {
	target.clearHint()
	for _, g := range r.groups.listGroups(int(target.shard), int(target.shard)) {
		g.queueCommand(wire.WatchList, Selector{Name: target.getName()})
	}
	r.requestRead(target, 0)
}

// runTimers acts on the entries whose delay has passed.
func (r *reader) runTimers() {
	for r.delayed.len() > 0 && r.isDue(r.delayed.peek(0).dueTime) {
		if r.delayed.len() > chunkLength {
			prefetch.Value(r.delayed.peek(chunkLength).entry)
		}
		due := r.delayed.pop()
		due.flags &^= flagDelayed
		if due.has(flagHinted) && !due.has(flagReading|flagRemoved) {
			r.requestRead(due.entry, flagUrgent)
		}
	}
	for r.unreached.len() > 0 && r.isDue(r.unreached.peek(0).dueTime) {
		due := r.unreached.pop()
		due.flags &^= flagAwaitsRecheck
		if !due.hint.IsZero() && !due.has(flagRemoved) {
			r.recheckEntry(due.entry)
		}
	}
}

// startReads submits the queued reads, in one call per group so that a group without a quorum delays no other.
func (r *reader) startReads() {
	share := max(maxBackgroundReadCount/r.groups.ownerCount, minGroupBackgroundReadCount)
	unusedCount := maxBackgroundReadCount
	for _, g := range r.groups.groups {
		unusedCount -= g.backgroundReads.inFlightCount
	}
	for _, g := range r.groups.groups {
		r.drainQueue(&g.changeReads, maxChangeReadCount)
		availableCount := g.backgroundReads.inFlightCount + unusedCount
		r.drainQueue(&g.backgroundReads, min(max(share, availableCount), maxGroupBackgroundReadCount))
		unusedCount = availableCount - g.backgroundReads.inFlightCount
	}
}

func (r *reader) drainQueue(queue *readQueue, maxInFlightCount int) {
	for queue.entries.len() > 0 && queue.inFlightCount < maxInFlightCount && r.isDue(queue.retryTime) {
		batch := r.acquireBatch(queue)
		maxLength := min(maxBatchLength, maxInFlightCount-queue.inFlightCount)
		for queue.entries.len() > 0 && len(batch.entries) < maxLength {
			if target := queue.entries.pop(); target.has(flagNeedsRead) && !target.has(flagReading) {
				r.addRead(batch, target)
			}
		}
		if len(batch.entries) == 0 {
			r.releaseBatch(batch)
			return
		}
		queue.inFlightCount += len(batch.entries)
		r.stats.ReadCount += uint64(len(batch.entries))
		r.source.Submit(&batch.Call)
	}
}

func (r *reader) addRead(batch *readBatch, target *entry) {
	index := len(batch.entries)
	if target.has(flagHasWaiters) {
		batch.waiters = append(batch.waiters, make([][]waiter, index-len(batch.waiters))...)
		batch.waiters = append(batch.waiters, r.waiters[target])
		delete(r.waiters, target)
	}
	target.flags = target.flags&^(flagNeedsRead|flagUrgent|flagHinted|flagHasWaiters) | flagReading
	batch.entries = append(batch.entries, target)
	if index < cap(batch.Operations) {
		batch.Operations = batch.Operations[:index+1] // The operation keeps its buffer.
	} else {
		batch.Operations = append(batch.Operations, coordinator.Operation{Kind: coordinator.KindGet})
	}
	batch.Operations[index].Name = target.getName()
}

func (r *reader) acquireBatch(queue *readQueue) (batch *readBatch) {
	if lastIndex := len(r.freeBatches) - 1; lastIndex >= 0 {
		batch, r.freeBatches = r.freeBatches[lastIndex], r.freeBatches[:lastIndex]
	} else {
		batch = new(readBatch)
		batch.Done = func() { r.inbox.postBatch(batch) }
		batch.ReserveResult = func(valueBytes int) bool {
			if r.resultBytes.Load() >= maxResultBytes {
				return false
			}
			batch.reservedBytes.Add(int64(valueBytes))
			r.resultBytes.Add(int64(valueBytes))
			return true
		}
	}
	batch.queue, batch.cluster = queue, r.directory.Manifest.ClusterID
	return batch
}

func (r *reader) releaseBatch(batch *readBatch) {
	batch.queue.inFlightCount -= len(batch.entries)
	r.resultBytes.Add(-batch.reservedBytes.Swap(0))
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; cap(operation.Value) > maxCopiedValueBytes {
			operation.Value = nil
		}
	}
	clear(batch.entries)
	clear(batch.waiters)
	batch.entries, batch.waiters, batch.Operations = batch.entries[:0], batch.waiters[:0], batch.Operations[:0]
	if len(r.freeBatches) < maxFreeBatchCount {
		r.freeBatches = append(r.freeBatches, batch)
	}
}

// retryRead ends a read of target, from queue, that has no result.
func (r *reader) retryRead(target *entry, queue *readQueue) {
	queue.retryTime = r.now + readRetryDelay
	if !target.has(flagRemoved) {
		target.flags |= flagNeedsRead
		if queue.isUrgent {
			target.flags |= flagUrgent
		}
	}
	r.releaseEntry(target)
}

// releaseEntry ends the read of target, and queues the next one if it has been requested.
func (r *reader) releaseEntry(target *entry) {
	target.flags &^= flagReading
	if target.has(flagNeedsRead) {
		r.queueEntry(target)
	}
}

// finishRead records the result of a read of target, and decides what the entry needs next.
func (r *reader) finishRead(target *entry, tag register.Tag, exists bool) {
	hasFallen := tag.Less(target.tag)
	target.tag, target.flags = tag, target.flags&^(flagExists|flagUnread)
	if exists {
		target.flags |= flagExists
	}
	r.releaseEntry(target)
	switch {
	case target.has(flagRemoved):
	case hasFallen: // After a sweep, a Create has a lower tag than the Delete, so its hints may have been ignored.
		r.recheckEntry(target)
	case !tag.Less(target.hint):
		target.clearHint()
		if tag.IsZero() && !target.has(flagNeedsRead) && !r.isSelectedByName(target) {
			r.removeEntry(target)
		}
	case target.has(flagHinted):
		target.hinters = target.highestHinters
		r.scheduleHintedRead(target)
	default: // The write can still complete at two members whose streams are missing.
		target.hinters = target.highestHinters
		if !target.has(flagAwaitsRecheck) {
			target.flags |= flagAwaitsRecheck
			r.unreached.push(timedEntry{target, r.now + recheckDelay})
		}
	}
}

// isSelectedByName reports whether a topic has the name of target, whose entry then stays while the name is absent.
func (r *reader) isSelectedByName(target *entry) bool {
	_, exists := r.topics.topics.Get(Selector{Name: target.getName()})
	return exists
}
