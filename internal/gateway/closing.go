package gateway

import (
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// advanceClosing moves a connection whose input has ended through its remaining phases.
func (c *connection) advanceClosing() {
	if c.phase == phaseAnswering && c.batchCount == 0 && c.blockingTask == nil {
		c.phase = phaseFlushing
		c.lastOutputTime = c.now
		c.finishWrite(errors.Join(c.stream.EndOutput(), c.stream.Flush()))
	}
	if c.phase == phaseFlushing && c.backlogBytes == 0 {
		c.phase = phaseLingering
		c.lingerEndTime = c.now + lingerTimeout
		_ = unix.Shutdown(c.descriptor, unix.SHUT_WR) // If the client is gone, the next read fails too.
	}
	if c.phase == phaseLingering {
		c.discardInput()
	}
}

func (c *connection) discardInput() {
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	byteCount, err := rawsocket.Read(uintptr(c.descriptor), chunk[:])
	if c.now >= c.lingerEndTime || (byteCount <= 0 && !errors.Is(err, unix.EAGAIN)) {
		c.close()
	} else if byteCount > 0 {
		c.notify(eventProgress)
	}
}

// checkTimeouts closes a connection whose client holds memory and makes no progress. It schedules a retry as long as
// the state of the connection can change by time alone.
func (c *connection) checkTimeouts() {
	hasLargeInput := c.inputBytes > minInputBytes && c.canAcceptCommand() && !c.hasUnparsedCommands
	switch outputStallTime := c.now - c.lastOutputTime; {
	case c.phase == phaseClosed:
	case outputStallTime > stallTimeout && c.isAboveOutputLimit():
		c.server.outputLimitCount.Add(1)
		c.closeWithWarning(fmt.Errorf("unread replies exceed the output limit of %d bytes", c.getOutputLimit()))
	case outputStallTime > flushStallTimeout && c.phase == phaseFlushing:
		c.close()
	case hasLargeInput && c.now-c.lastInputTime > stallTimeout && c.server.budgets.input.isExhausted():
		c.closeWithWarning(c.server.budgets.input.newError())
	case c.backlogBytes > 0 || hasLargeInput || c.phase == phaseLingering || c.delayed.isActive:
		c.scheduleRetry()
	}
}

func (c *connection) closeWithWarning(cause error) {
	c.server.logWarning("closing connection", c.session.remoteAddress, cause)
	c.close()
}

// close closes the socket at once. The connection still gets turns until its calls have ended.
func (c *connection) close() {
	if c.phase == phaseClosed {
		return
	}
	c.phase = phaseClosed
	c.isPeerClosed.Store(true)
	c.throttle.deactivate(0)
	c.server.dispatcher.removeConnection(c)
	_ = unix.Close(c.descriptor) // No caller can act on a failure to close.
	c.server.removeConnection(c)
}

// releaseMemory returns all reservations of a closed connection.
func (c *connection) releaseMemory() {
	budgets := c.server.budgets
	for current := c.firstBatch; current != nil; current = current.next {
		budgets.commands.addUsage(-current.reservedBytes)
	}
	budgets.commands.addUsage(-c.reservedBytes)
	budgets.input.addUsage(-c.inputBytes)
	budgets.output.addUsage(-c.backlogBytes)
	c.addResultBytes(-int(c.resultBytes.Load()))
	c.receiver, c.responder, c.names, c.stream = receiver{}, responder{}, nil, nil
}

// closeAccepted closes a connection that the dispatcher has not received. It lingers so that a TLS alert is delivered.
func (c *connection) closeAccepted() {
	// An error in these steps means that the client is gone, and only ends the wait early.
	_ = c.accepted.CloseWrite()
	_ = c.accepted.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.accepted)
	_ = c.accepted.Close()
	c.server.removeConnection(c)
}
