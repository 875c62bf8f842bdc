package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// receiver passes the frames of one connection to its handler.
type receiver struct {
	conn    *conn
	handler platform.Handler
	buffer  []byte // It holds the beginning of the next frame.
	// largeFrame holds an incomplete frame above maxReadAheadBytes, in memory that the connection does not keep.
	largeFrame      *bytes.Buffer
	largeFrameBytes int
	hasDeadline     bool
	err             error
}

// run returns when the connection fails.
//
// It stays inside one call of RawConn.Read, because each new call forgets the pending readiness event and so has to
// begin with a read that usually returns EAGAIN. Events are edge-triggered, so a FIN that arrived together with the
// last data raises no further event. A read deadline covers that case.
func (r *receiver) run() error {
	for {
		waitErr := r.conn.raw.Read(r.readAvailable)
		if waitErr == nil {
			return r.err
		}
		if !errors.Is(waitErr, os.ErrDeadlineExceeded) {
			return waitErr
		}
		r.hasDeadline = false
		if err := r.conn.connection.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
	}
}

func (r *receiver) readAvailable(uintptr) (hasFailed bool) {
	r.conn.stream.MarkReadable(false)
	for r.err = nil; r.err == nil; {
		switch {
		case r.conn.lifetime.Err() != nil: // Closing the socket waits for this function to return.
			r.err = context.Cause(r.conn.lifetime)
		case r.largeFrame != nil:
			r.err = r.readLargeFrame()
		default:
			r.err = r.readFrames()
		}
	}
	return !errors.Is(r.err, rawsocket.ErrDrained)
}

// readInto appends input to buffer, up to its capacity.
func (r *receiver) readInto(buffer []byte) ([]byte, error) {
	byteCount, err := r.conn.stream.Read(buffer[len(buffer):cap(buffer)])
	if !r.hasDeadline && r.conn.stream.MayHaveMissedClose() {
		r.hasDeadline = r.conn.connection.SetReadDeadline(time.Now().Add(eofCheckInterval)) == nil
	}
	return buffer[:len(buffer)+byteCount], err
}

func (r *receiver) readFrames() error {
	input, readErr := r.readInto(r.buffer)
	if len(input) == len(r.buffer) {
		return readErr
	}
	remaining, frameBytes, err := r.deliverFrames(input)
	if err != nil {
		return err
	}
	if frameBytes >= minMeteredFrameBytes {
		r.conn.progress.recordProgress(platform.System{}.Now())
	}
	if frameBytes > maxReadAheadBytes {
		r.largeFrame, r.largeFrameBytes = largeFrameBuffers.acquire(), frameBytes
		r.largeFrame.Write(remaining)
		remaining = nil
	} else if len(input) == cap(input) && len(input) < maxReadAheadBytes {
		r.buffer = make([]byte, 0, min(4*len(input), maxReadAheadBytes))
	}
	r.buffer = append(r.buffer[:0], remaining...)
	platform.EndBatch(r.conn, r.handler)
	return readErr
}

// readLargeFrame at most doubles the memory of the frame, so a length prefix alone allocates nothing.
func (r *receiver) readLargeFrame() error {
	frame := r.largeFrame
	byteCount := min(r.largeFrameBytes-frame.Len(), max(frame.Len(), minReadBytes))
	frame.Grow(byteCount)
	input, readErr := r.readInto(frame.AvailableBuffer()[:0:byteCount])
	frame.Write(input)
	if len(input) > 0 {
		r.conn.progress.recordProgress(platform.System{}.Now())
	}
	if frame.Len() < r.largeFrameBytes {
		return readErr
	}
	r.largeFrame = nil
	defer largeFrameBuffers.release(frame)
	if err := r.handler.HandleFrame(r.conn, frame.Bytes()[lengthBytes:]); err != nil {
		return err
	}
	platform.EndBatch(r.conn, r.handler)
	return readErr
}

// deliverFrames handles the complete frames of input. It returns the incomplete one and, if known, its full size.
func (r *receiver) deliverFrames(input []byte) (remaining []byte, frameBytes int, err error) {
	for len(input) >= lengthBytes {
		length := int(binary.LittleEndian.Uint32(input))
		if length > wire.MaxFrameBytes {
			return nil, 0, fmt.Errorf(
				"%w: length is %d bytes, the limit is %d; the other end may use TLS or another protocol",
				wire.ErrMalformed, length, wire.MaxFrameBytes)
		}
		if frameBytes = lengthBytes + length; frameBytes > len(input) {
			return input, frameBytes, nil
		}
		if err := r.handler.HandleFrame(r.conn, input[lengthBytes:frameBytes]); err != nil {
			return nil, 0, err
		}
		input = input[frameBytes:]
	}
	return input, 0, nil
}
