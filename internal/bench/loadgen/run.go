package loadgen

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

const (
	// streamRequestRate is the requests per second above which traffic is divided among streams, to limit lock
	// contention.
	streamRequestRate   = 50_000
	maxBatchBytes       = 8 << 20
	concurrentOpenCount = 32
	// sessionsPerHotWriter keeps such a writer on its schedule when a write takes longer than Load.HotWriteInterval.
	sessionsPerHotWriter = 3

	// RESP traffic runs in event loops from this many connections and requests per second. With less, goroutines cost
	// little and add less latency.
	minEventLoopSessionCount = 32
	minEventLoopRequestRate  = 1000
	// eventLoopRequestRate is the requests per second that keep one event loop about half busy. operationsPerRequest
	// operations cost as much as one further request.
	eventLoopRequestRate = 18_000
	operationsPerRequest = 50
)

// Run is traffic in progress. One goroutine at a time may call its methods.
type Run struct {
	load       Load
	store      target.Target
	records    *recordSet
	origin     time.Duration // the start of the measurement on readClock
	timeline   timeline
	streams    []*stream
	watchers   watcherSet
	tasks      sync.WaitGroup
	firstError atomic.Pointer[string]
	isFinished chan struct{}
	result     report.Report

	readCompletions, writeCompletions completionTimes
}

// Start opens the sessions and starts the traffic. The end of ctx stops it.
func (g *Generator) Start(ctx context.Context, store target.Target, load Load) (*Run, error) {
	if err := cmp.Or(load.Validate(), load.ValidateWatchers(g.records.dataset)); err != nil {
		return nil, err
	}
	run := &Run{load: load, store: store, records: g.records, isFinished: make(chan struct{})}
	run.timeline.endTime.Store(int64(cmp.Or(load.Duration, maxDuration)))
	run.timeline.phases.Store(&load.Phases)
	dataset := g.records.dataset
	writeShare := 1 / (1 + load.ReadsPerWrite) / float64(dataset.GeneratorCount)
	if dataset.RegionCount > 0 {
		run.addRegionStreams(writeShare)
	} else {
		run.addWriteStreams(writeShare)
	}
	run.addHotWriteStreams()
	if dataset.RegionCount == 0 && load.ReadsPerWrite > 0 {
		run.addStreams(false, store, load.Reads, writeShare*load.ReadsPerWrite, g.records.driverCount)
	}
	err := run.startWatchers(ctx, g)
	if err == nil {
		err = run.openSessions(ctx, g)
	}
	startTime := time.Now().Add(load.Warmup)
	if lateness := startTime.Sub(load.StartTime); err == nil && !load.StartTime.IsZero() && lateness > 0 {
		err = fmt.Errorf("start time %s is %v too early for the preload, the connections and the warmup",
			load.StartTime.Format(time.RFC3339), lateness.Round(time.Millisecond))
	}
	if err != nil {
		run.closeSessions()
		run.stopWatchers()
		return nil, err
	}
	startTime = cmp.Or(load.StartTime, startTime)
	run.origin = readClock() + time.Until(startTime)
	run.watchers.origin.Store(int64(run.origin))
	run.result = report.Report{
		GeneratorIndex: dataset.GeneratorIndex, GeneratorCount: dataset.GeneratorCount, StartTime: startTime.UTC(),
		SnapshotSeconds: run.watchers.snapshotDuration.Seconds(),
		RecordCount:     g.records.totalCount, OfferedRate: load.Rate / float64(dataset.GeneratorCount),
	}
	for _, current := range run.streams {
		run.tasks.Go(current.runDispatcher)
	}
	go run.collectResults(ctx)
	return run, nil
}

// listWriteTargets returns the targets among which the writes are divided.
func (r *Run) listWriteTargets() []target.Target {
	switch {
	case r.records.regions != nil && len(r.load.RegionTargets) > 0:
		return r.load.RegionTargets
	case len(r.load.WriteTargets) > 0:
		return r.load.WriteTargets
	}
	return []target.Target{r.store}
}

func (r *Run) addWriteStreams(rateShare float64) {
	stores := r.listWriteTargets()
	for partition, drivers := range r.records.partitionWriteOrder(len(stores)) {
		r.addDriverWriteStreams(stores[partition], r.load.Writes.divideSessions(partition, len(stores)),
			rateShare*float64(len(drivers))/float64(r.records.driverCount), drivers)
	}
}

// addDriverWriteStreams adds streams that cycle through the record indexes of drivers.
func (r *Run) addDriverWriteStreams(store target.Target, shape Shape, rateShare float64, drivers []uint32) {
	streams := r.addStreams(true, store, shape, rateShare, len(drivers))
	for index, added := range streams {
		added.writeOrder = drivers[len(drivers)*index/len(streams) : len(drivers)*(index+1)/len(streams)]
		added.schedule.nextSequence = rand.IntN(len(added.writeOrder)) // Short runs write different drivers.
	}
}

func (r *Run) addHotWriteStreams() {
	records, stores := r.records, r.listWriteTargets()
	for index := uint32(records.driverCount); index < uint32(records.totalCount); index++ {
		// The writers of a hot record ignore the ranges, so that they compete through different coordinators.
		for writerIndex := range r.load.HotWriterCount {
			store, shape := stores[writerIndex%len(stores)], Shape{SessionCount: sessionsPerHotWriter}
			writer := r.addStream(true, store, shape, float64(r.load.HotWriteInterval))
			writer.writeOrder = []uint32{index}
			writer.schedule.limitToPeriod(r.load.HotPeriod)
		}
	}
}

