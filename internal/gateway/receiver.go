package gateway

import (
	"bytes"
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/rawsocket"
)

// input is the parsing state. A connection holds one only while it parses or has unparsed bytes.
type input struct {
	parser   resp.Parser
	unparsed bytes.Buffer
}

var (
	inputPool pool[input]
	chunkPool pool[[chunkBytes]byte]
)

// receiver is the part of a connection that turns input into batches.
type receiver struct {
	isReadable          bool
	hasUnparsedCommands bool // Parsing stopped at a limit, and not at the end of the input.
	input               *input
	inputBytes          int // The usage of the input budget.
	lastInputTime       time.Duration
	arrivals            arrivalClock
	openBatch           *batch
	currentSpec         *commandSpec // addCommand moves it into the command.
	blockingTask        *blockingTask
	// reservedBytes is the reservation in the command budget that the open batch will own, and spareBytes is its part
	// that no command uses yet.
	reservedBytes, spareBytes int
	commandWaitStartTime      time.Duration
}

func (c *connection) canAcceptCommand() bool {
	return c.phase == phaseOpen && !c.session.isQuitting && c.batchCount < maxQueuedBatchCount && c.blockingTask == nil &&
		!c.throttle.isWaiting.Load()
}

// receiveCommands submits the commands of at most one read, and reports whether it has added a batch.
func (c *connection) receiveCommands() bool {
	previousBatchCount := c.batchCount
	c.finishBlockingTask()
	if c.hasUnparsedCommands && c.canAcceptCommand() {
		c.consumeInput(nil)
	}
	if c.isReadable && !c.hasUnparsedCommands && c.canAcceptCommand() {
		c.readInput()
	}
	c.startBlockingTask()
	if c.session.isQuitting {
		c.phase = max(c.phase, phaseAnswering)
	}
	return c.batchCount > previousBatchCount
}

func (c *connection) readInput() {
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	buffer := chunk[:]
	if c.server.budgets.input.isExhausted() {
		buffer = buffer[:minInputBytes]
	}
	byteCount, err := c.stream.Read(buffer)
	isDrained := errors.Is(err, rawsocket.ErrDrained)
	if byteCount > 0 {
		c.lastInputTime = c.now
		c.arrivals.recordRead(c.stream.GetArrivalTime(), isDrained)
		c.consumeInput(buffer[:byteCount])
	}
	switch {
	case isDrained:
		c.isReadable = false
	case err == nil:
		c.notify(eventProgress)
	case !c.hasUnparsedCommands: // Otherwise a later read reports the end of the input again.
		c.isPeerClosed.Store(true)
		c.phase = max(c.phase, phaseAnswering)
	}
	if c.delayed.isActive {
		c.updateDelayedInput(byteCount, isDrained)
	}
}

// consumeInput submits the commands that data completes, as far as the limits allow, and keeps the remainder.
func (c *connection) consumeInput(data []byte) {
	if c.input == nil {
		c.input = inputPool.get()
	}
	unparsed := &c.input.unparsed
	if unparsed.Len() == 0 {
		unparsed.Write(data[c.parseCommands(data):])
	} else {
		unparsed.Write(data)
		unparsed.Next(c.parseCommands(unparsed.Bytes()))
	}
	inputBytes := unparsed.Cap()
	if unparsed.Len() == 0 && c.input.parser.IsIdle() {
		if unparsed.Cap() <= maxPooledBytes {
			inputPool.put(c.input)
		}
		c.input, inputBytes = nil, 0
	} else if unparsed.Len() == 0 { // The parser skips a refused command, which needs no buffer.
		*unparsed, inputBytes = bytes.Buffer{}, 0
	}
	c.server.budgets.input.addUsage(inputBytes - c.inputBytes)
	c.inputBytes = inputBytes
	c.submitBatch()
}

// parseCommands handles complete commands of data and returns their size.
func (c *connection) parseCommands(data []byte) (offset int) {
	parser := &c.input.parser
	for offset < len(data) && c.canAcceptCommand() {
		limits := &unauthenticatedLimits
		if c.session.isAuthenticated {
			limits = &authenticatedLimits
		}
		arguments, consumedBytes, err := parser.Parse(data[offset:], limits)
		switch {
		case len(arguments) > 0:
			if !c.admitCommand(arguments, consumedBytes, len(data)-offset) {
				c.hasUnparsedCommands = true
				return offset
			}
		case err != nil:
			c.handleParseError(err)
		case consumedBytes > 0:
		case len(data)-offset > minInputBytes && c.server.budgets.input.isExhausted():
			var canContinue bool
			consumedBytes, canContinue = parser.SkipCommand()
			c.session.isQuitting = !canContinue
			c.addError(c.server.budgets.input.newError())
		default:
			c.hasUnparsedCommands = false
			return offset
		}
		offset += consumedBytes
	}
	c.hasUnparsedCommands = offset < len(data)
	return offset
}

