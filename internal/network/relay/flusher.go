package relay

import (
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// output is a connection to which a flusher sends.
type output struct {
	conn platform.Conn
	// isPending reports that a flush of conn will start later.
	isPending atomic.Bool
}

// direction holds the outputs for requests, or those for replies.
type direction struct {
	frameCount, dropCount, writeCount atomic.Uint64
	// pending is guarded by flusher.mutex.
	pending []*output
}

func (d *direction) getStats() DirectionStats {
	return DirectionStats{
		FrameCount: d.frameCount.Load(), DropCount: d.dropCount.Load(), WriteCount: d.writeCount.Load(),
	}
}

// flusher flushes the connections of one direction together, so that each receiver is woken once for the frames of
// all sources. Under load the directions alternate, which leaves the nodes one interval to answer. A flush that is due
// runs on the task that read the frames. The flusher's own task runs the others.
type flusher struct {
	runtime           platform.Runtime
	signal            platform.Signal
	requests, replies direction

	mutex  sync.Mutex
	policy pacing.FlushPolicy
	// lastDirection is the direction of the last flush.
	lastDirection *direction
	spare         []*output
	isFlushing    bool
	// isScheduled reports that the task will examine the pending outputs without another notification.
	isScheduled bool
	isClosed    bool
}

func startFlusher(runtime platform.Runtime) *flusher {
	f := &flusher{runtime: runtime, signal: runtime.NewSignal()}
	f.policy.Parameters = pacing.DefaultParameters
	runtime.Go(f.run)
	return f
}

// send queues one frame for the next flush of its direction. It drops the frame if the queue of destination is full.
func (f *flusher) send(d *direction, destination *output, header, body []byte) {
	if !destination.conn.Send(header, body) {
		destination.conn.Flush() // The frames that pacing holds back must not cause a drop.
		if !destination.conn.Send(header, body) {
			d.dropCount.Add(1)
			return
		}
	}
	if !destination.isPending.Load() && !destination.isPending.Swap(true) {
		f.mutex.Lock()
		d.pending = append(d.pending, destination)
		f.mutex.Unlock()
	}
}

// requestFlush ends a read that queued frameCount frames in direction d.
func (f *flusher) requestFlush(d *direction, frameCount int) {
	d.frameCount.Add(uint64(frameCount))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushIfDue()
	if f.selectDirection() != nil && !f.isScheduled {
		f.isScheduled = true
		f.signal.Notify()
	}
}

// selectDirection returns the direction of the next flush. It returns nil if nothing is pending, and during a flush,
// whose task schedules the next one. The caller holds f.mutex.
func (f *flusher) selectDirection() *direction {
	switch hasRequests := len(f.requests.pending) > 0; {
	case f.isFlushing:
	case len(f.replies.pending) > 0 && (!hasRequests || f.lastDirection == &f.requests):
		return &f.replies
	case hasRequests:
		return &f.requests
	}
	return nil
}

// flushIfDue runs at most one flush. The caller holds f.mutex, which is released during the writes.
func (f *flusher) flushIfDue() {
	selected, startTime := f.selectDirection(), f.runtime.Now()
	if selected == nil || startTime+platform.TimerSlack < f.policy.NextFlushTime() {
		return
	}
	outputs := selected.pending
	selected.pending, f.lastDirection, f.isFlushing = f.spare, selected, true
	f.mutex.Unlock()

	for _, destination := range outputs {
		destination.isPending.Store(false)
		destination.conn.Flush()
	}
	selected.writeCount.Add(uint64(len(outputs)))
	clear(outputs)
	endTime := f.runtime.Now()

	f.mutex.Lock()
	f.policy.RecordFlush(pacing.Flush{StartTime: startTime, EndTime: endTime})
	f.spare, f.isFlushing = outputs[:0], false
}

// run is the task of the flushes that are not due when their frames arrive.
func (f *flusher) run() {
	f.mutex.Lock()
	for !f.isClosed {
		f.flushIfDue()
		timeout := platform.NoTimeout
		f.isScheduled = f.selectDirection() != nil
		if f.isScheduled {
			timeout = max(f.policy.NextFlushTime()-f.runtime.Now(), 0)
		}
		f.mutex.Unlock()
		f.signal.Wait(timeout)
		f.mutex.Lock()
	}
	f.mutex.Unlock()
}

func (f *flusher) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
	f.signal.Notify()
}