// addStreams divides rateShare and the sessions of shape among at most maxStreamCount streams.
func (r *Run) addStreams(
	isWrite bool, store target.Target, shape Shape, rateShare float64, maxStreamCount int,
) []*stream {
	shape.BatchSize = min(shape.BatchSize, r.records.countFittingValues(maxBatchBytes))
	requestRate := r.load.Rate * rateShare / float64(max(shape.BatchSize, 1))
	streamCount := int(requestRate / streamRequestRate)
	gateways, isRESP := store.(target.RESP)
	usesEventLoops := eventloop.IsSupported && isRESP && shape.SessionCount >= minEventLoopSessionCount &&
		requestRate/shape.getMeanGroupSize() >= minEventLoopRequestRate
	if usesEventLoops {
		demand := requestRate/shape.getMeanGroupSize() + r.load.Rate*rateShare/operationsPerRequest
		streamCount = int(math.Ceil(demand / eventLoopRequestRate))
	}
	streamCount = max(1, min(streamCount, runtime.GOMAXPROCS(0)/2))
	streams := make([]*stream, min(streamCount, shape.SessionCount, maxStreamCount))
	for index := range streams {
		streamShape, streamShare := shape.divideSessions(index, len(streams)), rateShare/float64(len(streams))
		if usesEventLoops {
			store = &target.ConnectionPool{RESP: gateways, RotatesConnections: r.load.RotateSessions}
		}
		streams[index] = r.addStream(isWrite, store, streamShape, computeSpacing(r.load.Rate*streamShare))
		streams[index].rateShare = streamShare
		streams[index].schedule.getRateFactor = r.load.GetRateFactor
	}
	return streams
}

// computeSpacing returns the nanoseconds between two operations at rate.
func computeSpacing(rate float64) float64 {
	return min(float64(time.Second)/rate, float64(maxDuration))
}

func (r *Run) addStream(isWrite bool, store target.Target, shape Shape, spacing float64) *stream {
	added := &stream{
		run: r, isWrite: isWrite, store: store, workers: make([]worker, shape.SessionCount),
		schedule: schedule{
			shape: shape, nextTime: -float64(r.load.Warmup), spacing: spacing, baseSpacing: spacing,
			endTime: maxDuration,
		},
		recorder: recorder{
			timeline: &r.timeline, records: r.records, completions: &r.readCompletions, cells: map[slot]*cell{},
		},
	}
	if isWrite {
		added.recorder.completions = &r.writeCompletions
	}
	for index := range added.workers {
		added.workers[index].random.Seed(rand.Uint64(), rand.Uint64())
		added.idle = append(added.idle, &added.workers[index])
	}
	r.streams = append(r.streams, added)
	return added
}

func (r *Run) openSessions(ctx context.Context, generator *Generator) (err error) {
	for _, current := range r.streams {
		if pool, isPool := current.store.(*target.ConnectionPool); isPool {
			pool.Loop, err = eventloop.New()
			if err != nil {
				return err
			}
			current.loop = pool.Loop
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrentOpenCount)
	sessionCount := 0
	for _, current := range r.streams {
		firstIndex := sessionCount
		sessionCount += len(current.workers)
		for index := range current.workers {
			tasks.Go(func() (err error) {
				current.workers[index].caller, err = generator.openCaller(ctx, current.store, firstIndex+index)
				return err
			})
		}
	}
	return tasks.Wait()
}

func (r *Run) closeSessions() {
	for _, current := range r.streams {
		for index := range current.workers {
			if session := current.workers[index].session; session != nil {
				session.Close()
			}
		}
		if current.loop != nil {
			current.loop.Close()
		}
	}
}

func (r *Run) getElapsedTime() time.Duration { return max(0, readClock()-r.origin) }

func (r *Run) recordError(err error) {
	if r.firstError.Load() == nil {
		r.firstError.Store(new(err.Error()))
	}
}

// StartTime returns the start of the measurement, which follows the warmup.
func (r *Run) StartTime() time.Time { return r.result.StartTime }

// BeginPhase attributes the operations scheduled from now on to a new element of Report.Phases.
func (r *Run) BeginPhase(name string) {
	r.timeline.beginPhase(Phase{Name: name, Start: r.getElapsedTime()})
}

// SetRate changes Load.Rate for the operations scheduled from now on. The backlog remains.
func (r *Run) SetRate(rate float64) {
	for _, current := range r.streams {
		if current.rateShare > 0 {
			current.mutex.Lock()
			current.schedule.changeTime = float64(r.getElapsedTime())
			current.schedule.changedSpacing = computeSpacing(rate * current.rateShare)
			current.mutex.Unlock()
		}
	}
}

func (r *Run) endSchedule() {
	r.timeline.endTime.Store(int64(min(r.timeline.getEndTime(), r.getElapsedTime())))
}

// Stop ends the schedule now, and returns the result of Wait.
func (r *Run) Stop() *report.Report {
	r.endSchedule()
	return r.Wait()
}

// Wait blocks until every scheduled operation has ended. The caller sets the report's Verdict from Generator.Verify.
func (r *Run) Wait() *report.Report {
	<-r.isFinished
	return &r.result
}
