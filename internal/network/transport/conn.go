// Package transport carries length-prefixed frames over TCP, with optional mutual TLS. Each connection has one reader
// goroutine. Senders write without blocking, and only a full socket gets a writer goroutine.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// maxQueueBytes is the queue length at which a connection drops frames.
	maxQueueBytes    = 4 << 20
	handshakeTimeout = 10 * time.Second
	lengthBytes      = 4
	minReadBytes     = 4 << 10
	// maxReadAheadBytes bounds the read buffer that a connection keeps.
	maxReadAheadBytes = 256 << 10
)

// conn implements platform.Conn.
type conn struct {
	lifetime context.Context
	cancel   context.CancelCauseFunc
	queue    sendBuffer
	// isWritable is a try-lock on the fields below. It is false until the handshake ends and during a write.
	isWritable atomic.Bool
	socket     *socket
	tlsConn    *tls.Conn
	role       platform.Role
}

func newConn(parent context.Context) *conn {
	c := &conn{role: platform.RoleAdmin}
	c.lifetime, c.cancel = context.WithCancelCause(parent)
	return c
}

func (c *conn) Send(header, body []byte) bool {
	var length [lengthBytes]byte
	binary.LittleEndian.PutUint32(length[:], uint32(len(header)+len(body)))
	return c.queue.append(maxQueueBytes, length[:], header, body)
}

func (c *conn) Flush() {
	for !c.queue.isEmpty() && c.isWritable.CompareAndSwap(true, false) {
		if buffer := c.queue.take(); buffer != nil && !c.write(buffer) {
			return
		}
		c.isWritable.Store(true)
	}
}

// write transmits and releases buffer. It returns false if the connection failed or a goroutine continues the write.
func (c *conn) write(buffer *bytes.Buffer) (isComplete bool) {
	if c.tlsConn != nil {
		_, err := c.tlsConn.Write(buffer.Bytes())
		releaseBuffer(buffer)
		if err != nil {
			c.cancel(err)
			return false
		}
		buffer = c.socket.output.take()
	}
	remaining, err := c.socket.writeAvailable(buffer.Bytes())
	if len(remaining) > 0 {
		go c.finishWrite(buffer, remaining)
		return false
	}
	releaseBuffer(buffer)
	// After a failed write the reader ends too, and reports a more specific cause, such as a TLS alert.
	return err == nil
}

func (c *conn) finishWrite(buffer *bytes.Buffer, remaining []byte) {
	_, err := c.socket.Conn.Write(remaining)
	releaseBuffer(buffer)
	if err != nil {
		c.cancel(err)
		return
	}
	c.isWritable.Store(true)
	c.Flush()
}

func (c *conn) Close() { c.cancel(net.ErrClosed) }

func (c *conn) Role() platform.Role { return c.role }

// establish takes ownership of connection and runs the TLS handshake, unless wrapTLS is nil.
func (c *conn) establish(connection net.Conn, wrapTLS func(net.Conn) *tls.Conn) (err error) {
	context.AfterFunc(c.lifetime, func() { _ = connection.Close() })
	if c.socket, err = newSocket(connection); err != nil || wrapTLS == nil {
		return err
	}
	c.tlsConn = wrapTLS(c.socket)
	ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
	defer cancel()
	if err := c.tlsConn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.socket.isBuffering = true
	c.role, err = security.GetPeerRole(c.tlsConn.ConnectionState())
	return err
}

// exchangeFrames enables writes and passes frames to handler until the connection fails.
func (c *conn) exchangeFrames(handler platform.Handler) error {
	c.isWritable.Store(true)
	var reader io.Reader = &c.socket.receiver
	if c.tlsConn != nil {
		reader = c.tlsConn
	}
	buffer, end := make([]byte, minReadBytes), 0
	c.Flush()
	for {
		count, err := reader.Read(buffer[end:])
		if err != nil {
			return err
		}
		end += count
		remaining, frameBytes, err := c.deliverFrames(handler, buffer[:end])
		if err != nil {
			return err
		}
		if frameBytes > maxReadAheadBytes {
			if err := c.receiveLargeFrame(handler, reader, remaining, frameBytes); err != nil {
				return err
			}
			remaining = nil
		} else if end == len(buffer) && len(buffer) < maxReadAheadBytes {
			buffer = make([]byte, min(4*len(buffer), maxReadAheadBytes))
		}
		end = copy(buffer, remaining)
		platform.EndBatch(c, handler)
	}
}

// receiveLargeFrame completes and handles the frame that begins with prefix, in memory that the connection does not
// keep. That memory grows as bytes arrive, so a length prefix alone allocates nothing.
func (c *conn) receiveLargeFrame(handler platform.Handler, reader io.Reader, prefix []byte, frameBytes int) error {
	platform.EndBatch(c, handler)
	frame := acquireBuffer()
	defer releaseBuffer(frame)
	frame.Write(prefix)
	if _, err := io.CopyN(frame, reader, int64(frameBytes-len(prefix))); err != nil {
		return err
	}
	return handler.HandleFrame(c, frame.Bytes()[lengthBytes:])
}

// deliverFrames handles the complete frames of input. It returns the incomplete one and, if known, its full size.
func (c *conn) deliverFrames(handler platform.Handler, input []byte) (remaining []byte, frameBytes int, err error) {
	for len(input) >= lengthBytes {
		length := int(binary.LittleEndian.Uint32(input))
		if length > wire.MaxFrameBytes {
			return nil, 0, fmt.Errorf("%w: length is %d bytes, the limit is %d; the other end may use TLS or another protocol",
				wire.ErrMalformed, length, wire.MaxFrameBytes)
		}
		if frameBytes = lengthBytes + length; frameBytes > len(input) {
			return input, frameBytes, nil
		}
		if err := handler.HandleFrame(c, input[lengthBytes:frameBytes]); err != nil {
			return nil, 0, err
		}
		input = input[frameBytes:]
	}
	return input, 0, nil
}

// finish closes the connection and reports the first cause to handler.
func (c *conn) finish(handler platform.Handler, cause error) {
	c.cancel(cause)
	handler.HandleClose(c, context.Cause(c.lifetime))
}
