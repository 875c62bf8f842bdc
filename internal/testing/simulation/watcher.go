package simulation

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/watch"
)

const watchEventCountName = "outcome: watch event"

// watchEngine is the engine of one client.
type watchEngine struct {
	*watch.Engine
	client *client
	// startTime is the logical time before which the engine has started no read.
	startTime int64
}

func (c *client) startWatchEngine(config watch.Config) *watchEngine {
	return &watchEngine{watch.NewEngine(c.coordinator, config), c, c.cluster.recorder.advanceClock()}
}

// watcher is a consumer that checks the promises of R34.
//
// It adds each event to the history as a Get that ends with its delivery, so no later read may be older. Its state at
// an EventSynced is a Get of each name that began with the watch.
type watcher struct {
	*watch.Watcher
	engine    *watchEngine
	selectors []watch.Selector
	addTime   int64
	// isPaused leaves the events in their queue. wasPaused reports that it may hold some from that time.
	isPaused, wasPaused bool

	states map[string]watchedState
	// events omits the markers, which the next two fields count.
	events                     []watch.Event
	snapshotCount, syncedCount int
	// err has ended the watcher. It fails the simulation unless expectsError is set.
	err          error
	expectsError bool
}

// watchedState is the last event of one name.
type watchedState struct {
	watch.Event
	// readEndTime is a logical time before which the read of the next event has not started.
	readEndTime   int64
	snapshotCount int
}

// startWatcher watches selectors, no two of which match the same name.
func (e *watchEngine) startWatcher(selectors ...watch.Selector) *watcher {
	c := e.client.cluster
	w := &watcher{engine: e, selectors: selectors, addTime: c.recorder.advanceClock()}
	w.Watcher, w.states = e.NewWatcher(w.takeEvents), make(map[string]watchedState)
	c.tracef("%s: watch %v", e.client.Address, selectors)
	c.Fail(w.Add(selectors...))
	return w
}

func (w *watcher) isSynced() bool { return w.syncedCount > 0 && w.syncedCount == w.snapshotCount }

func (w *watcher) isSelected(name string) bool {
	return slices.ContainsFunc(w.selectors, func(key watch.Selector) bool { return key.Matches(name) })
}

func (w *watcher) pause() { w.isPaused, w.wasPaused = true, true }

func (w *watcher) resume() {
	w.isPaused = false
	w.takeEvents()
}

func (w *watcher) stop() {
	w.expectsError = true
	w.Close()
}

func (w *watcher) takeEvents() {
	caller := w.engine.client
	for !w.isPaused && w.err == nil && !caller.IsTerminated() {
		var events []watch.Event
		events, w.err = w.Take(nil, 1)
		if w.err != nil && !w.expectsError {
			caller.cluster.Fail(fmt.Errorf("%w: the watch of %v has ended: %w", errNoProgress, w.selectors, w.err))
		}
		if len(events) == 0 {
			w.wasPaused = false
			return
		}
		w.handleEvent(events[0])
	}
}

func (w *watcher) handleEvent(event watch.Event) {
	c := w.engine.client.cluster
	c.tracef("%s: event %v %q at %v", w.engine.client.Address, event.Kind, event.Name, event.Tag)
	switch {
	case event.Kind == watch.EventSnapshot:
		w.snapshotCount++
	case event.Kind == watch.EventSynced:
		w.syncedCount++
		w.recordState(w.addTime)
	case w.snapshotCount == 0 || !w.isSelected(event.Name) || !event.Selector.Matches(event.Name):
		c.Fail(fmt.Errorf("%w: the watch of %v has an event for %q after %d snapshot markers",
			errWrongAnswer, w.selectors, event.Name, w.snapshotCount))
	default:
		w.handleVersion(event)
	}
}

// handleVersion checks that the tags of a name increase, apart from a sweep or a rebuild, and records the event.
func (w *watcher) handleVersion(event watch.Event) {
	c, previous := w.engine.client.cluster, w.states[event.Name]
	sweep := w.engine.client.coordinator.Cluster().Directory().GetPlacement(c.getShard(event.Name)).Sweep
	isRepeated := event.Tag == previous.Tag && event.Kind == previous.Kind && previous.Tag.Counter >= sweep
	if previous.snapshotCount == w.snapshotCount &&
		(isRepeated || (event.Tag.Less(previous.Tag) && previous.Tag.Counter >= sweep)) {
		c.Fail(fmt.Errorf("%w: a watch has delivered %v of %q after %v",
			errWrongAnswer, event.Tag, event.Name, previous.Tag))
	}
	c.counts[watchEventCountName]++
	state := watchedState{Event: event, readEndTime: previous.readEndTime, snapshotCount: w.snapshotCount}
	w.recordRead(event.Name, state, max(previous.readEndTime, w.engine.startTime))
	if !w.wasPaused {
		state.readEndTime = c.recorder.advanceClock()
	}
	w.states[event.Name], w.events = state, append(w.events, event)
}

// recordState requires the watcher to have every write that completed before startTime, or a newer version.
func (w *watcher) recordState(startTime int64) {
	for _, name := range slices.Clone(w.engine.client.cluster.recorder.names) {
		if w.isSelected(name) {
			w.recordRead(name, w.states[name], startTime)
		}
	}
}

func (w *watcher) recordRead(name string, state watchedState, startTime int64) {
	caller, read := w.engine.client, &operation{kind: coordinator.KindGet, name: name, isScan: true, isWatch: true}
	caller.cluster.recorder.recordStart(read, caller.id, startTime)
	isFound := state.Name != "" && state.Kind == watch.EventPut
	caller.recordResult(read, &coordinator.Operation{Found: isFound, Value: state.Value})
}
