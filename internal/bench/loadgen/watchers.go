package loadgen

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// namesPerWatcher single names share a connection or a call of Watch, like the riders of one backend process.
	namesPerWatcher = 100
	// The watchers of one kind share up to maxLagRecorderCount locks.
	maxLagRecorderCount = 32
	// watchersPerLoop watchers of regions keep an event loop about half busy in the main job.
	watchersPerLoop = 400
	snapshotTimeout = 2 * time.Minute
	// completionTimeout is the time after the last write by which every watcher must have it.
	completionTimeout      = 30 * time.Second
	completionPollInterval = 10 * time.Millisecond
)

// watcherSet holds the watchers of a Run.
type watcherSet struct {
	watchers  []*watcher
	loops     []*target.WatchLoop
	recorders map[report.WatchKind][]*lagRecorder
	// origin is Run.origin, which is not known during the first snapshots.
	origin           atomic.Int64
	snapshotDuration time.Duration
	cancel           context.CancelFunc
	tasks            sync.WaitGroup
}

func (s *watcherSet) getOrigin() time.Duration { return time.Duration(s.origin.Load()) }

// ValidateWatchers returns ErrInvalidArgument if dataset cannot have the watchers of l.
func (l Load) ValidateWatchers(dataset Dataset) error {
	if l.Watchers.RegionCount > 0 && dataset.RegionCount == 0 {
		return fmt.Errorf("%w: %d watchers of regions need a region count above 0", register.ErrInvalidArgument,
			l.Watchers.RegionCount)
	}
	return checkRange("watched name count", l.Watchers.NameCount, 0, dataset.RecordCount/max(dataset.GeneratorCount, 1))
}

// planWatchers returns the watchers of each kind, without their checkers and recorders.
func (r *Run) planWatchers() map[report.WatchKind][]*watcher {
	records, planned := r.records, map[report.WatchKind][]*watcher{}
	for range r.load.Watchers.AllCount {
		planned[report.WatchAll] = append(planned[report.WatchAll], &watcher{
			selection:  target.Selection{Prefix: records.dataset.NamePrefix},
			indexRange: numberRange{0, records.totalCount},
		})
	}
	for index := range r.load.Watchers.RegionCount {
		first := records.regions.findRegion(records.drivers.start)
		last := records.regions.findRegion(records.drivers.end - 1)
		region := first + index*(last-first+1)/r.load.Watchers.RegionCount
		drivers := records.regions.getDrivers(region).intersect(records.drivers)
		planned[report.WatchRegion] = append(planned[report.WatchRegion], &watcher{
			selection:  target.Selection{Prefix: records.dataset.NamePrefix + fmt.Sprintf(regionFormat, region)},
			indexRange: numberRange{drivers.start - records.drivers.start, drivers.end - records.drivers.start},
		})
	}
	for indexes := range slices.Chunk(records.spreadIndexes(r.load.Watchers.NameCount), namesPerWatcher) {
		added := &watcher{}
		for _, index := range indexes {
			added.recordIndexes = append(added.recordIndexes, uint32(index))
			added.selection.Names = append(added.selection.Names, records.getName(uint32(index)))
		}
		planned[report.WatchNames] = append(planned[report.WatchNames], added)
	}
	return planned
}

// selectWatchTarget returns the gateway or client that serves the first driver of a region, and otherwise all of them.
func (r *Run) selectWatchTarget(kind report.WatchKind, planned *watcher) target.Target {
	if stores := r.load.RegionTargets; kind == report.WatchRegion && len(stores) > 0 {
		return stores[planned.indexRange.start*len(stores)/r.records.driverCount]
	}
	return r.store
}

// startWatchLoops returns the loops for watcherCount watchers. Those of all records would each occupy one.
func (r *Run) startWatchLoops(kind report.WatchKind, watcherCount int) ([]*target.WatchLoop, error) {
	_, isRESP := r.store.(target.RESP)
	if !eventloop.IsSupported || !isRESP || kind == report.WatchAll || watcherCount < minEventLoopSessionCount {
		return nil, nil
	}
	firstIndex := len(r.watchers.loops)
	for range min(1+watcherCount/watchersPerLoop, runtime.GOMAXPROCS(0)) {
		loop, err := target.StartWatchLoop()
		if err != nil {
			return nil, err
		}
		r.watchers.loops = append(r.watchers.loops, loop)
	}
	return r.watchers.loops[firstIndex:], nil
}

// startWatchers returns once every watcher has its snapshot. stopWatchers must follow, also after an error.
func (r *Run) startWatchers(ctx context.Context, generator *Generator) error {
	set := &r.watchers
	set.origin.Store(math.MaxInt64)
	set.recorders = map[report.WatchKind][]*lagRecorder{}
	// The watchers outlive ctx, so that a shortened run is still checked.
	watchCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	set.cancel = cancel
	startTime := readClock()
	for kind, watchers := range r.planWatchers() {
		loops, err := r.startWatchLoops(kind, len(watchers))
		if err != nil {
			return err
		}
		for index, added := range watchers {
			store, isWatchable := r.selectWatchTarget(kind, added).(target.Watchable)
			if gateways, isRESP := store.(target.RESP); isRESP && len(loops) > 0 {
				gateways.WatchLoop = loops[index%len(loops)]
				store = gateways
			}
			if !isWatchable {
				return fmt.Errorf("%w: the target has no watches", register.ErrInvalidArgument)
			}
			if index < maxLagRecorderCount {
				set.recorders[kind] = append(set.recorders[kind],
					&lagRecorder{timeline: &r.timeline, cells: map[slot]*lagCell{}})
			}
			added.run, added.store, added.recorder = r, store, set.recorders[kind][index%maxLagRecorderCount]
			added.checker, added.synced = generator.checker.NewWatcher(added.countRecords()), make(chan error, 1)
			set.watchers = append(set.watchers, added)
			set.tasks.Go(func() { added.followSelection(watchCtx, index) })
		}
	}
	timeout := time.After(snapshotTimeout)
	for _, started := range set.watchers {
		select {
		case err := <-started.synced:
			if err != nil {
				return fmt.Errorf("watch: %w", err)
			}
			set.snapshotDuration = readClock() - startTime
		case <-timeout:
			return fmt.Errorf("watch: a snapshot is not complete after %v", snapshotTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// finishWatchers checks that every write reaches the watchers, once no operation is in flight.
func (r *Run) finishWatchers() {
	deadline := readClock() + completionTimeout
	for _, current := range r.watchers.watchers {
		current.waitUntilComplete(deadline)
	}
	r.stopWatchers()
}

func (r *Run) stopWatchers() {
	r.watchers.cancel()
	r.watchers.tasks.Wait()
	for _, loop := range r.watchers.loops {
		loop.Close()
	}
}

func (r *Run) collectEvents() {
	for kind, recorders := range r.watchers.recorders {
		r.result.Total.GetEvents(kind) // The report shows a kind that has had no event too.
		for _, current := range recorders {
			for key, series := range current.takeSeries() {
				for _, window := range r.listWindows(key) {
					window.GetEvents(kind).Add(series)
				}
			}
		}
	}
}
