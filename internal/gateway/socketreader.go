package gateway

import (
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
)

// inputSegment is at most chunkBytes of consecutive input.
type inputSegment struct {
	data     []byte
	arrival  arrivalInterval
	origin   inputOrigin
	readTime time.Duration // readTime is the turn that read the first byte.
}

func (s *inputSegment) canInclude(next inputSegment) bool {
	return len(s.data)+len(next.data) <= chunkBytes && s.origin == next.origin
}

// socketReader reads the input of one connection, and bounds the time at which the client sent it (R24).
//
// A FIN cannot overtake unsent data, so flow control would hide that the client has closed. The reader therefore
// empties the socket in every turn, and queues what the parser cannot take yet. A sender that was blocked until that
// turn catches up in a flowControlPeriod. If the queue cannot grow, a backlog begins: until the sender has caught up,
// all input may be as old as the backlog, and may precede a close.
type socketReader struct {
	budget *budget // budget is the input budget.
	clock  *turnClock
	socket *clientSocket
	slice  *bulkSlice

	isReadable  bool
	isEOF       bool // isEOF is true once a read has returned the end of the input or an error.
	isStopped   bool // isStopped is true if further input is discarded.
	segments    []inputSegment
	queuedBytes int    // queuedBytes is the usage of budget, which is the capacity of the segments.
	emptyTime   uint64 // emptyTime is the last time at which the socket is known to have had no input.
	flowControl flowControlPeriod
	// stallEndTime is the wall clock at the first late read of the last stall that may have blocked the sender.
	stallEndTime uint64

	// These fields are valid while socket.hasBacklog is true.
	backlogStartTime uint64
	backlogMeter     backlogMeter
	// Input cannot have been sent before the input that precedes it by maxDelayedBytes arrived. checkpointTime is such
	// an arrival, and checkpointBytes have been read since.
	checkpointTime  uint64
	checkpointBytes int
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

// isAwaitingOtherWrites reports whether the first queued segment may have arrived after the client's close, and so
// recently that a write which began between the two may still be in flight, where no query finds it.
func (r *socketReader) isAwaitingOtherWrites() bool {
	if len(r.segments) == 0 || !r.segments[0].origin.isBehindBacklog || r.isStopped {
		return false
	}
	readTime := r.segments[0].readTime
	return r.mayPrecedeClose(readTime) ||
		(r.socket.isPeerClosed.Load() && r.clock.now-readTime < min(r.clock.timeout, maxInFlightTime))
}

func (r *socketReader) hasRecentStall() bool {
	return r.clock.now < time.Duration(r.socket.stallDeferralEndTime.Load())
}

// mayPrecedeClose reports whether a close that preceded the arrival of some input may still be crossing the link.
// readTime is the turn that read that input.
func (r *socketReader) mayPrecedeClose(readTime time.Duration) bool {
	return !r.isStopped && !r.socket.isPeerClosed.Load() &&
		r.queuedBytes <= basicReadAheadBytes && r.canExtendQueue(0) &&
		r.clock.now < min(r.socket.saturation.getEndTime(), readTime+r.clock.timeout/2)
}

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

// readAhead moves the input of the socket to the queue, or starts a backlog. The parser can take parsableBytes without
// waiting for replies.
func (r *socketReader) readAhead(parsableBytes int) (needsTurn bool) {
	if !r.isReadable {
		return false
	}
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	for totalBytes := 0; r.isReadable; {
		if !r.isStopped && !r.canExtendQueue(parsableBytes) {
			r.startBacklog()
			return false
		} else if totalBytes >= basicReadAheadBytes {
			return true
		}
		segment := r.readSocket(chunk[:])
		totalBytes += len(segment.data)
		if len(segment.data) > 0 && !r.isStopped {
			r.queueCopy(segment)
		}
	}
	return false
}

// canExtendQueue gives a longer queue a lower priority, so that waiting connections start no backlog on the others.
func (r *socketReader) canExtendQueue(parsableBytes int) bool {
	switch {
	case r.queuedBytes < parsableBytes:
		return r.budget.hasRoom(priorityNormal)
	case r.queuedBytes < basicReadAheadBytes:
		return r.budget.hasRoom(priorityLow)
	default:
		return r.queuedBytes < maxReadAheadBytes && r.budget.hasRoom(priorityLowest)
	}
}

// queueCopy extends the last segment if added fits, so that many small reads become one batch.
func (r *socketReader) queueCopy(added inputSegment) {
	if len(r.segments) == 0 || !r.segments[len(r.segments)-1].canInclude(added) {
		r.segments = append(r.segments,
			inputSegment{arrival: added.arrival, origin: added.origin, readTime: added.readTime})
	}
	last := &r.segments[len(r.segments)-1]
	previousBytes := cap(last.data)
	last.data = append(last.data, added.data...)
	last.arrival.extendTo(added.arrival)
	r.addUsage(cap(last.data) - previousBytes)
}

func (r *socketReader) readSocket(buffer []byte) inputSegment {
	// The kernel reports the arrival of the last byte of a read, which may have been sent after the read began.
	byteCount, err := r.socket.stream.Read(buffer[:min(len(buffer), minReceiveWindowBytes)])
	if byteCount == minReceiveWindowBytes {
		r.slice.isUsed.Store(true)
		r.recordFullWindow()
		if err == nil {
			byteCount, err = r.readRemainder(buffer, byteCount)
		}
	}
	isDrained := errors.Is(err, rawsocket.ErrDrained)
	r.isReadable, r.isEOF = err == nil, err != nil && !isDrained
	if r.isEOF {
		r.socket.isPeerClosed.Store(true)
	}
	segment := inputSegment{data: buffer[:byteCount], readTime: r.clock.now}
	if r.socket.saturation.needsSample(byteCount) {
		r.sampleSaturation(segment.data)
	}
	if byteCount > 0 {
		segment.arrival, segment.origin = r.recordArrival(byteCount, isDrained)
	}
	if r.socket.hasBacklog.Load() {
		r.backlogMeter.recordRead(byteCount, isDrained, r.clock.now)
		r.socket.hasBacklog.Store(!r.backlogMeter.hasCaughtUp(getRoundTrip(r.socket.descriptor)))
	}
	return segment
}

// readRemainder continues a read of byteCount bytes. A short read may have unblocked the sender, so it tries once more.
func (r *socketReader) readRemainder(buffer []byte, byteCount int) (totalBytes int, err error) {
	addedBytes, err := r.socket.stream.Read(buffer[byteCount:])
	byteCount += addedBytes
	if !errors.Is(err, rawsocket.ErrDrained) {
		return byteCount, err
	}
	r.socket.stream.MarkReadable(r.socket.isPeerClosed.Load())
	addedBytes, err = r.socket.stream.Read(buffer[byteCount:])
	return byteCount + addedBytes, err
}

// sampleSaturation follows a read of data. If input kept arriving during a stall, its timestamp is recent,
// so only emptyTime shows that stall. An idle dispatcher leaves that up to heartbeatInterval behind.
func (r *socketReader) sampleSaturation(data []byte) {
	coversStall := len(data) > 0 && readWallClock() > r.emptyTime+toMicroseconds(heartbeatInterval+minStallTime)
	r.socket.saturation.recordSample(readSegmentCounters(r.socket.descriptor), data, coversStall, r.clock)
	if coversStall {
		r.socket.extendStallDeferral(r.clock.now + 1) // The input of this turn is late.
	}
}

// recordFullWindow follows a read of minReceiveWindowBytes, behind which the sender may have been blocked.
func (r *socketReader) recordFullWindow() {
	readTime, arrivalTime := readWallClock(), r.socket.stream.GetArrivalTime()
	r.emptyTime = min(r.emptyTime, arrivalTime) // The wall clock may have been set back.
	delay := time.Duration(readTime-min(arrivalTime, readTime)) * time.Microsecond
	r.flowControl.recordFullWindow(arrivalInterval{earliestTime: r.emptyTime, latestTime: arrivalTime}, delay, r.clock)
	if delay <= minDeferralTime || r.socket.hasBacklog.Load() {
		return
	}
	endTime := platform.System{}.Now() + min(delay, r.clock.getMaxDeferralTime())
	r.socket.deferralEndTime.Store(max(r.socket.deferralEndTime.Load(), int64(endTime)))
	if delay > minStallTime {
		if !r.hasRecentStall() {
			r.stallEndTime = readTime
		}
		r.socket.extendStallDeferral(endTime)
	}
	if delay > r.clock.getMaxReadDelay() {
		r.startBacklog() // The sender may need longer to catch up than its writes can wait.
	}
}

// recordArrival follows a read of byteCount bytes, and returns their bounds.
func (r *socketReader) recordArrival(byteCount int, isDrained bool) (arrival arrivalInterval, origin inputOrigin) {
	arrivalTime := r.socket.stream.GetArrivalTime()
	r.emptyTime = min(r.emptyTime, arrivalTime) // The wall clock may have been set back.
	arrival = arrivalInterval{earliestTime: r.emptyTime, latestTime: arrivalTime}
	switch {
	case r.socket.hasBacklog.Load():
		r.advanceBacklog(byteCount, arrivalTime)
		arrival.earliestTime, origin.isBehindBacklog = min(r.backlogStartTime, arrivalTime), true
	case r.flowControl.includesTime(arrivalTime):
		arrival.earliestTime = min(r.flowControl.start.earliestTime, r.emptyTime)
		if r.flowControl.start.latestTime < arrivalTime {
			origin = inputOrigin{blockedTime: r.flowControl.start.latestTime, isOverdue: r.flowControl.isOverdue}
			origin.followsStall = r.hasRecentStall() && r.stallEndTime != 0 && arrivalTime > r.stallEndTime
		}
	}
	if isDrained {
		r.emptyTime = arrivalTime
	}
	return arrival, origin
}

// startBacklog records that the sender may be blocked. If it already was, the wait for its input starts again.
func (r *socketReader) startBacklog() {
	if !r.socket.hasBacklog.Swap(true) {
		r.backlogStartTime = r.emptyTime
		if r.flowControl.includesTime(r.socket.stream.GetArrivalTime()) {
			r.backlogStartTime = min(r.emptyTime, r.flowControl.start.earliestTime)
		}
		r.checkpointTime, r.checkpointBytes = r.socket.stream.GetArrivalTime(), 0
	}
	r.backlogMeter = newBacklogMeter()
}

// advanceBacklog moves the start of a backlog forward, so that a sender that never catches up is not refused a name
// forever.
func (r *socketReader) advanceBacklog(byteCount int, arrivalTime uint64) {
	r.backlogStartTime = min(r.backlogStartTime, arrivalTime) // The wall clock may have been set back.
	r.checkpointBytes += byteCount
	if r.checkpointBytes > maxDelayedBytes {
		r.backlogStartTime, r.checkpointTime, r.checkpointBytes = r.checkpointTime, arrivalTime, 0
	}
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
