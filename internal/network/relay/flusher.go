package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// output is a connection to which a flusher sends.
type output struct {
	conn platform.Conn
	// isPending reports that a flush of conn will start later.
	isPending atomic.Bool
	// hasQuery reports that the next flush to a node includes a query.
	hasQuery atomic.Bool
	// awaitedSequence identifies the queryRound that awaits an answer of a node.
	awaitedSequence uint64
}

// flusher flushes the connections of one direction together, so that each receiver is woken once for the frames of
// all sources. A flush that is due runs on the task that read the frames. The flusher's own task runs the others.
type flusher struct {
	runtime platform.Runtime
	signal  platform.Signal
	// replyFlusher is nil if this is the flusher of replies.
	replyFlusher *flusher

	frameCount, dropCount, writeCount atomic.Uint64

	mutex          sync.Mutex
	pacer          platform.Pacer
	round          queryRound
	pending, spare []*output
	// holdEndTime is the earliest paced flush, or 0 if nothing is held.
	holdEndTime time.Duration
	isFlushing  bool
	// isScheduled reports that the task will examine pending without another notification.
	isScheduled bool
	isClosed    bool
}

func startFlusher(runtime platform.Runtime, replyFlusher *flusher) *flusher {
	f := &flusher{runtime: runtime, signal: runtime.NewSignal(), replyFlusher: replyFlusher}
	runtime.Go(f.run)
	return f
}

// send queues one frame for the next flush. It drops the frame if the queue of destination is full.
func (f *flusher) send(destination *output, header, body []byte) {
	if !destination.conn.Send(header, body) {
		destination.conn.Flush() // The frames that pacing holds back must not cause a drop.
		if !destination.conn.Send(header, body) {
			f.dropCount.Add(1)
			return
		}
	}
	if !destination.isPending.Load() && !destination.isPending.Swap(true) {
		f.mutex.Lock()
		f.pending = append(f.pending, destination)
		f.mutex.Unlock()
	}
}

// limitHold lets the pending frames wait until endTime, unless an earlier limit applies to some of them.
func (f *flusher) limitHold(endTime, now time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.pending) == 0 || (f.holdEndTime != 0 && f.holdEndTime <= endTime) {
		return
	}
	f.holdEndTime = endTime
	if now < f.getFlushTime() {
		f.isScheduled = false // The timer of the task may be too late.
	}
}

// requestFlush ends a batch of frameCount frames. It flushes now, unless the relay is busy or its flushes are
// expensive, in which case it follows the pacer.
func (f *flusher) requestFlush(frameCount int, isBusy bool, now time.Duration) {
	f.frameCount.Add(uint64(frameCount))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isPaced := isBusy || f.pacer.IsLoaded(); !isPaced || now >= f.getFlushTime() {
		f.flushPending(now)
	}
	f.schedulePending()
}

// flushPending flushes the pending connections, unless a flush is in progress. The caller holds f.mutex, which is
// released during the writes.
func (f *flusher) flushPending(startTime time.Duration) {
	if f.isFlushing || len(f.pending) == 0 {
		return
	}
	outputs := f.pending
	f.pending, f.isFlushing = f.spare, true
	f.round.isComplete, f.holdEndTime = false, 0
	f.mutex.Unlock()

	if f.replyFlusher != nil {
		f.replyFlusher.beginRound(outputs, startTime)
	}
	for _, destination := range outputs {
		destination.isPending.Store(false)
		destination.conn.Flush()
	}
	f.writeCount.Add(uint64(len(outputs)))
	clear(outputs)
	endTime := f.runtime.Now()

	f.mutex.Lock()
	f.pacer.RecordFlush(startTime, endTime)
	f.spare, f.isFlushing = outputs[:0], false
}

// schedulePending hands the pending connections to the task. During a flush, that is left to whoever runs it. The
// caller holds f.mutex.
func (f *flusher) schedulePending() {
	if len(f.pending) > 0 && !f.isScheduled && !f.isFlushing {
		f.isScheduled = true
		f.signal.Notify()
	}
}

func (f *flusher) run() {
	for timeout, isClosed := platform.NoTimeout, false; !isClosed; timeout, isClosed = f.flushIfDue() {
		f.signal.Wait(timeout)
	}
}

// flushIfDue is one step of the task. It returns the time until the next one.
func (f *flusher) flushIfDue() (timeout time.Duration, isClosed bool) {
	now := f.runtime.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if now >= f.getFlushTime() {
		f.flushPending(now)
	}
	f.isScheduled = len(f.pending) > 0 && !f.isFlushing
	if !f.isScheduled {
		return platform.NoTimeout, f.isClosed
	}
	return max(0, f.getFlushTime()-f.runtime.Now()), f.isClosed
}

func (f *flusher) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	f.signal.Notify()
}

func (f *flusher) getStats() DirectionStats {
	return DirectionStats{
		FrameCount: f.frameCount.Load(), DropCount: f.dropCount.Load(), WriteCount: f.writeCount.Load(),
	}
}

// loadGauge tells concurrent requests from sequential ones. The cost of a flush cannot: a relay that flushes after
// each reply of each node has cheap flushes, and spends all its time on them.
type loadGauge struct {
	mutex           sync.Mutex
	unansweredCount int
	busyEndTime     time.Duration
}

// update adds change to the number of unanswered requests, and reports whether the relay is busy.
func (g *loadGauge) update(change int, now time.Duration) (isBusy bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.unansweredCount = max(0, g.unansweredCount+change)
	if g.unansweredCount >= busyRequestCount {
		// The count restarts, so that a request that is never answered counts only once.
		g.unansweredCount, g.busyEndTime = 0, now+busyDuration
	}
	return now < g.busyEndTime
}
