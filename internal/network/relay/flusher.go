package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
)

// never is the time of a timer that is not set.
const never = platform.NoTimeout

// output is a connection to which a flusher sends. While the network has a queue, its sender can ask for a hold: the
// acknowledgements of stores then wait for the relay's answers to that sender's next queries, and share their packet.
type output struct {
	conn platform.Conn
	// isPending reports that a flush of conn will start later.
	isPending atomic.Bool
	// holdEndTime is the time until which frames wait for a write that conn will have anyway.
	holdEndTime atomic.Int64
}

// flusher writes the replies of nodes to all senders together, so that each sender is woken once for the replies of
// several nodes. A flush that is due runs on the task that read the replies. The flusher's own task runs the others.
type flusher struct {
	runtime platform.Runtime
	signal  platform.Signal
	counts  directionCounts

	mutex          sync.Mutex
	policy         pacing.FlushPolicy
	pending, spare []*output
	isFlushing     bool
	// held holds the outputs with replies whose hold has not ended. releaseTime is at most the earliest end.
	held        []*output
	releaseTime time.Duration
	// wakeTime is when the task examines the outputs without another notification.
	wakeTime time.Duration
	isClosed bool
}

func startFlusher(runtime platform.Runtime) *flusher {
	f := &flusher{runtime: runtime, signal: runtime.NewSignal(), releaseTime: never, wakeTime: never}
	f.policy.Parameters = pacing.RelayParameters
	runtime.Go(f.run)
	return f
}

// send queues one frame for the next flush. It drops the frame if the queue of destination is full.
func (f *flusher) send(destination *output, header, body []byte) {
	if !destination.conn.Send(header, body) {
		destination.conn.Flush() // The frames that pacing holds back must not cause a drop.
		if !destination.conn.Send(header, body) {
			f.counts.dropCount.Add(1)
			return
		}
	}
	if !destination.isPending.Load() && !destination.isPending.Swap(true) {
		f.mutex.Lock()
		if f.extendHold(destination) {
			f.held = append(f.held, destination)
		} else {
			f.pending = append(f.pending, destination)
		}
		f.mutex.Unlock()
	}
}

// extendHold reports whether the hold of destination has yet to end, and if so schedules its release.
func (f *flusher) extendHold(destination *output) (isHeld bool) {
	endTime := time.Duration(destination.holdEndTime.Load())
	if isHeld = endTime != 0 && endTime > f.runtime.Now(); isHeld {
		f.releaseTime = min(f.releaseTime, endTime)
	}
	return isHeld
}

// endHold sends the held replies of destination, because the reply to a query follows. Otherwise:
//  1. The reply to the query waits until the end of the hold.
//  2. The sender takes that delay for a queue in the network, and asks for a longer hold.
//  3. The next query waits longer still.
func (f *flusher) endHold(destination *output) {
	if destination.holdEndTime.Load() != 0 {
		destination.holdEndTime.Store(0)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.releaseOutputs()
	}
}

// releaseOutputs makes the held outputs pending whose senders have not renewed their hold.
func (f *flusher) releaseOutputs() {
	f.releaseTime = never
	f.held = slices.DeleteFunc(f.held, func(destination *output) bool {
		if f.extendHold(destination) {
			return false
		}
		f.pending = append(f.pending, destination)
		return true
	})
}

// computeWakeTime returns the time of the next flush or release. The caller holds f.mutex.
func (f *flusher) computeWakeTime() time.Duration {
	if f.isFlushing || len(f.pending) == 0 { // The task of a flush schedules the next one.
		return f.releaseTime
	}
	return min(f.releaseTime, f.policy.NextFlushTime())
}

// requestFlush ends a read that queued frameCount frames.
func (f *flusher) requestFlush(frameCount int) {
	f.counts.frameCount.Add(uint64(frameCount))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushIfDue()
	if wakeTime := f.computeWakeTime(); wakeTime < f.wakeTime {
		f.wakeTime = wakeTime
		f.signal.Notify()
	}
}

// flushIfDue runs at most one flush. The caller holds f.mutex, which is released during the writes.
func (f *flusher) flushIfDue() {
	startTime := f.runtime.Now()
	if f.isFlushing || len(f.pending) == 0 || startTime+platform.TimerSlack < f.policy.NextFlushTime() {
		return
	}
	outputs := f.pending
	f.pending, f.isFlushing = f.spare, true
	f.mutex.Unlock()

	for _, destination := range outputs {
		destination.isPending.Store(false)
		destination.conn.Flush()
	}
	f.counts.writeCount.Add(uint64(len(outputs)))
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
		if f.runtime.Now() >= f.releaseTime {
			f.releaseOutputs()
		}
		f.flushIfDue()
		timeout := platform.NoTimeout
		if f.wakeTime = f.computeWakeTime(); f.wakeTime != never {
			timeout = max(f.wakeTime-f.runtime.Now(), 0)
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
