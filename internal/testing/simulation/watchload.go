package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const (
	// Two seeds in watchSeedInterval have watchers, whose reads write back and so would hide other faults. It is prime
	// to the intervals of the other features.
	watchSeedInterval = 7
	maxWatcherCount   = 4
	// watchProbability is the probability of one of watchActions after each call.
	watchProbability = 0.15
	// watchSettleDuration covers the timeout of a silent stream, that of a dial, and the next listing.
	watchSettleDuration = 15 * time.Second
)

// watchLoad holds the watchers of a run.
type watchLoad struct {
	isEnabled bool
	engines   []*watchEngine
	watchers  []*watcher
}

var watchActions = []fault{
	{"new watcher", (*run).startRandomWatcher},
	{"new watcher", (*run).startRandomWatcher},
	{"closed watcher", injectIntoWatcher(func(_ *run, victim *watcher) { victim.stop() })},
	{"slow watcher", injectIntoWatcher(func(r *run, victim *watcher) {
		victim.pause()
		r.scheduleEnd(victim.resume)
	})},
	{"blocked streams", (*run).blockStreams},
}

// listWatchers returns those that have neither been closed nor crashed.
func (l *watchLoad) listWatchers() []*watcher {
	l.watchers = slices.DeleteFunc(l.watchers, func(w *watcher) bool {
		return w.expectsError || w.engine.client.IsTerminated()
	})
	return l.watchers
}

// drawWatchAction follows each call. Without watchers it draws no random number.
func (r *run) drawWatchAction() {
	switch {
	case !r.watches.isEnabled:
	case len(r.watches.listWatchers()) == 0:
		r.injectFault(watchActions[0])
	case r.DrawBool(watchProbability):
		r.injectFault(drawElement(r.Scheduler, watchActions...))
	}
}

func (r *run) startRandomWatcher(count func()) {
	caller, load := drawElement(r.Scheduler, r.clients...), &r.watches
	if !caller.isReady() || len(load.listWatchers()) == maxWatcherCount {
		return
	}
	index := slices.IndexFunc(load.engines, func(e *watchEngine) bool { return e.client == caller })
	if index < 0 {
		index, load.engines = len(load.engines), append(load.engines, caller.startWatchEngine(watch.Config{}))
	}
	load.watchers = append(load.watchers, load.engines[index].startWatcher(r.drawSelectors()...))
	count()
}

// drawSelectors returns a prefix, which may be a whole name with its hash tag, or about half of the names.
func (r *run) drawSelectors() (selectors []watch.Selector) {
	name := drawElement(r.Scheduler, r.workload.names...)
	if r.DrawBool(0.7) {
		prefix := drawElement(r.Scheduler, "", r.workload.prefix, name[:len(r.workload.prefix)+1], name)
		return []watch.Selector{{Name: prefix, IsPrefix: true}}
	}
	for _, candidate := range r.workload.names {
		if candidate == name || r.DrawBool(0.5) {
			selectors = append(selectors, watch.Selector{Name: candidate})
		}
	}
	return selectors
}

func injectIntoWatcher(inject func(r *run, victim *watcher)) func(*run, func()) {
	return func(r *run, count func()) {
		inject(r, drawElement(r.Scheduler, r.watches.listWatchers()...))
		count()
	}
}

// blockStreams cuts off the hints of some members, while their reads proceed.
func (r *run) blockStreams(count func()) {
	isBlocked := r.drawSubset()
	r.blockPackets(func(packet *network.Packet) bool {
		return getFrameKind(packet) == wire.KindWatch && isBlocked(packet.Source+packet.Destination)
	})
	count()
}

// settleWatchers gives the watchers time to catch up with a cluster without faults.
func (r *run) settleWatchers() {
	if len(r.watches.listWatchers()) > 0 {
		r.RunFor(watchSettleDuration)
	}
}

// checkWatchersAreComplete requires every watcher to get the writes that have completed, without further ones.
func (r *run) checkWatchersAreComplete() {
	startTime := r.recorder.advanceClock()
	r.settleWatchers()
	for _, checked := range r.watches.listWatchers() {
		if stats := checked.engine.Stats(); !checked.isSynced() || stats.StalledGroupCount > 0 {
			r.Fail(fmt.Errorf("%w: the watch of %v at %s has %d of %d synced markers, and %+v; nodes:%s",
				errNoProgress, checked.selectors, checked.engine.client.Address, checked.syncedCount,
				checked.snapshotCount, stats, r.describeMachines()))
		}
		checked.recordState(startTime)
	}
}