// admitCommand handles a command, or returns false if the command has to wait for memory or tokens.
// unparsedBytes includes the encodedBytes of the command.
func (c *connection) admitCommand(arguments [][]byte, encodedBytes, unparsedBytes int) bool {
	commandBytes := encodedBytes + max(len(arguments)-1, 1)*argumentOverheadBytes
	switch {
	case c.throttle.isActive && !c.throttle.hasTokens(commandBytes, commandBytes*(unparsedBytes/encodedBytes)):
		return false
	case commandBytes <= c.spareBytes || c.extendReservation(commandBytes):
		c.spareBytes -= commandBytes
		c.throttle.spendTokens(commandBytes)
		c.handleCommand(arguments[0], arguments[1:])
	case c.batchCount > 0 || c.openBatch != nil || c.waitForMemory(&c.commandWaitStartTime):
		return false
	default:
		c.addError(c.server.budgets.commands.newError())
	}
	return true
}

// extendReservation at least doubles the reservation of the open batch, so that few commands access the shared budget.
func (c *connection) extendReservation(minBytes int) bool {
	addedBytes := max(minBytes, c.reservedBytes)
	level := priorityLow
	switch {
	case c.batchCount > 0:
	case c.reservedBytes+addedBytes <= smallRequestBytes:
		level = priorityHigh
	case c.openBatch == nil:
		level = priorityNormal
	}
	if !c.server.budgets.commands.tryReserve(addedBytes, level) {
		return false
	}
	c.reservedBytes += addedBytes
	c.spareBytes += addedBytes
	c.commandWaitStartTime = 0
	return true
}

func (c *connection) handleParseError(err error) {
	if errors.Is(err, resp.ErrProtocol) {
		c.server.protocolErrorCount.Add(1)
		c.server.logWarning("closing connection", c.session.remoteAddress, err)
		c.session.isQuitting = true
	} else if !c.session.isAuthenticated {
		err = errNotAuthenticated
	}
	c.addError(err)
}

// getOpenBatch returns the batch that receives the next command.
func (c *connection) getOpenBatch() *batch {
	if c.openBatch == nil {
		c.openNewBatch(0)
	}
	return c.openBatch
}

func (c *connection) openNewBatch(class sizeClass) {
	c.openBatch = batchPool[class].get()
	c.openBatch.sizeClass = class
	c.openBatch.prefetchForCommands()
	c.openBatch.timeoutCount = c.throttle.timeoutCount
	c.openBatch.readTime = c.lastInputTime
	c.openBatch.deadline = c.computeDeadline()
	c.openBatch.arrival = arrivalBound{earliestTime: c.arrivals.earliestTime, pauseCount: c.delayed.pauseCount}
	c.openBatch.invocationTime = c.arrivals.advanceInvocationTime()
}

// addCommand appends a command whose accesses are already in the open batch.
func (c *connection) addCommand(added command) {
	open := c.getOpenBatch()
	if c.delayed.isActive || c.delayed.includesNextCommand {
		c.refuseDelayedWrites(open.accesses[len(open.accesses)-added.accessCount:])
	}
	added.spec, c.currentSpec = c.currentSpec, nil
	open.commands = append(reserveCapacity(open.commands, 1), added)
	if max(len(open.commands), len(open.accesses)) >= maxBatchLength {
		c.submitBatch()
	}
}

// addReply adds a command that has no access. A large reply ends its batch, so a connection holds few of them.
func (c *connection) addReply(encoded []byte) {
	isLarge := len(encoded) > maxSmallValueBytes
	if isLarge {
		c.server.budgets.commands.addUsage(len(encoded))
		c.reservedBytes += len(encoded)
	}
	c.addCommand(command{reply: replyEncoded, encodedReply: c.getOpenBatch().retainValue(encoded)})
	if isLarge {
		c.submitBatch()
	}
}

func (c *connection) addError(err error) { c.addReply(c.server.appendError(nil, err, false)) }

// submitBatch passes the open batch to the responder and the scheduler.
func (c *connection) submitBatch() {
	submitted := c.openBatch
	if submitted == nil {
		return
	}
	submitted.reservedBytes = c.reservedBytes
	c.openBatch, c.reservedBytes, c.spareBytes = nil, 0, 0
	c.queueBatch(submitted)
	c.scheduleBatch(submitted)
}
