package loadgen

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// Bounds of the time for which a stream's dispatcher sleeps.
const (
	minDispatchInterval = 250 * time.Microsecond
	maxDispatchInterval = 50 * time.Millisecond
)

// eventLoopInterval is the period at which an event loop sends requests and reads replies. On average it adds that
// much latency: half before a request and half after its reply.
const eventLoopInterval = 400 * time.Microsecond

// stream is an independent part of the traffic, with its own schedule, sessions, measurements and lock.
type stream struct {
	run     *Run
	isWrite bool
	// rateShare is the stream's fraction of Load.Rate. It is 0 for the writer of a hot record.
	rateShare float64
	// writeOrder holds the records through which a write stream cycles.
	writeOrder []uint32
	// A read stream of a dataset with regions reads those of homeDrivers, and sometimes others if readsRemoteRegions.
	homeDrivers        numberRange
	readsRemoteRegions bool
	store              target.Target
	workers            []worker
	// loop, if set, runs the workers as tasks on the goroutine of the dispatcher.
	loop     *eventloop.Loop
	assigned []*worker
	// progress is the number of operations sent in a closed loop, times progressScale, divided by rateShare.
	progress atomic.Int64

	mutex    sync.Mutex
	schedule schedule
	idle     []*worker
	recorder recorder
}

// assignment is a request, with a reading of the clock from before it is sent.
type assignment struct {
	request   span
	startTime time.Duration
}

// worker is a goroutine or a task, started on first use, with one session.
type worker struct {
	caller
	random     rand.PCG
	assignment assignment
	isAssigned chan struct{}
	task       *eventloop.Task
}

// runDispatcher assigns requests to workers until the schedule ends.
func (s *stream) runDispatcher() {
	if s.loop != nil {
		s.runEventLoop()
		return
	}
	for isActive := true; isActive; {
		var delay time.Duration
		delay, isActive = s.dispatchRequests(s.wakeGoroutine)
		time.Sleep(min(max(delay, minDispatchInterval), maxDispatchInterval))
	}
	for index := range s.workers {
		if isAssigned := s.workers[index].isAssigned; isAssigned != nil {
			close(isAssigned)
		}
	}
}

func (s *stream) runEventLoop() {
	for isActive := true; isActive || s.loop.HasActiveTasks(); {
		startTime := readClock()
		_, isActive = s.dispatchRequests(s.startTask)
		s.loop.RunReadyTasks()
		eventloop.Sleep(startTime + eventLoopInterval - readClock())
	}
	for index := range s.workers {
		if task := s.workers[index].task; task != nil {
			task.Release()
		}
	}
}

// dispatchRequests assigns the ready requests to idle workers, and calls startWorker for each. It returns the time
// until the next request is ready, and whether there is one.
func (s *stream) dispatchRequests(startWorker func(*worker)) (delay time.Duration, isActive bool) {
	s.mutex.Lock()
	now := readClock()
	s.dropBacklog(now)
	s.assigned = s.assigned[:0]
	for len(s.idle) > 0 {
		next, isReady := s.takeAssignment(now, s.schedule.shape.WakeDelay)
		if !isReady {
			break
		}
		selected := s.takeIdleWorker()
		selected.assignment = next
		s.assigned = append(s.assigned, selected)
	}
	isActive = s.schedule.hasOperationBefore(s.run.timeline.getEndTime())
	delay = s.run.origin + s.schedule.getReadyTime() + s.schedule.shape.WakeDelay - now
	s.mutex.Unlock()
	for _, selected := range s.assigned {
		startWorker(selected)
	}
	return delay, isActive
}

// dropBacklog requires s.mutex.
func (s *stream) dropBacklog(now time.Duration) {
	if s.isClosedLoop() {
		s.schedule.nextTime = max(s.schedule.nextTime, float64(now-s.run.origin))
	}
	limit := min(now-s.run.origin-s.run.load.MaxBacklog, s.run.timeline.getEndTime())
	if s.schedule.hasOperationBefore(limit) {
		dropped := s.schedule.takeOperationsBefore(limit, math.MaxInt)
		s.schedule.nextSequence = dropped.firstSequence // Overload skips no driver.
		s.recorder.recordDrops(dropped)
	}
}

// takeAssignment returns a request that has been ready for minAge. It requires s.mutex.
func (s *stream) takeAssignment(now, minAge time.Duration) (next assignment, isReady bool) {
	if s.isClosedLoop() {
		return s.takeClosedLoopAssignment(now)
	}
	request, isReady := s.schedule.takeRequest(now-minAge-s.run.origin, s.run.timeline.getEndTime())
	return assignment{request, now}, isReady
}

// takeIdleWorker requires s.mutex.
func (s *stream) takeIdleWorker() (selected *worker) {
	if s.run.load.RotateSessions && s.loop == nil { // In an event loop, the target rotates the connections.
		selected, s.idle = s.idle[0], s.idle[1:]
	} else {
		selected, s.idle = s.idle[len(s.idle)-1], s.idle[:len(s.idle)-1]
	}
	return selected
}

func (s *stream) startTask(w *worker) {
	if w.task == nil {
		w.task = s.loop.NewTask(func() { s.sendRequests(w) })
	}
	w.task.Start()
}

func (s *stream) wakeGoroutine(w *worker) {
	if w.isAssigned == nil {
		w.isAssigned = make(chan struct{}, 1)
		s.run.tasks.Go(func() {
			for range w.isAssigned {
				s.sendRequests(w)
			}
		})
	}
	w.isAssigned <- struct{}{}
}

// sendRequests sends the worker's assignment, and then further requests for as long as one is ready.
func (s *stream) sendRequests(w *worker) {
	for isReady := true; isReady; {
		s.selectRecords(w)
		endTime, err := w.sendRequest(s.isWrite, w.assignment.startTime)
		if err != nil {
			s.run.recordError(err)
		}
		s.mutex.Lock()
		s.recorder.recordRequest(w.assignment.request, w.operations, endTime-s.run.origin)
		w.assignment, isReady = s.takeAssignment(endTime, 0)
		if !isReady {
			s.idle = append(s.idle, w)
		}
		s.mutex.Unlock()
	}
}

func (s *stream) selectRecords(w *worker) {
	records := w.records
	w.operations = resizeSlice(w.operations, w.assignment.request.count)
	if s.isWrite {
		offset := w.assignment.request.firstSequence % len(s.writeOrder)
		for index := range w.operations {
			w.operations[index].recordIndex = s.writeOrder[offset]
			if offset++; offset == len(s.writeOrder) {
				offset = 0
			}
		}
		return
	}
	const shareScale = 1 << 20 // drawIndex leaves the low 20 random bits unused.
	hotCount, hotThreshold := uint64(records.dataset.HotRecordCount), uint64(s.run.load.HotReadShare*shareScale)
	if !s.run.load.HotPeriod.Contains(w.assignment.request.getTime(0)) {
		hotCount = 0
	}
	if records.regions != nil {
		s.selectRegionReads(w)
	}
	for index := range w.operations {
		if randomBits := w.random.Uint64(); hotCount > 0 && randomBits%shareScale < hotThreshold {
			w.operations[index].recordIndex = uint32(records.driverCount) + uint32(randomBits>>32*hotCount>>32)
			w.operations[index].isForeign = false
		} else if records.regions == nil {
			w.operations[index].recordIndex = records.popularity.drawIndex(randomBits)
		}
	}
}
