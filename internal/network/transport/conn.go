// Package transport carries length-prefixed frames over TCP, with optional mutual TLS. Each connection has one reader
// goroutine. Senders write without blocking, and only a full socket or a large request gets a writer goroutine.
package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/network/rawsocket"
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
	// minParallelWriteBytes takes 100 to 200 us to encrypt and send, which is 5 to 10 times the cost of waking a
	// thread. A larger write gets a goroutine, so that the five copies of a store delay neither each other nor the
	// event loop.
	minParallelWriteBytes = 128 << 10
	// maxBacklogBytes is twice the largest write, which leaves room for the overhead of TLS.
	maxBacklogBytes = 2 * (maxQueueBytes + wire.MaxFrameBytes)
	// eofCheckInterval bounds the time until a reader notices a FIN that arrived together with data.
	eofCheckInterval = time.Second
	// failedWriteDelay is how long the reader may look for the cause of a failed write, such as a TLS alert.
	failedWriteDelay = 100 * time.Millisecond
)

// conn implements platform.Conn.
type conn struct {
	lifetime context.Context
	cancel   context.CancelCauseFunc
	queue    sendBuffer
	progress progressMeter
	// isDialed is false at a server, whose large replies must hold back the requests that cause further ones.
	isDialed bool
	// isHandshaking is set during the TLS handshake.
	isHandshaking atomic.Bool
	// isWritable is a try-lock on the next three fields. It is false until the handshake ends and during a write.
	isWritable atomic.Bool
	// writeCallback writes unwritten and sets writeErr. It is created once, because a closure allocates.
	writeCallback func(descriptor uintptr) (isFinished bool)
	unwritten     []byte
	writeErr      error

	// establish sets the remaining fields. The stream is used only inside callbacks of raw, which keep it open.
	connection net.Conn
	raw        syscall.RawConn
	stream     *rawsocket.Stream
	role       platform.Role
}

func newConn(parent context.Context) *conn {
	c := &conn{role: platform.RoleAdmin}
	c.lifetime, c.cancel = context.WithCancelCause(parent)
	c.writeCallback = func(uintptr) bool {
		c.writeErr = c.stream.Write(c.unwritten)
		return true
	}
	return c
}

func (c *conn) Send(header, body []byte) bool {
	var length [lengthBytes]byte
	binary.LittleEndian.PutUint32(length[:], uint32(len(header)+len(body)))
	return c.queue.append(lengthBytes+len(header)+len(body), length[:], header, body)
}

// CanSend implements platform.BoundedConn.
func (c *conn) CanSend(frameBytes int) bool {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	return c.queue.hasSpace(lengthBytes + frameBytes)
}

func (c *conn) Flush() {
	for !c.queue.isEmpty() && c.isWritable.CompareAndSwap(true, false) {
		switch buffer := c.queue.take(); {
		case buffer == nil:
		case c.isDialed && buffer.Len() >= minParallelWriteBytes:
			go c.writeAndFlush(buffer)
			return
		case !c.write(buffer):
			return
		}
		c.isWritable.Store(true)
	}
}

// writeAndFlush continues a Flush on a goroutine of its own.
func (c *conn) writeAndFlush(buffer *bytes.Buffer) {
	if c.write(buffer) {
		c.isWritable.Store(true)
		c.Flush()
	}
}

// write transmits and releases buffer. It returns false if the connection failed or a goroutine continues the write.
func (c *conn) write(buffer *bytes.Buffer) (isComplete bool) {
	c.unwritten = buffer.Bytes()
	closedErr := c.raw.Write(c.writeCallback)
	c.unwritten = nil
	writtenBytes := c.progress.writtenBytes.Add(int64(buffer.Len()))
	if c.queue.budget != nil && buffer.Len() > reservedQueueBytes {
		c.measureReceiver(writtenBytes)
	}
	defer c.queue.budget.addBytes(-buffer.Len())
	sendBuffers.release(buffer)
	if err := cmp.Or(closedErr, c.writeErr); err != nil {
		c.failWrite(err)
		return false
	}
	if backlogBytes := c.stream.BacklogBytes(); backlogBytes > 0 {
		c.queue.budget.addBytes(backlogBytes)
		go c.writeBacklog(backlogBytes)
		return false
	}
	return true
}

// writeBacklog continues a write, whose remaining chargedBytes count toward the budget.
func (c *conn) writeBacklog(chargedBytes int) {
	if err := c.drainBacklog(chargedBytes); err != nil {
		c.failWrite(err)
		return
	}
	c.isWritable.Store(true)
	c.Flush()
}

