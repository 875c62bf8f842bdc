// Package watch reports the changes of names to watchers. docs/internals/watches.md has the rules (R34).
//
// A group has no common log to follow. One member's record may belong to a write that never completes, and one member
// may miss a write that does. Each member therefore only sends hints: the name and tag of each record that changes. The
// Engine then reads the name from a quorum, so every event is the result of an ordinary linearizable read.
//
// A watcher selects names or prefixes. For a new selector, each member first sends a listing: the hints of all existing
// records that match. The watcher then gets a snapshot: the current value of each of those names.
//
// One Engine serves all watchers of a coordinator, on one task. Each iteration passes its input through these parts, of
// which each refers only to those above it:
//
//	groupTable   keeps a stream of hints from each member of each group that can hold a watched name
//	topicTable   holds each distinct selector once, and subscribes the groups to it
//	reader       keeps the tag of each watched name, and reads the names with a newer hint
//	cleaner      reads names again after a sweep, and removes those that are no longer watched
//	publisher    appends events to the queues of the watchers
//	snapshotter  reads the current state for each new subscription, as fast as its consumer takes the events
package watch

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Config holds the limits of an Engine. A zero field has a default.
type Config struct {
	// MaxPendingBytes bounds the events that one watcher has not taken. It should be at least 32 MiB.
	MaxPendingBytes int
	// MaxTotalPendingBytes bounds those of all watchers, in which a value above 1 KiB counts once. The watcher with the
	// most ends.
	MaxTotalPendingBytes int
	// MaxTableBytes bounds the watched names and the subscriptions. The watchers of the largest selector end.
	MaxTableBytes int
}

// Stats describes an Engine.
type Stats struct {
	WatcherCount, SelectorCount int
	// NameCount includes the deleted names whose tombstones have not been reclaimed.
	NameCount int
	// TableBytes and PendingBytes are what Config.MaxTableBytes and Config.MaxTotalPendingBytes bound.
	TableBytes, PendingBytes int
	// StreamCount counts the open streams, and StalledGroupCount the watched groups with fewer than three that count.
	StreamCount, StalledGroupCount int
	// The remaining fields are cumulative.
	FrameCount, HintCount, ReadCount, StreamRestartCount uint64
}

// taskContext is the state that the parts of the engine's task share.
type taskContext struct {
	config  Config
	runtime platform.Runtime
	source  *coordinator.Coordinator
	client  *cluster.Client
	inbox   *inbox

	// now is the start of the iteration, and wakeTime the earliest timer that it has set.
	now, wakeTime time.Duration
	directory     *directory.Directory
	// sequence orders the starts of snapshots, the barriers and the changes.
	sequence uint64
	stats    Stats
}

func (c *taskContext) wakeAt(dueTime time.Duration) { c.wakeTime = min(c.wakeTime, dueTime) }

// isDue reports whether dueTime has been reached, and otherwise sets a timer for it.
func (c *taskContext) isDue(dueTime time.Duration) bool {
	if c.now < dueTime {
		c.wakeAt(dueTime)
	}
	return c.now >= dueTime
}

// Engine shares streams and reads among watchers. It is safe for concurrent use.
type Engine struct {
	task        taskContext
	groups      groupTable
	topics      topicTable
	reader      reader
	cleaner     cleaner
	publisher   publisher
	snapshotter snapshotter
	watchers    []*Watcher

	statsMutex sync.Mutex
	stats      Stats
}

// NewEngine returns an Engine that reads through source. It has no task and no connection until the first Add.
func NewEngine(source *coordinator.Coordinator, config Config) *Engine {
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, DefaultMaxPendingBytes)
	config.MaxTotalPendingBytes = cmp.Or(config.MaxTotalPendingBytes, defaultMaxTotalPendingBytes)
	config.MaxTableBytes = cmp.Or(config.MaxTableBytes, defaultMaxTableBytes)
	runtime := source.Cluster().Pool.Runtime
	e := &Engine{task: taskContext{config: config, runtime: runtime, source: source, client: source.Cluster()}}
	task := &e.task
	task.inbox = &inbox{signal: runtime.NewSignal(), start: func() { runtime.Go(e.run) }}
	e.groups = groupTable{taskContext: task, byID: make(map[directory.GroupID]*group)}
	e.topics = topicTable{taskContext: task, groups: &e.groups}
	e.reader = reader{taskContext: task, groups: &e.groups, topics: &e.topics, waiters: make(map[*entry][]waiter)}
	e.cleaner = cleaner{taskContext: task, reader: &e.reader}
	e.publisher.taskContext = task
	e.snapshotter = snapshotter{taskContext: task, reader: &e.reader, publisher: &e.publisher}
	return e
}

// NewWatcher returns a Watcher without selectors. notify is called on the engine's task, with no lock held, when Take
// may have something new. It must not block.
func (e *Engine) NewWatcher(notify func()) *Watcher {
	w := &Watcher{inbox: e.task.inbox, notify: notify, snapshotState: snapshotState{window: initialSnapshotWindow}}
	w.queue.totalBytes = &e.publisher.totalBytes
	return w
}

// Stats returns the state after the last iteration.
func (e *Engine) Stats() Stats {
	e.statsMutex.Lock()
	defer e.statsMutex.Unlock()
	stats := e.stats
	stats.PendingBytes = int(e.publisher.totalBytes.Load())
	return stats
}

// Close ends all watchers with register.ErrClosed, in the background.
func (e *Engine) Close() { e.task.inbox.close() }

