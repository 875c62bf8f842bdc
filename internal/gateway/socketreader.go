package gateway

import (
	"errors"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// inputSegment is at most chunkBytes of consecutive input.
type inputSegment struct {
	data   []byte
	timing delayed.Timing
}

// tryExtendTiming prepares s for the data of next, or returns false if that needs its own segment.
func (s *inputSegment) tryExtendTiming(next *inputSegment) bool {
	return len(s.data)+len(next.data) <= chunkBytes && s.timing.TryExtend(&next.timing)
}

// socketReader reads the input of one connection, and reports each read to the socket's delayed.Tracker.
//
// A FIN cannot overtake unsent data, so flow control would hide that the client has closed (R24). The reader therefore
// empties the socket in every turn, and queues what the parser cannot take yet. If that queue cannot grow, the reader
// starts a backlog, during which the tracker assumes that the client may have closed.
type socketReader struct {
	budget *budget // budget is the input budget.
	socket *clientSocket
	slice  *bulkSlice

	isReadable  bool
	isEOF       bool // isEOF is true once a read has returned the end of the input or an error.
	isStopped   bool // isStopped is true if further input is discarded.
	segments    []inputSegment
	queuedBytes int // queuedBytes is the usage of budget, which is the capacity of the segments.
}

// applyEvents takes the results of notifier.beginTurn.
func (r *socketReader) applyEvents(events eventSet, emptyTime uint64) {
	if events&eventUrgentData != 0 {
		r.socket.stream.MarkUrgentData()
	}
	if events&eventPeerClosed != 0 {
		r.socket.tracker.RecordClose()
	}
	if emptyTime != 0 && !r.isReadable {
		r.socket.tracker.RecordEmptySocket(emptyTime)
		events |= eventReadable
	}
	if (events&(eventReadable|eventPeerClosed) != 0 || r.socket.tracker.IsCatchingUp()) && !r.isEOF {
		r.isReadable = true
		r.socket.stream.MarkReadable(r.socket.tracker.IsClosed())
	}
}

// hasInput reports whether takeSegment may return data.
func (r *socketReader) hasInput() bool { return len(r.segments) > 0 || (r.isReadable && !r.isStopped) }

// hasEnded reports whether takeSegment will never return data again.
func (r *socketReader) hasEnded() bool { return len(r.segments) == 0 && (r.isEOF || r.isStopped) }

// isHeld reports whether the tracker keeps the first queued segment from the parser.
func (r *socketReader) isHeld() bool {
	return len(r.segments) > 0 && !r.isStopped && r.socket.tracker.HoldsInput(&r.segments[0].timing, r.canAwaitClose)
}

// canAwaitClose reports whether r can queue the input that may precede a close.
func (r *socketReader) canAwaitClose() bool {
	return !r.isStopped && r.queuedBytes <= basicReadAheadBytes && r.canExtendQueue(0)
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
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	for totalBytes := 0; r.isReadable; {
		if !r.isStopped && !r.canExtendQueue(parsableBytes) {
			r.socket.tracker.StartBacklog(r.socket.stream.GetArrivalTime())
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
	if len(r.segments) == 0 || !r.segments[len(r.segments)-1].tryExtendTiming(&added) {
		r.segments = append(r.segments, inputSegment{timing: added.timing})
	}
	last := &r.segments[len(r.segments)-1]
	previousBytes := cap(last.data)
	last.data = append(last.data, added.data...)
	r.addUsage(cap(last.data) - previousBytes)
}

func (r *socketReader) readSocket(buffer []byte) inputSegment {
	// The kernel reports the arrival of the last byte of a read, which may have been sent after the read began.
	byteCount, err := r.socket.stream.Read(buffer[:min(len(buffer), delayed.MinReceiveWindowBytes)])
	if byteCount == delayed.MinReceiveWindowBytes {
		r.slice.isUsed.Store(true)
		r.socket.tracker.RecordFullWindow(r.socket.stream.GetArrivalTime())
		if err == nil {
			byteCount, err = r.readRemainder(buffer, byteCount)
		}
	}
	isDrained := errors.Is(err, rawsocket.ErrDrained)
	r.isReadable, r.isEOF = err == nil, err != nil && !isDrained
	if r.isEOF {
		r.socket.tracker.RecordClose()
	}
	data := buffer[:byteCount]
	timing := r.socket.tracker.RecordRead(data, r.socket.stream.GetArrivalTime(), isDrained)
	return inputSegment{data: data, timing: timing}
}

// readRemainder continues a read of byteCount bytes. A short read may have unblocked the sender, so it tries once more.
func (r *socketReader) readRemainder(buffer []byte, byteCount int) (totalBytes int, err error) {
	addedBytes, err := r.socket.stream.Read(buffer[byteCount:])
	byteCount += addedBytes
	if !errors.Is(err, rawsocket.ErrDrained) {
		return byteCount, err
	}
	r.socket.stream.MarkReadable(r.socket.tracker.IsClosed())
	addedBytes, err = r.socket.stream.Read(buffer[byteCount:])
	return byteCount + addedBytes, err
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
