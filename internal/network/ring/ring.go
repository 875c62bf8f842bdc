// Package ring carries frames from one process to another through shared memory, without a system call.
//
// Like a socket, a ring is a stream of bytes in which each frame follows its length (4 bytes), so a frame may be larger
// than the ring. The Reader sees the frames of Writer.Send only after Writer.Publish. A ring wakes nobody: its users
// notify each other by other means.
package ring

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// HeaderBytes is the part of a ring's memory that holds no frames.
const HeaderBytes = int(unsafe.Sizeof(header{}))

const (
	lengthBytes = 4
	// maxPrefetchBytes fits in the first-level cache. The input is in the cache of another core, and a parser would
	// otherwise wait for one line at a time.
	maxPrefetchBytes = 16 << 10
)

// header holds positions in the stream. Each process writes to a cache line of its own.
type header struct {
	// head is the end of the published bytes.
	head atomic.Uint64
	// start is a position up to which the stream has no unread bytes. The Writer moves it to the beginning of the
	// memory whenever the ring is empty, so that a ring that is rarely full keeps few pages resident and cached.
	start atomic.Uint64
	// isBlocked reports that the Writer has bytes for which the ring had no space.
	isBlocked atomic.Bool
	_         [44]byte
	// tail is the end of the bytes that the Reader has finished with.
	tail atomic.Uint64
	_    [56]byte
}

type layout struct {
	shared *header
	// data has a length that is a power of two.
	data []byte
}

func newLayout(memory []byte) layout {
	return layout{shared: (*header)(unsafe.Pointer(&memory[0])), data: memory[HeaderBytes:]}
}

// getContiguous returns the bytes from position up to end, or up to the end of the memory if that comes first.
func (l layout) getContiguous(position, end uint64) []byte {
	rest := l.data[position&uint64(len(l.data)-1):]
	return rest[:min(uint64(len(rest)), end-position)]
}

// Writer is the sending end of a ring. The caller serializes its methods.
type Writer struct {
	layout
	// head is the end of the written bytes, and publishedHead, start and isBlocked are the values in the header.
	head, publishedHead, start uint64
	isBlocked                  bool
	// limit is the position up to which the ring was known to have space.
	limit uint64
	// backlog holds the bytes that follow head.
	backlog         []byte
	maxBacklogBytes int
}

// NewWriter returns the Writer of memory, which is zeroed and has HeaderBytes plus a power of two. It drops frames
// while maxBacklogBytes wait for space in the ring.
func NewWriter(memory []byte, maxBacklogBytes int) *Writer {
	return &Writer{layout: newLayout(memory), maxBacklogBytes: maxBacklogBytes}
}

// Send queues header and body as one frame, and returns false if it has dropped them.
func (w *Writer) Send(header, body []byte) bool {
	if w.head == w.publishedHead || len(w.backlog) > 0 {
		w.reclaimSpace()
	}
	if len(w.backlog) >= w.maxBacklogBytes {
		return false
	}
	var length [lengthBytes]byte
	binary.LittleEndian.PutUint32(length[:], uint32(len(header)+len(body)))
	for _, part := range [...][]byte{length[:], header, body} {
		if len(w.backlog) == 0 {
			part = w.writeBytes(part)
		}
		w.backlog = append(w.backlog, part...)
	}
	return true
}

// reclaimSpace takes the space that the Reader has finished with, and moves the backlog into it.
func (w *Writer) reclaimSpace() {
	tail, capacity := max(w.shared.tail.Load(), w.start), uint64(len(w.data))
	if tail == w.head && tail%capacity != 0 {
		tail += capacity - tail%capacity
		w.head, w.publishedHead, w.start = tail, tail, tail
		w.shared.start.Store(tail)
	}
	w.limit = tail + capacity
	if w.backlog = w.writeBytes(w.backlog); len(w.backlog) == 0 {
		w.backlog = nil
	}
}

