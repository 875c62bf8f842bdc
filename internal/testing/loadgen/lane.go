package loadgen

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/testing/loadgen/target"
)

// Bounds of the time for which a lane's dispatcher sleeps.
const (
	minDispatchInterval = 250 * time.Microsecond
	maxDispatchInterval = 50 * time.Millisecond
)

// lane is an independent part of the traffic, with its own schedule, sessions, measurements and lock.
type lane struct {
	run     *Run
	isWrite bool
	// rateShare is the lane's fraction of Load.Rate. It is 0 for the writer of a hot record.
	rateShare float64
	// writeOrder holds the records through which a write lane cycles.
	writeOrder []uint32
	workers    []worker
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

// worker is a goroutine, started on first use, with one session.
type worker struct {
	caller
	store      target.Target
	random     rand.PCG
	assignment assignment
	isAssigned chan struct{}
}

// dispatchRequests assigns ready requests to idle workers until the schedule ends.
func (l *lane) dispatchRequests() {
	var assigned []*worker
	for isActive := true; isActive; {
		l.mutex.Lock()
		now := readClock()
		l.dropBacklog(now)
		for assigned = assigned[:0]; len(l.idle) > 0; {
			next, isReady := l.takeAssignment(now, l.schedule.shape.WakeDelay)
			if !isReady {
				break
			}
			selected := l.takeIdleWorker()
			selected.assignment, assigned = next, append(assigned, selected)
		}
		isActive = l.schedule.hasOperationBefore(l.run.timeline.getEndTime())
		delay := l.run.origin + l.schedule.getReadyTime() + l.schedule.shape.WakeDelay - now
		l.mutex.Unlock()
		for _, selected := range assigned {
			l.wakeWorker(selected)
		}
		time.Sleep(min(max(delay, minDispatchInterval), maxDispatchInterval))
	}
	for index := range l.workers {
		if isAssigned := l.workers[index].isAssigned; isAssigned != nil {
			close(isAssigned)
		}
	}
}

// dropBacklog requires l.mutex.
func (l *lane) dropBacklog(now time.Duration) {
	if l.isClosedLoop() {
		l.schedule.nextTime = max(l.schedule.nextTime, float64(now-l.run.origin))
	}
	if limit := min(now-l.run.origin-l.run.load.MaxBacklog, l.run.timeline.getEndTime()); l.schedule.hasOperationBefore(limit) {
		dropped := l.schedule.takeOperationsBefore(limit, math.MaxInt)
		l.schedule.nextSequence = dropped.firstSequence // Overload skips no driver.
		l.recorder.recordDrops(dropped)
	}
}

// takeAssignment returns a request that has been ready for minAge. It requires l.mutex.
func (l *lane) takeAssignment(now, minAge time.Duration) (next assignment, isReady bool) {
	if l.isClosedLoop() {
		return l.takeClosedLoopAssignment(now)
	}
	request, isReady := l.schedule.takeRequest(now-minAge-l.run.origin, l.run.timeline.getEndTime())
	return assignment{request, now}, isReady
}

// takeIdleWorker requires l.mutex.
func (l *lane) takeIdleWorker() (selected *worker) {
	if l.run.load.RotateSessions {
		selected, l.idle = l.idle[0], l.idle[1:]
	} else {
		selected, l.idle = l.idle[len(l.idle)-1], l.idle[:len(l.idle)-1]
	}
	return selected
}

func (l *lane) wakeWorker(w *worker) {
	if w.isAssigned == nil {
		w.isAssigned = make(chan struct{}, 1)
		w.random.Seed(rand.Uint64(), rand.Uint64())
		l.run.tasks.Go(func() {
			for range w.isAssigned {
				l.sendRequests(w)
			}
		})
	}
	w.isAssigned <- struct{}{}
}

// sendRequests sends the worker's assignment, and then further requests for as long as one is ready.
func (l *lane) sendRequests(w *worker) {
	for isReady := true; isReady; {
		l.selectRecords(w)
		endTime, err := w.sendRequest(l.isWrite, w.assignment.startTime)
		if err != nil {
			l.run.recordError(err)
		}
		l.mutex.Lock()
		l.recorder.recordRequest(w.assignment.request, w.operations, endTime-l.run.origin)
		w.assignment, isReady = l.takeAssignment(endTime, 0)
		if !isReady {
			l.idle = append(l.idle, w)
		}
		l.mutex.Unlock()
	}
}

func (l *lane) selectRecords(w *worker) {
	records := w.records
	w.operations = resizeSlice(w.operations, w.assignment.request.count)
	if l.isWrite {
		offset := w.assignment.request.firstSequence % len(l.writeOrder)
		for index := range w.operations {
			w.operations[index].recordIndex = l.writeOrder[offset]
			if offset++; offset == len(l.writeOrder) {
				offset = 0
			}
		}
		return
	}
	const shareScale = 1 << 20 // drawIndex leaves the low 20 random bits unused.
	hotCount, hotThreshold := uint64(records.dataset.HotRecordCount), uint64(l.run.load.HotReadShare*shareScale)
	if !l.run.load.HotPeriod.Contains(w.assignment.request.getTime(0)) {
		hotCount = 0
	}
	for index := range w.operations {
		if randomBits := w.random.Uint64(); hotCount > 0 && randomBits%shareScale < hotThreshold {
			w.operations[index].recordIndex = uint32(records.driverCount) + uint32(randomBits>>32*hotCount>>32)
		} else {
			w.operations[index].recordIndex = records.popularity.drawIndex(randomBits)
		}
	}
}
