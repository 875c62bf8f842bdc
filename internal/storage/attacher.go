package storage

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// attacher is the part of the committer that changes logState.phase.
type attacher struct {
	nextTickTime time.Duration
	// endSequence follows the marked entries that Open has replayed. The store evacuates them when its node serves, or
	// at evacuationTime, because the recovery often replaces their records.
	endSequence    uint64
	evacuationTime time.Duration
	// A refused request for a slot is repeated at retryTime.
	retryTime, retryDelay time.Duration
	// tickMark, stagedSequence, cycleCount and awaitedCycle are from the last tick.
	tickMark                   logMark
	stagedSequence, cycleCount uint64
	awaitedCycle               bool
	// activeTime advances with the ticks, but not while the process is paused. Nodes that resume together would
	// otherwise all evacuate at once. lastStagingTime, nextMarkTime and the times of spans are on that clock.
	activeTime time.Duration
	// lastStagingTime is the last tick that found new stores in the log.
	lastStagingTime time.Duration
	// mark is a copy of logState.mark from the start of the current commit, and durableMark is in the commit marker.
	mark, durableMark logMark
	// needsMark makes the next commit write a batch, even an empty one.
	needsMark    bool
	nextMarkTime time.Duration
}

// advanceLog performs what is due for the host log, and returns the time of its next call. The caller holds the mutex
// of the store, and then calls HostLogOptions.RequestCycle if needsCycle is set.
func (c *committer) advanceLog(now time.Duration, groupKey uint64) (dueTime time.Duration, needsCycle bool) {
	store, log, a := c.store, &c.store.log, &c.attacher
	if store.checkWritable() != nil || (log.phase == logAttached && groupKey != log.groupKey) {
		store.startDetaching()
	}
	switch log.phase {
	case logDetached:
		return platform.NoTimeout, c.requestSlot(now, groupKey)
	case logRequested:
		c.takeSlot(now)
	case logGranted:
		c.finishAttaching()
	case logAttached:
		if now >= a.nextTickTime {
			c.runLogTick(now - a.nextTickTime)
		}
		if log.withdrawalTime != 0 && now >= log.withdrawalTime {
			log.withdrawalTime = 0
			store.queue.stopAwaitingRelay()
		}
	}
	if groupKey != 0 || store.usage.isVolumeFull {
		a.evacuationTime = 0
	}
	if log.phase == logDetaching && now >= a.evacuationTime {
		c.continueDetaching()
	}
	a.mark, store.usage.writtenBytes = log.mark, c.computeWrittenBytes()
	store.refreshLoggedBytes()
	if now >= a.nextTickTime {
		a.nextTickTime = now + logTickInterval
	}
	if store.Err() != nil {
		return platform.NoTimeout, false
	}
	if log.phase == logAttached && log.withdrawalTime != 0 {
		return min(a.nextTickTime, log.withdrawalTime), false
	}
	return a.nextTickTime, false
}

// requestSlot reports whether it has staged a request.
func (c *committer) requestSlot(now time.Duration, groupKey uint64) bool {
	store, log := c.store, &c.store.log
	// The results of replay that the segments lack have to precede every batch of the log (R28).
	if !log.hasDemand || now < c.attacher.retryTime || groupKey == 0 || log.staging == nil || log.staging.IsStaged() ||
		store.checkWritable() != nil || store.damage != nil || store.usage.isVolumeFull ||
		store.table.HasUnloggedRecords() {
		return false
	}
	log.phase, log.hasDemand = logRequested, false
	log.generation, log.groupKey = max(store.runtime.Random(), 1), groupKey
	log.staging.StageAttachment(log.generation, groupKey, store.LogSequence())
	return true
}

// takeSlot makes the manifest name the log once the relay has made the node's slot durable. In the other order, a crash
// between the two would leave a manifest without a slot, and replay could not tell that from a lost log.
func (c *committer) takeSlot(now time.Duration) {
	store, log, a := c.store, &c.store.log, &c.attacher
	switch isDurable, isAnswered := log.staging.TakeAnswer(); {
	case !isAnswered:
	case isDurable:
		log.phase, log.releaseStaging, a.retryDelay = logGranted, log.staging, 0
		log.next = logReference{generation: log.generation, directory: store.options.HostLog.Directory}
		store.maintainer.signal.Notify()
	default:
		a.retryDelay = min(max(2*a.retryDelay, minAttachmentDelay), maxAttachmentDelay)
		log.phase, a.retryTime = logDetached, now+a.retryDelay
	}
}

// finishAttaching commits an empty batch to the segments before the first entry, so that peers can detect any rollback
// (R18). Otherwise:
//  1. The node attaches, and acknowledges stores from the log. Its CommitSequence does not change.
//  2. The volume is rolled back to before the attachment.
//  3. The node starts with the CommitSequence that its peers know, and with no LogSequence to compare.
func (c *committer) finishAttaching() {
	store, log, a := c.store, &c.store.log, &c.attacher
	switch {
	case log.durable != log.next:
	case a.durableMark.generation != log.generation:
		log.mark, a.needsMark = logMark{generation: log.generation}, true
		store.progress.logSequence.CompareAndSwap(0, 1)
	default:
		log.phase, a.lastStagingTime = logAttached, a.activeTime
	}
}