// writeBytes returns the end of part for which the ring has no space.
func (w *Writer) writeBytes(part []byte) (remaining []byte) {
	for len(part) > 0 && w.head < w.limit {
		byteCount := copy(w.getContiguous(w.head, w.limit), part)
		part, w.head = part[byteCount:], w.head+uint64(byteCount)
	}
	return part
}

// CountUnpublishedBytes returns the size of the frames that the Reader cannot see yet.
func (w *Writer) CountUnpublishedBytes() int { return int(w.head-w.publishedHead) + len(w.backlog) }

// Publish makes the queued frames visible as far as the ring has space, and reports whether that added any bytes.
func (w *Writer) Publish() (hasPublished bool) {
	if len(w.backlog) > 0 {
		// The flag is set before the tail is read. In the other order, the Reader could free the whole ring between the
		// two, find no flag, and never ask for the backlog.
		w.setBlocked(true)
		w.reclaimSpace()
	}
	w.setBlocked(len(w.backlog) > 0)
	if hasPublished = w.head != w.publishedHead; hasPublished {
		w.publishedHead = w.head
		w.shared.head.Store(w.head)
	}
	return hasPublished
}

func (w *Writer) setBlocked(isBlocked bool) {
	if isBlocked != w.isBlocked {
		w.isBlocked = isBlocked
		w.shared.isBlocked.Store(isBlocked)
	}
}

// Reader is the receiving end of a ring. The caller serializes its methods.
type Reader struct {
	layout
	tail uint64
	// partial holds the beginning of a frame that is not contiguous in the ring, with its length.
	partial []byte
}

// NewReader returns the Reader of the memory of a Writer.
func NewReader(memory []byte) *Reader { return &Reader{layout: newLayout(memory)} }

// HasInput reports whether ReadFrames would read any bytes.
func (r *Reader) HasInput() bool { return r.shared.head.Load() > r.tail }

// IsWriterBlocked reports, after ReadFrames, that the Writer has to call Publish again.
func (r *Reader) IsWriterBlocked() bool { return r.shared.isBlocked.Load() }

// ReadFrames passes each published frame to handle, during whose call it is valid. After an error, the Reader has no
// further input.
func (r *Reader) ReadFrames(handle func(frame []byte) error) error {
	head := r.shared.head.Load()
	if head <= r.tail {
		return nil
	}
	// The start cannot change now, because the ring is not empty.
	r.tail = max(r.tail, r.shared.start.Load())
	prefetch.Slice(r.getContiguous(r.tail, min(head, r.tail+maxPrefetchBytes)))
	for r.tail < head {
		byteCount, err := r.readFrame(r.getContiguous(r.tail, head), handle)
		if err != nil {
			r.tail = math.MaxUint64
			return err
		}
		r.tail += uint64(byteCount)
	}
	r.shared.tail.Store(r.tail)
	return nil
}

// readFrame consumes input up to the end of the current frame or of its length.
func (r *Reader) readFrame(input []byte, handle func(frame []byte) error) (byteCount int, err error) {
	if frameEnd := getFrameEnd(input); len(r.partial) == 0 && frameEnd <= len(input) {
		return frameEnd, handle(input[lengthBytes:frameEnd:frameEnd])
	}
	frameEnd := getFrameEnd(r.partial)
	if frameEnd > lengthBytes+wire.MaxFrameBytes {
		return 0, fmt.Errorf("%w: length is %d bytes, the limit is %d",
			wire.ErrMalformed, frameEnd-lengthBytes, wire.MaxFrameBytes)
	}
	byteCount = min(len(input), frameEnd-len(r.partial))
	if r.partial = append(r.partial, input[:byteCount]...); len(r.partial) == getFrameEnd(r.partial) {
		r.partial, err = nil, handle(r.partial[lengthBytes:])
	}
	return byteCount, err
}

// getFrameEnd returns the size of the frame at the start of input with its length, or lengthBytes if that is unknown.
func getFrameEnd(input []byte) int {
	if len(input) < lengthBytes {
		return lengthBytes
	}
	return lengthBytes + int(binary.LittleEndian.Uint32(input))
}