// drainBacklog waits until the kernel has accepted the backlog, and credits the budget with chargedBytes as it does.
func (c *conn) drainBacklog(chargedBytes int) error {
	budget, progressTime := c.queue.budget, time.Now()
	defer func() { budget.addBytes(-chargedBytes) }()
	flushBacklog := func(uintptr) (isFinished bool) {
		c.writeErr = c.stream.Flush()
		remainingBytes := c.stream.BacklogBytes()
		if remainingBytes < chargedBytes {
			budget.addBytes(remainingBytes - chargedBytes)
			chargedBytes, progressTime = remainingBytes, time.Now()
		} else if c.writeErr == nil && budget.isExhaustedFor(speedSlow) &&
			time.Since(progressTime) >= stalledOutputTimeout {
			c.writeErr = fmt.Errorf("receiver has read nothing for %v, and unsent output is at its limit of %d bytes",
				stalledOutputTimeout, outputLimits[speedSlow])
		}
		return c.writeErr != nil || remainingBytes == 0
	}
	for {
		err := c.connection.SetWriteDeadline(time.Now().Add(outputCheckInterval))
		if err == nil {
			err = c.raw.Write(flushBacklog)
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(err, c.writeErr, c.connection.SetWriteDeadline(time.Time{}))
		}
	}
}

// failWrite closes the connection, after a delay in which the reader may find a more specific cause.
func (c *conn) failWrite(err error) {
	time.AfterFunc(failedWriteDelay, func() { c.cancel(fmt.Errorf("write: %w", err)) })
}

// IsAcknowledged implements platform.AcknowledgedConn. It covers a TLS handshake that waits at a busy server, whose
// repetition would add to that server's load.
func (c *conn) IsAcknowledged() (isAcknowledged bool) {
	if c.isWritable.Load() || c.isHandshaking.Load() {
		_ = c.raw.Control(func(descriptor uintptr) { // It fails only after Close.
			byteCount, err := rawsocket.CountUnacknowledgedBytes(descriptor)
			isAcknowledged = err == nil && byteCount == 0
		})
	}
	return isAcknowledged
}

// MeasureInputDelay implements platform.TimedConn. It is about 0 unless rawsocket.EnableArrivalTimes applies.
func (c *conn) MeasureInputDelay() time.Duration {
	return time.Since(time.UnixMicro(int64(c.stream.GetArrivalTime())))
}

func (c *conn) Close() { c.cancel(net.ErrClosed) }

func (c *conn) Role() platform.Role { return c.role }

// establish takes ownership of connection and runs the TLS handshake, unless wrapTLS is nil.
func (c *conn) establish(connection net.Conn, wrapTLS func(net.Conn) *tls.Conn) (err error) {
	context.AfterFunc(c.lifetime, func() { _ = connection.Close() })
	systemConn, isSupported := connection.(syscall.Conn)
	if !isSupported {
		return errors.New("connection has no file descriptor")
	}
	c.raw, err = systemConn.SyscallConn()
	if err != nil {
		return err
	}
	c.connection, c.stream = connection, rawsocket.NewStream(connection, maxBacklogBytes)
	if wrapTLS != nil {
		if err := c.runHandshake(wrapTLS); err != nil {
			return err
		}
	}
	if err := c.raw.Control(c.stream.SetDescriptor); err != nil {
		return err
	}
	return c.raw.Write(func(descriptor uintptr) (isFinished bool) {
		c.stream.SetWriteDescriptor(descriptor)
		return true
	})
}

func (c *conn) runHandshake(wrapTLS func(net.Conn) *tls.Conn) error {
	ctx, cancel := context.WithTimeout(c.lifetime, handshakeTimeout)
	defer cancel()
	c.isHandshaking.Store(true)
	defer c.isHandshaking.Store(false)
	state, err := c.stream.Handshake(ctx, wrapTLS)
	if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.role, err = security.GetPeerRole(state)
	return err
}

// exchangeFrames enables writes and passes frames to handler until the connection fails.
func (c *conn) exchangeFrames(handler platform.Handler) error {
	c.isWritable.Store(true)
	c.Flush()
	frames := receiver{conn: c, handler: handler, buffer: make([]byte, 0, minReadBytes)}
	return frames.run()
}

// finish closes the connection and reports the first cause to handler.
func (c *conn) finish(handler platform.Handler, cause error) {
	c.cancel(cause)
	c.queue.close()
	handler.HandleClose(c, context.Cause(c.lifetime))
}
