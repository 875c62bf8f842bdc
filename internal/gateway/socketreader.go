package gateway

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// inputSegment is at most chunkBytes of consecutive input.
type inputSegment struct {
	data     []byte
	arrival  arrivalInterval
	readTime time.Duration // readTime is the turn that read the first byte.
}

// socketReader reads the input of one connection, and bounds the time at which the client sent it (R24).
//
// A FIN cannot overtake unsent data, so flow control would hide that the client has closed. The reader therefore
// empties the socket in every turn, and queues what the parser cannot take yet. If the queue cannot grow, a backlog
// begins: until the sender has caught up, all input may be as old as the backlog, and may precede a close.
type socketReader struct {
	budget *budget // budget is the input budget.
	clock  *turnClock
	socket *clientSocket

	isReadable  bool
	isEOF       bool // isEOF is true once a read has returned the end of the input or an error.
	isStopped   bool // isStopped is true if further input is discarded.
	segments    []inputSegment
	queuedBytes int    // queuedBytes is the usage of budget, which is the capacity of the segments.
	emptyTime   uint64 // emptyTime is the last time at which the socket is known to have had no input.

	// These fields are valid while socket.hasBacklog is true.
	backlogStartTime uint64
	backlogMeter     backlogMeter
}

// applyEvents takes the results of notifier.beginTurn.
func (r *socketReader) applyEvents(events eventSet, emptyTime uint64) {
	if events&eventUrgentData != 0 {
		r.socket.stream.MarkUrgentData()
	}
	if events&eventPeerClosed != 0 {
		r.socket.isPeerClosed.Store(true)
	}
	if emptyTime != 0 && !r.isReadable {
		r.emptyTime = max(r.emptyTime, emptyTime)
		events |= eventReadable
	}
	if (events&(eventReadable|eventPeerClosed) != 0 || r.socket.hasBacklog.Load()) && !r.isEOF {
		r.isReadable = true
		r.socket.stream.MarkReadable(r.socket.isPeerClosed.Load())
	}
}

// hasInput reports whether takeSegment may return data.
func (r *socketReader) hasInput() bool { return len(r.segments) > 0 || (r.isReadable && !r.isStopped) }

// hasEnded reports whether takeSegment will never return data again.
func (r *socketReader) hasEnded() bool { return len(r.segments) == 0 && (r.isEOF || r.isStopped) }

// takeSegment requires hasInput. It returns the first queued segment, or reads into buffer if there is none.
func (r *socketReader) takeSegment(buffer []byte) inputSegment {
	if len(r.segments) == 0 {
		return r.readSocket(buffer)
	}
	first := r.segments[0]
	r.segments[0] = inputSegment{}
	r.segments = r.segments[1:]
	if len(r.segments) == 0 {
		r.segments = nil
	}
	r.addUsage(-cap(first.data))
	return first
}

// readAhead moves the input of the socket to the queue, or starts a backlog.
func (r *socketReader) readAhead() {
	if !r.isReadable {
		return
	}
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	for totalBytes := r.queuedBytes; r.isReadable; {
		if totalBytes >= maxReadAheadBytes || !r.budget.hasRoom(priorityLow) {
			r.startBacklog()
			return
		}
		segment := r.readSocket(chunk[:])
		totalBytes += len(segment.data)
		if len(segment.data) > 0 && !r.isStopped {
			r.queueCopy(segment)
		}
	}
}

// queueCopy extends the last segment if added fits, so that many small reads become one batch.
func (r *socketReader) queueCopy(added inputSegment) {
	if len(r.segments) == 0 || len(r.segments[len(r.segments)-1].data)+len(added.data) > chunkBytes {
		r.segments = append(r.segments, inputSegment{arrival: added.arrival, readTime: added.readTime})
	}
	last := &r.segments[len(r.segments)-1]
	previousBytes := cap(last.data)
	last.data = append(last.data, added.data...)
	last.arrival.extendTo(added.arrival)
	r.addUsage(cap(last.data) - previousBytes)
}

func (r *socketReader) readSocket(buffer []byte) inputSegment {
	byteCount, err := r.socket.stream.Read(buffer)
	isDrained := errors.Is(err, rawsocket.ErrDrained)
	r.isReadable, r.isEOF = err == nil, err != nil && !isDrained
	if r.isEOF {
		r.socket.isPeerClosed.Store(true)
	}
	segment := inputSegment{data: buffer[:byteCount], readTime: r.clock.now}
	if byteCount > 0 {
		segment.arrival = r.recordArrival(byteCount, isDrained)
	}
	if r.socket.hasBacklog.Load() {
		r.backlogMeter.recordRead(byteCount, isDrained, r.clock.now)
		r.socket.hasBacklog.Store(!r.backlogMeter.hasCaughtUp(getRoundTrip(r.socket.descriptor)))
	}
	return segment
}

// recordArrival follows a read of byteCount bytes, and returns their bounds.
func (r *socketReader) recordArrival(byteCount int, isDrained bool) arrivalInterval {
	arrivalTime := r.socket.stream.GetArrivalTime()
	r.emptyTime = min(r.emptyTime, arrivalTime) // The wall clock may have been set back.
	if byteCount >= minReceiveWindowBytes &&
		readWallClock() > r.emptyTime+toMicroseconds(heartbeatInterval+maxWriteDelay) {
		r.startBacklog() // The turn is late, and the socket may have been full.
	}
	arrival := arrivalInterval{earliestTime: r.emptyTime, latestTime: arrivalTime}
	if r.socket.hasBacklog.Load() {
		r.backlogStartTime = min(r.backlogStartTime, r.emptyTime)
		arrival.earliestTime = r.backlogStartTime
	}
	if isDrained {
		r.emptyTime = arrivalTime
	}
	return arrival
}

// startBacklog records that the sender may be blocked. If it already was, the wait for its input starts again.
func (r *socketReader) startBacklog() {
	if !r.socket.hasBacklog.Swap(true) {
		r.backlogStartTime = r.emptyTime
	}
	r.backlogMeter = newBacklogMeter()
}

func (r *socketReader) addUsage(deltaBytes int) {
	r.queuedBytes += deltaBytes
	r.budget.addUsage(deltaBytes)
}

// discardInput drops the queued input, and all that follows.
func (r *socketReader) discardInput() {
	r.addUsage(-r.queuedBytes)
	r.segments, r.isStopped = nil, true
}
