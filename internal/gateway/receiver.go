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

// receiver reads the input of one connection, and passes each complete command to the executor.
type receiver struct {
	budget   *budget // budget is the input budget.
	notifier *notifier
	clock    *turnClock
	socket   *clientSocket
	executor *executor

	isReadable          bool
	hasUnparsedCommands bool // hasUnparsedCommands is true if parsing stopped at a limit before the end of the input.
	input               *input
	inputBytes          int // inputBytes is the usage of budget.
	timing              inputTiming
}

// applyEvents takes the results of notifier.beginTurn.
func (r *receiver) applyEvents(events eventSet, emptyTime uint64) {
	if events&eventUrgentData != 0 {
		r.socket.stream.MarkUrgentData()
	}
	if events&eventPeerClosed != 0 {
		r.socket.isPeerClosed.Store(true)
	}
	if emptyTime != 0 && !r.isReadable {
		r.timing.arrivals.recordEmptySocket(emptyTime)
		events |= eventReadable
	}
	if events&(eventReadable|eventPeerClosed) != 0 || r.isInputDelayed() {
		r.isReadable = true
		r.socket.stream.MarkReadable(r.socket.isPeerClosed.Load())
	}
}

// recordPauseCount precedes applyEvents. See delayedInput.recordPauseCount.
func (r *receiver) recordPauseCount(pauseCount uint64, isAfterHandshake bool) {
	r.timing.delayed.recordPauseCount(pauseCount, isAfterHandshake)
}

func (r *receiver) isInputDelayed() bool { return r.timing.delayed.isActive }

func (r *receiver) hasPendingInput() bool { return r.isReadable || r.hasUnparsedCommands }

// isAwaitingLargeCommand reports whether r holds over minInputBytes, and waits only for the client to send more.
func (r *receiver) isAwaitingLargeCommand() bool {
	return r.inputBytes > minInputBytes && r.executor.canAcceptCommand() && !r.hasUnparsedCommands
}

// getIdleTime returns the time since input was last read.
func (r *receiver) getIdleTime() time.Duration { return r.clock.now - r.timing.readTime }

// receiveCommands submits the commands of at most one read, and reports whether the input has ended.
func (r *receiver) receiveCommands() (isEOF bool) {
	if r.hasUnparsedCommands && r.executor.canAcceptCommand() {
		r.consumeInput(nil)
	}
	return r.isReadable && !r.hasUnparsedCommands && r.executor.canAcceptCommand() && r.readInput()
}

func (r *receiver) readInput() (isEOF bool) {
	chunk := chunkPool.get()
	defer chunkPool.put(chunk)
	buffer := chunk[:]
	if r.budget.isExhausted() {
		buffer = buffer[:minInputBytes]
	}
	byteCount, err := r.socket.stream.Read(buffer)
	isDrained := errors.Is(err, rawsocket.ErrDrained)
	if byteCount > 0 {
		r.timing.readTime = r.clock.now
		r.timing.arrivals.recordRead(r.socket.stream.GetArrivalTime(), isDrained)
		r.consumeInput(buffer[:byteCount])
	}
	switch {
	case isDrained:
		r.isReadable = false
	case err == nil:
		r.notifier.notify(eventProgress)
	case !r.hasUnparsedCommands: // Otherwise a later read reports the end of the input again.
		r.socket.isPeerClosed.Store(true)
		isEOF = true
	}
	if delayed := &r.timing.delayed; delayed.isActive {
		delayed.recordRead(byteCount, isDrained, r.clock.now)
		if !r.hasUnparsedCommands && delayed.hasCaughtUp(getRoundTrip(r.socket.descriptor)) {
			delayed.deactivate(r.input != nil)
		}
	}
	return isEOF
}

// consumeInput submits the commands that data completes, as far as the limits allow, and keeps the remainder.
func (r *receiver) consumeInput(data []byte) {
	if r.input == nil {
		r.input = inputPool.get()
	}
	unparsed := &r.input.unparsed
	if unparsed.Len() == 0 {
		unparsed.Write(data[r.parseCommands(data):])
	} else {
		unparsed.Write(data)
		unparsed.Next(r.parseCommands(unparsed.Bytes()))
	}
	inputBytes := unparsed.Cap()
	if unparsed.Len() == 0 && r.input.parser.IsIdle() {
		if unparsed.Cap() <= maxPooledBytes {
			inputPool.put(r.input)
		}
		r.input, inputBytes = nil, 0
	} else if unparsed.Len() == 0 { // The parser skips a refused command, which needs no buffer.
		*unparsed, inputBytes = bytes.Buffer{}, 0
	}
	r.budget.addUsage(inputBytes - r.inputBytes)
	r.inputBytes = inputBytes
	r.executor.submitCommands()
}

// parseCommands handles complete commands of data and returns their size.
func (r *receiver) parseCommands(data []byte) (offset int) {
	parser := &r.input.parser
	for offset < len(data) && r.executor.canAcceptCommand() {
		arguments, consumedBytes, err := parser.Parse(data[offset:], r.executor.getParserLimits())
		switch {
		case len(arguments) > 0:
			if !r.executor.executeCommand(arguments, consumedBytes, len(data)-offset) {
				r.hasUnparsedCommands = true
				return offset
			}
		case err != nil:
			r.executor.handleParseError(err)
		case consumedBytes > 0:
		case len(data)-offset > minInputBytes && r.budget.isExhausted():
			var canContinue bool
			consumedBytes, canContinue = parser.SkipCommand()
			r.executor.rejectInput(r.budget.newError(), canContinue)
		default:
			r.hasUnparsedCommands = false
			return offset
		}
		offset += consumedBytes
	}
	r.hasUnparsedCommands = offset < len(data)
	return offset
}

func (r *receiver) releaseMemory() {
	r.budget.addUsage(-r.inputBytes)
	r.input, r.inputBytes = nil, 0
}