// runLogTick is the periodic check of an attached store. It takes a batch back from a relay that is late, detaches an
// idle store, and schedules markers and evacuations. A timer for each batch would cost more than the batch.
func (c *committer) runLogTick(tickDelay time.Duration) {
	store, log, queue, a := c.store, &c.store.log, &c.store.queue, &c.attacher
	a.activeTime += logTickInterval + min(tickDelay, logTickInterval)
	now := a.activeTime
	if log.mark != a.tickMark {
		a.tickMark, a.lastStagingTime = log.mark, now
	}
	lacksCycle := queue.awaitsCycle && a.awaitedCycle && log.cycleCount == a.cycleCount
	if log.stagedSequence == a.stagedSequence && (queue.cycleBatch != nil || lacksCycle) {
		queue.stopAwaitingRelay() // The relay is late by at least a tick.
	}
	a.stagedSequence, a.cycleCount, a.awaitedCycle = log.stagedSequence, log.cycleCount, queue.awaitsCycle
	isIdle := now > a.lastStagingTime+idleRetentionCount*store.options.HostLog.Retention
	if isIdle || log.staging.IsRevoked(log.generation) {
		store.startDetaching()
		return
	}
	if log.mark != a.durableMark && (now >= a.nextMarkTime || store.progress.needsFrequentMarks.Load()) {
		a.needsMark, a.nextMarkTime = true, now+platform.AddJitter(store.runtime, logMarkDelay)
	}
	c.scheduleEvacuation(now)
}

// continueDetaching takes the next step of logDetaching. It evacuates all entries, removes the generation from the
// commit marker, and then from the manifest. The caller holds the mutex of the store.
func (c *committer) continueDetaching() {
	store, log, a := c.store, &c.store.log, &c.attacher
	switch {
	case len(log.spans) > 0 || store.queue.cycleBatch != nil:
		c.startEvacuation(len(log.spans))
	case a.durableMark != logMark{} || log.mark.sequence > 0:
		// The marker is cleared first. After a crash, replay would take a marker with a generation that the manifest
		// lacks for evidence of an outdated manifest.
		log.mark, a.needsMark = logMark{}, true
	case a.needsMark || log.durable != log.next:
	case log.next != logReference{}:
		log.mark, log.next = logMark{}, logReference{}
		store.maintainer.signal.Notify()
	default:
		log.phase = logDetached
		store.notifyWaiters()
	}
}

// endGeneration precedes the first request of a store that has replayed the log. It makes every later replay ignore the
// entries that this one has not seen. Otherwise:
//  1. The relay is paused with the node's batch in its buffer.
//  2. The node restarts, and a reclamation raises the fence above that batch.
//  3. The relay resumes and writes the batch, which the next replay would load past the fence.
func (c *committer) endGeneration() error {
	store, log := c.store, &c.store.log
	if !store.IsAttached() || store.Err() != nil {
		return nil
	}
	if store.Damage() != nil {
		return c.detach()
	}
	c.usage = store.getUsage()
	if err := c.evacuateSpans(1); err != nil { // These entries have no marker.
		return err
	}
	store.updateState(func() { log.next.endSequence = c.attacher.endSequence })
	store.maintainer.signal.Notify()
	store.waitUntil(func() bool { return log.durable == log.next || store.Err() != nil })
	c.attacher.evacuationTime = store.runtime.Now() + store.options.HostLog.Retention
	return nil
}

// detach returns when the manifest no longer names the log, or the store has failed. It takes no request meanwhile.
func (c *committer) detach() error {
	store, log := c.store, &c.store.log
	for pauseEndTime := store.runtime.Now() + maxDetachmentDelay; store.Err() == nil; {
		var isDetached bool
		store.waitUntil(func() bool {
			if log.phase == logDetaching {
				c.continueDetaching()
			}
			c.usage, c.attacher.mark, isDetached = store.usage, log.mark, log.phase == logDetached
			return isDetached || c.hasLogWork() || store.Err() != nil
		})
		if isDetached || store.Err() != nil {
			break
		}
		// The nodes of a host detach together, and would otherwise fill the queue of a disk that others may share.
		dueTime := min(max(c.nextBulkTime, c.evacuation.stepTime), pauseEndTime)
		if pause := dueTime - store.runtime.Now(); pause > evacuationPause {
			platform.Sleep(store.runtime, pause)
		}
		if err := c.commitUrgentEvacuation(); err != nil {
			return err
		}
	}
	return nil
}

// hasLogWork reports whether the host log needs a batch, even without requests.
func (c *committer) hasLogWork() bool { return c.evacuation.spanCount > 0 || c.attacher.needsMark }
