package gateway

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// advanceClosing moves a connection whose input has ended through its remaining phases.
func (c *connection) advanceClosing() {
	if c.phase == phaseAnswering && c.batches.count == 0 && !c.executor.hasBlockingTask() {
		c.phase = phaseFlushing
		if err := c.responder.endOutput(); err != nil {
			c.close()
		}
	}
	if c.phase == phaseFlushing && !c.responder.hasBacklog() {
		c.phase = phaseLingering
		c.lingerEndTime = c.clock.now + lingerTimeout
		_ = unix.Shutdown(c.socket.descriptor, unix.SHUT_WR) // If the client is gone, the next read fails too.
	}
	if c.phase == phaseLingering {
		c.discardInput()
	}
}

func (c *connection) discardInput() {
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	byteCount, err := rawsocket.Read(uintptr(c.socket.descriptor), chunk[:])
	if c.clock.now >= c.lingerEndTime || (byteCount <= 0 && !errors.Is(err, unix.EAGAIN)) {
		c.close()
	} else if byteCount > 0 {
		c.notifier.notify(eventProgress)
	}
}

// checkTimeouts closes a connection whose client holds memory and makes no progress. It schedules a retry as long as
// the state of the connection can change by time alone.
func (c *connection) checkTimeouts() {
	hasLargeInput := c.phase == phaseOpen && c.receiver.isAwaitingLargeCommand()
	switch outputStallTime := c.responder.getStallTime(); {
	case c.phase == phaseClosed:
	case outputStallTime > stallTimeout && c.responder.isAboveOutputLimit():
		c.server.outputLimitCount.Add(1)
		c.closeWithWarning(
			fmt.Errorf("unread replies exceed the output limit of %d bytes", c.responder.getOutputLimit()))
	case outputStallTime > flushStallTimeout && c.phase == phaseFlushing:
		c.close()
	case hasLargeInput && c.receiver.getIdleTime() > stallTimeout && c.server.budgets.input.isExhausted():
		c.closeWithWarning(c.server.budgets.input.newError())
	case c.responder.hasBacklog() || hasLargeInput || c.phase == phaseLingering || c.socket.tracker.IsCatchingUp():
		c.clock.scheduleRetry()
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
	c.throttle.deactivate(0)
	c.admission.cancelRequest()
	c.session.endSubscriptions()
	c.server.dispatcher.removeConnection(c)
	c.socket.close()
	c.server.removeConnection(c)
}

// releaseMemory returns all reservations of a closed connection whose calls and task have ended. It is idempotent.
func (c *connection) releaseMemory() {
	c.receiver.releaseMemory()
	c.executor.releaseMemory()
	c.scheduler.releaseMemory()
	c.responder.releaseMemory()
	c.socket.stream = nil
}