func (e *Engine) run() {
	task := &e.task
	task.directory = task.client.Directory()
	shardCount := task.directory.Manifest.ShardCount
	e.reader.table.shards, e.cleaner.passes = make([]shardIndex, shardCount), make([]pass, shardCount)
	e.groups.applyDirectory(false)
	var taken input
	var pacedTime time.Duration
	for pause := task.runtime.NewSignal(); ; {
		taken = task.inbox.takeInput(taken)
		task.now, task.wakeTime = task.runtime.Now(), platform.NoTimeout
		if taken.isClosed {
			e.shutDown(taken.commands)
			return
		}
		e.runIteration(&taken)
		pacedTime = max(pacedTime, task.now-maxIterationBurst*iterationInterval) + iterationInterval
		if delay := pacedTime - task.runtime.Now(); delay > 0 {
			pause.Wait(delay)
		}
		timeout := platform.NoTimeout
		if task.wakeTime != platform.NoTimeout {
			timeout = max(task.wakeTime-task.runtime.Now(), 0)
		}
		task.inbox.signal.Wait(timeout)
	}
}

func (e *Engine) runIteration(taken *input) {
	e.applyDirectory() // It follows takeInput, so it is no older than the directory of any result.
	for _, next := range taken.commands {
		e.applyCommand(next)
	}
	for _, batch := range taken.batches {
		e.applyResults(batch)
	}
	offset := 0
	for _, end := range taken.frameEnds {
		e.applyFrame(end, taken.frames[offset:end.offset])
		offset = end.offset
	}
	e.reader.runTimers()
	e.cleaner.runPasses()
	if e.groups.updateBarriers() {
		e.snapshotter.unblockWatchers()
	}
	e.snapshotter.advanceWatchers()
	e.enforceLimits()
	e.publisher.publishDeliveries()
	e.groups.maintainStreams()
	e.reader.startReads()
	e.publishStats()
}

func (e *Engine) shutDown(commands []command) {
	e.groups.closeStreams()
	for _, unapplied := range commands {
		unapplied.watcher.fail(register.ErrClosed)
	}
	for _, w := range e.watchers {
		w.fail(register.ErrClosed)
	}
}

func (e *Engine) applyDirectory() {
	previous, current := e.task.directory, e.task.client.Directory()
	if current == previous {
		return
	}
	isRebuilt := current.Manifest.ClusterID != previous.Manifest.ClusterID
	e.task.directory = current
	e.groups.applyDirectory(isRebuilt)
	e.topics.followMoves(previous)
	e.cleaner.followSweeps(previous)
	if isRebuilt { // Any name may have lost versions (R19). The snapshots read them all.
		for _, w := range e.watchers {
			e.snapshotter.restartSnapshots(w)
		}
	}
}

func (e *Engine) applyCommand(next command) {
	w := next.watcher
	switch next.kind {
	case commandAdd:
		e.addSubscriptions(w, next.subscriptions)
		return
	case commandClose:
		e.unregisterWatcher(w)
	default:
	}
	for _, removed := range next.subscriptions {
		if unused := e.topics.removeSubscription(removed); unused != nil {
			e.cleaner.removeTopic(unused)
		}
	}
	e.snapshotter.activateWatcher(w)
}

func (e *Engine) addSubscriptions(w *Watcher, subscriptions []*subscription) {
	if !w.isRegistered {
		w.isRegistered, w.index, e.watchers = true, len(e.watchers), append(e.watchers, w)
	}
	selectorBytes := e.topics.selectorBytes
	for _, added := range subscriptions {
		if _, exists := e.topics.topics.Get(added.selector); !exists {
			selectorBytes += added.selector.CountBytes()
		}
	}
	if selectorBytes > maxSelectorBytes {
		w.fail(fmt.Errorf("%w: the distinct names and prefixes of all watchers would need %d bytes, the limit is %d",
			ErrLimit, selectorBytes, maxSelectorBytes))
		return
	}
	for _, added := range subscriptions {
		e.topics.addSubscription(added)
	}
	e.snapshotter.startSnapshot(w, subscriptions)
}

func (e *Engine) unregisterWatcher(w *Watcher) {
	if w.isRegistered {
		lastIndex := len(e.watchers) - 1
		last := e.watchers[lastIndex]
		e.watchers[w.index], last.index = last, w.index
		e.watchers, w.isRegistered = slices.Delete(e.watchers, lastIndex, lastIndex+1), false
	}
}

func (e *Engine) applyFrame(end frameEnd, frame []byte) {
	s := end.source.stream
	if s.link != end.source {
		return
	}
	if end.isClosed {
		e.groups.endStream(s, nil)
		return
	}
	e.task.stats.FrameCount++
	hints, err := s.handleFrame(frame, e.task.now)
	if err == nil {
		e.reader.applyHints(hints, s.memberIndex)
		return
	}
	e.groups.endStream(s, err)
	if err := s.group.checkRefusals(); err != nil {
		for _, refused := range s.group.topics.All() {
			failWatchers(refused, err)
		}
	}
}

func failWatchers(failed *topic, cause error) {
	for _, current := range failed.subscriptions {
		current.watcher.fail(cause)
	}
}

func (e *Engine) publishStats() {
	stats := &e.task.stats
	stats.WatcherCount, stats.SelectorCount = len(e.watchers), e.topics.topics.Len()
	stats.NameCount, stats.TableBytes = e.reader.table.entryCount, e.countTableBytes()
	e.statsMutex.Lock()
	defer e.statsMutex.Unlock()
	e.stats = *stats
}
